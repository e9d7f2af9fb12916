#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "raft/status.h"
#include "unit/raft/test_disk.h"

namespace interlock::raft {

// Limits the loss of disks to what docs/replication.md promises to survive:
// - a minority of each set of voters that may be in effect;
// - for each earlier set, no majority whose disks may predate its replacement.
class DamageBudget {
 public:
  void record_status(const Status& status);
  // Returns false if `node` must not restart with `image`. Otherwise it counts as damaged.
  bool try_damage_disk(NodeId node, const DiskImage& image);
  void record_recovery(NodeId node) { intact_indexes_.erase(node); }

  NodeSet get_damaged_nodes() const { return list_nodes_lacking(UINT64_MAX); }
  std::size_t get_change_count() const { return change_count_; }

 private:
  NodeSet list_nodes_lacking(LogIndex index) const;

  // For the mask of each set of voters: an index by which it had been replaced, or UINT64_MAX.
  std::map<std::uint64_t, LogIndex> replacement_indexes_;
  std::map<NodeId, LogIndex> intact_indexes_;  // Each damaged disk has the log through its index.
  LogIndex commit_index_ = 0;
  Term term_ = 0;
  NodeSet voters_;
  std::size_t change_count_ = 0;
};

}  // namespace interlock::raft
