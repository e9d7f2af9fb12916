#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "mvcc/version_batch.h"

namespace interlock::txn {

// What the latest commits of this site's clients wrote at one site. A client may have seen such a
// commit succeed before the mirror has it. Not thread-safe.
class RecentWrites {
 public:
  // The writes of the commits up to `timestamp` are unknown.
  explicit RecentWrites(LogicalTime timestamp) : unknown_timestamp_(timestamp) {}

  // Timestamps must ascend. The other arguments are as in kv::SealedWrites.
  void add_commit(LogicalTime timestamp, std::string_view writes, std::string_view locks);
  void add_unknown_commit(LogicalTime timestamp);
  // Forgets the commits up to `timestamp`.
  void remove_commits(LogicalTime timestamp);

  // True if find_changes() knows every commit above `timestamp`.
  bool is_complete_above(LogicalTime timestamp) const { return timestamp >= unknown_timestamp_; }
  // Appends the changes that commits above `timestamp` made to `span`.
  void find_changes(mvcc::KeySpan span, LogicalTime timestamp,
                    std::vector<const mvcc::Change*>& changes) const;

 private:
  LogicalTime unknown_timestamp_;
  std::deque<std::unique_ptr<mvcc::VersionBatch>> commits_;  // Oldest first, with one version each.
  absl::btree_multimap<std::string_view, const mvcc::Change*> changes_;
};

}  // namespace interlock::txn
