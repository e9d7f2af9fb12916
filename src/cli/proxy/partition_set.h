#pragma once

#include <filesystem>

#include "base/ids.h"

namespace interlock::cli {

// The sites and nodes of a local cluster that are cut off. The set is a memory-mapped file, so a
// change takes effect in the proxy and in the nodes at once. Thread-safe.
class PartitionSet {
 public:
  // Creates `file` if it does not exist. An empty path gives a set private to this object.
  explicit PartitionSet(const std::filesystem::path& file);
  ~PartitionSet();
  PartitionSet(const PartitionSet&) = delete;
  PartitionSet& operator=(const PartitionSet&) = delete;

  // Cuts `site` off from the other sites.
  void insert_site(SiteId site);
  // Cuts `node` off from the other sites and, unless `is_wan_only`, from its own site too.
  void insert_node(NodeAddress node, bool is_wan_only);
  void clear();

  bool is_cut_from_wan(NodeAddress node) const;
  bool is_cut_from_site(NodeAddress node) const;
  bool is_link_cut(NodeAddress first, NodeAddress second) const;

 private:
  struct Masks;

  Masks* masks_;
};

}  // namespace interlock::cli
