#pragma once

#include <span>

#include "kv/topology.h"

// The transitions between topologies. Each returns the next epoch, or throws an Error that names
// why the change is refused. They check nothing that depends on rows or on running nodes.
namespace interlock::kv {

// Starts to add a site with the next number.
Topology add_site(Topology topology, std::span<const NodeEndpoints> nodes);
// Starts to retire `site`.
Topology remove_site(Topology topology, SiteId site);
// Starts to give `site` the `added_nodes`, with the next numbers, and then to remove others.
Topology change_nodes(Topology topology, SiteId site, std::span<const NodeEndpoints> added_nodes,
                      NodeSet removed_nodes);

// Takes the running change to its next state.
Topology advance_change(Topology topology);
// Retires the closed `site` without its consent. It has delivered its last commit before it was
// closed, so only the readers of its log can miss anything.
Topology abandon_site(Topology topology, SiteId site);
// Reverses the running change. Reversing a change of nodes is itself a running change.
Topology cancel_change(Topology topology);

}  // namespace interlock::kv
