#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "base/cluster_version.h"
#include "base/ids.h"
#include "kv/topology.h"

namespace interlock::site {

// What one node has heard of the cluster versions that the others support. A node or site that has
// not been heard counts as supporting only the minimum, so an upgrade waits for every node.
class SupportedVersions {
 public:
  SupportedVersions(NodeAddress own_address, std::size_t node_count, SiteSet sites,
                    ClusterVersion own_version)
      : nodes_(NodeSet::from_count(node_count)),
        sites_(sites),
        by_node_(kv::max_node_id, min_active_cluster_version),
        by_site_(max_site_count, min_active_cluster_version) {
    record_node_version(own_address.node, own_version);
    record_site_version(own_address.site, own_version);
  }

  // Replaces the nodes of this site, which are at first those from 1 to `node_count`.
  void set_nodes(NodeSet nodes) { nodes_ = nodes; }
  void set_sites(SiteSet sites) { sites_ = sites; }
  // For a node of this site.
  void record_node_version(NodeId node, ClusterVersion version) {
    if (node >= 1 && node <= by_node_.size()) by_node_[node - 1] = version;
  }
  // `version` is what get_site_version() returned at the leader of `site`.
  void record_site_version(SiteId site, ClusterVersion version) { by_site_[site - 1] = version; }

  // Return the newest version that all nodes of this site, and of the cluster, support.
  ClusterVersion get_site_version() const {
    ClusterVersion version = latest_cluster_version;
    for (const NodeId node : nodes_) version = std::min(version, by_node_[node - 1]);
    return version;
  }
  ClusterVersion get_cluster_version() const {
    ClusterVersion version = get_site_version();
    for (const SiteId site : sites_) version = std::min(version, by_site_[site - 1]);
    return version;
  }

 private:
  NodeSet nodes_;
  SiteSet sites_;
  std::vector<ClusterVersion> by_node_;
  std::vector<ClusterVersion> by_site_;
};

}  // namespace interlock::site
