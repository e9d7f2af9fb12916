#pragma once

#include <algorithm>
#include <array>

#include "base/cluster_version.h"
#include "base/ids.h"
#include "kv/topology.h"

namespace interlock::site {

// What one node has heard of the cluster versions that the others support. A node or site that has
// not been heard counts as supporting only the minimum, so an upgrade waits for every node.
class SupportedVersions {
 public:
  SupportedVersions(NodeAddress own_address, ClusterVersion own_version)
      : own_site_(own_address.site) {
    by_node_.fill(min_active_cluster_version);
    by_site_.fill(min_active_cluster_version);
    record_node_version(own_address.node, own_version);
    record_site_version(own_address.site, own_version);
  }

  // Call it before the getters.
  void set_topology(const kv::Topology& topology) {
    nodes_ = topology.get_site(own_site_).get_connected_nodes();
    sites_ = topology.get_connected_sites();
  }
  // For a node of this site.
  void record_node_version(NodeId node, ClusterVersion version) { by_node_.at(node) = version; }
  // `version` is what get_site_version() returned at the leader of `site`.
  void record_site_version(SiteId site, ClusterVersion version) { by_site_.at(site) = version; }

  // Return the newest version that all nodes of this site, and of the cluster, support.
  ClusterVersion get_site_version() const {
    ClusterVersion version = by_site_[own_site_];
    for (const NodeId node : nodes_) version = std::min(version, by_node_[node]);
    return version;
  }
  ClusterVersion get_cluster_version() const {
    ClusterVersion version = get_site_version();
    for (const SiteId site : sites_) version = std::min(version, by_site_[site]);
    return version;
  }

 private:
  SiteId own_site_;
  NodeSet nodes_;
  SiteSet sites_;
  std::array<ClusterVersion, kv::max_node_id + 1> by_node_{};
  std::array<ClusterVersion, max_site_count + 1> by_site_{};
};

}  // namespace interlock::site
