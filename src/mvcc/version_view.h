#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "mvcc/snapshot.h"

namespace interlock::mvcc {

// A VersionStore after one log entry. It keeps the store's recent history alive, so hold it only
// for a statement. Immutable and thread-safe.
class VersionView {
 public:
  // Every timestamp from this on can be read, once it is closed.
  LogicalTime get_oldest_timestamp() const { return history_->epochs.front()->max_timestamp; }
  // Every transaction with a timestamp up to this has its prepare or its commit applied.
  LogicalTime get_closed_timestamp() const { return closed_timestamp_; }
  // No read at or below this meets an undecided prepare.
  LogicalTime get_resolved_timestamp() const {
    return std::min(closed_timestamp_, get_last_decided_timestamp());
  }
  // The same, for a reader that knows of a later closed timestamp.
  LogicalTime get_last_decided_timestamp() const {
    return std::max<LogicalTime>(min_undecided_vote_, 1) - 1;
  }
  // No provisional commit has a timestamp up to this.
  LogicalTime get_max_final_timestamp() const { return max_final_timestamp_; }
  // No applied commit has a later timestamp.
  LogicalTime get_max_timestamp() const { return max_timestamp_; }
  // The last entry of the source site's log that it reflects.
  LogIndex get_log_index() const { return log_index_; }
  // True if the versions for a read at `timestamp` are kept.
  bool can_read(LogicalTime timestamp) const {
    return timestamp >= get_oldest_timestamp() || history_->holds.contains(timestamp);
  }
  // Returns a time, by this node's clock, at which the source's clock had not passed `timestamp`,
  // or nullopt if it knows none. Below the closed timestamp, it is up to an epoch too early.
  std::optional<TimePoint> get_closed_time(LogicalTime timestamp) const;
  // Returns the oldest timestamp whose get_closed_time() is at least `time`, or nullopt.
  std::optional<LogicalTime> find_timestamp_since(TimePoint time) const;

  // The caller knows that point.timestamp is closed as of get_log_index(), which is true up to
  // get_closed_timestamp(). Returns null if the versions that it needs are gone.
  std::unique_ptr<Snapshot> create_snapshot(const ReadPoint& point,
                                            const kv::OperationExecutor& executor) const;
  // The same, for a snapshot that this view outlives. Its sources have no owner.
  std::optional<Snapshot::Sources> find_sources(const ReadPoint& point) const;

 private:
  friend class VersionStore;

  // The views of one epoch share this. Its lists go on growing, so a view ignores later entries.
  struct History {
    std::vector<std::shared_ptr<const Epoch>> epochs;  // Oldest first; not empty.
    absl::btree_map<LogicalTime, std::shared_ptr<const HeldVersions>> holds;
    std::shared_ptr<const VersionList> prepares;  // All that were undecided in the last epoch.
  };

  // Starts at the newest base without a commit above `timestamp`. Empty if there is none.
  std::span<const std::shared_ptr<const Epoch>> find_epochs(LogicalTime timestamp) const;

  std::shared_ptr<const History> history_;
  std::uint64_t entry_count_ = 0;
  LogIndex log_index_ = 0;
  LogicalTime closed_timestamp_ = 0;
  LogicalTime min_undecided_vote_ = UINT64_MAX;
  LogicalTime max_final_timestamp_ = UINT64_MAX;
  LogicalTime max_timestamp_ = 0;
  ClockSample clock_sample_;
};

}  // namespace interlock::mvcc
