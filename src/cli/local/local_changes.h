#pragma once

#include <cstdint>
#include <optional>

#include "cli/local/local_cluster.h"

// Changes of a running local cluster's topology. Each starts and stops the processes concerned, and
// returns when the change has ended. A repeated call continues an interrupted one. Afterwards
// `cluster` has an outdated configuration.
namespace interlock::cli {

struct LocalAddition {
  std::optional<NodeId> node_count;
  std::optional<std::uint16_t> base_port;  // Default: the first free ports after the cluster's.
};

void add_local_site(const LocalCluster& cluster, const LocalAddition& addition);
void remove_local_site(const LocalCluster& cluster, SiteId site);
// `replaced_nodes` are removed in the same change.
void add_local_nodes(const LocalCluster& cluster, SiteId site, const LocalAddition& addition,
                     NodeSet replaced_nodes);
void remove_local_nodes(const LocalCluster& cluster, SiteId site, NodeSet nodes);

}  // namespace interlock::cli
