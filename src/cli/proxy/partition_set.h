#pragma once

#include <filesystem>

#include "kv/topology.h"

namespace interlock::cli {

struct LinkEnd {
  NodeAddress address;
  kv::RegionId region = 0;
};

// The regions, sites and nodes of a local cluster that are cut off. The set is a memory-mapped
// file, so a change takes effect in the proxy and in the nodes at once. Thread-safe.
class PartitionSet {
 public:
  // Creates `file` if it does not exist. An empty path gives a set private to this object.
  explicit PartitionSet(const std::filesystem::path& file);
  ~PartitionSet();
  PartitionSet(const PartitionSet&) = delete;
  PartitionSet& operator=(const PartitionSet&) = delete;

  // Cuts the links between `region` and the other regions.
  void insert_region(kv::RegionId region);
  // Cuts `site` off from the other sites.
  void insert_site(SiteId site);
  // Cuts `node` off from the other regions and, unless `is_wan_only`, from its own region too.
  void insert_node(NodeAddress node, bool is_wan_only);
  // Reconnects `site` and all of its nodes.
  void erase_site(SiteId site);
  void clear();

  bool has_region(kv::RegionId region) const;
  bool has_site(SiteId site) const;
  // True if `node` reaches no other site in another region.
  bool is_cut_from_wan(LinkEnd node) const;
  bool is_isolated(NodeAddress node) const;
  bool is_link_cut(LinkEnd first, LinkEnd second) const;

 private:
  struct Masks;

  Masks* masks_;
};

}  // namespace interlock::cli
