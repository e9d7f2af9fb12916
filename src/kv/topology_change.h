#pragma once

#include <optional>
#include <span>

#include "kv/topology.h"

// The transitions between topologies. Each returns the next epoch, or throws an Error that names
// why the change is refused. They check nothing that depends on rows or on running nodes.
namespace interlock::kv {

struct NewNode {
  NodeEndpoints endpoints;
  // By default the Nth added node gets that of the Nth removed node, or else the site's home
  // region.
  std::optional<RegionId> region;
};

// Starts to give `site` the `added_nodes`, with the next numbers, and then to remove others.
Topology change_nodes(Topology topology, SiteId site, std::span<const NewNode> added_nodes,
                      NodeSet removed_nodes);

// These two changes take one step. The nodes must already be in the regions that they need.
Topology change_survival(Topology topology, Survival survival);
Topology move_site(Topology topology, SiteId site, RegionId region);

// Starts to add a site with the next number. A node's region is by default that number.
Topology add_site(Topology topology, std::span<const NewNode> nodes);
// Starts to retire `site`. With a `target`, its rows move there.
Topology remove_site(Topology topology, SiteId site, std::optional<SiteId> target);
// Removes the nodes of `site`, which is gone for good, and starts to retire it without its rows.
Topology abandon_site(Topology topology, SiteId site);

// Takes the running change to its next state.
Topology advance_change(Topology topology);
// Reverses the running change. The reversal is itself a running change.
Topology cancel_change(Topology topology);

}  // namespace interlock::kv
