#pragma once

#include <cstdint>
#include <optional>

#include "cli/local/local_cluster.h"

// Changes of a running local cluster's topology, which also start and stop the processes. Each
// returns once its change has ended, and follows an interrupted one. Failures are thrown.
namespace interlock::cli {

struct LocalAddition {
  unsigned node_count = 1;
  std::optional<std::uint16_t> base_port;  // By default the first free ports after the cluster's.
  std::optional<kv::RegionId> region;
};

// A `node_count` of 0 stands for that of the lowest active site.
void add_local_site(const LocalCluster& cluster, LocalAddition addition);
void remove_local_site(const LocalCluster& cluster, SiteId site, std::optional<SiteId> target,
                       bool is_forced);
void add_local_nodes(const LocalCluster& cluster, SiteId site, const LocalAddition& addition,
                     NodeSet replaced_nodes);
void remove_local_nodes(const LocalCluster& cluster, SiteId site, NodeSet nodes);
// These first replace the nodes that are in the wrong regions. `base_port` is as in LocalAddition.
void set_local_survival(const LocalCluster& cluster, kv::Survival survival,
                        std::optional<std::uint16_t> base_port);
void move_local_site(const LocalCluster& cluster, SiteId site, kv::RegionId region,
                     std::optional<std::uint16_t> base_port);

}  // namespace interlock::cli
