#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kv/row_store.h"
#include "lock/lock_table.h"
#include "txn/leader_context.h"
#include "txn/participant/branch.h"

namespace interlock::txn {

// Loads the rows of parts before they take any lock: into the processor's cache for all parts of a
// turn together, so that the misses overlap, and into the store's cache on other threads.
class RowPrefetcher {
 public:
  RowPrefetcher(LeaderContext& context, const BranchMap& branches, lock::LockTable& lock_table,
                const kv::RowReader& store, std::function<void(TransactionId)> on_prefetched);

  // `on_prefetched` follows for the running part of `id`, at the earliest in run_pending_work().
  void add_part(TransactionId id) { queued_parts_.push_back({id}); }
  // Caches the rows of an encoded proto::Part that will start at `start_time`. It waits for half of
  // that time to share the wake-up of a thread.
  void add_future_part(std::string_view encoded_part, TimePoint start_time);

  bool has_pending_work() const { return !queued_parts_.empty(); }
  void run_pending_work();

 private:
  struct QueuedPart {
    TransactionId id;
    bool is_loaded = false;  // Another thread has read its rows.
    std::size_t key_count = 0;
  };

  void prefetch_parts(std::span<QueuedPart> parts);
  void load_future_parts();

  LeaderContext& context_;
  const BranchMap& branches_;
  lock::LockTable& lock_table_;
  const kv::RowReader& store_;
  const std::function<void(TransactionId)> on_prefetched_;
  std::vector<QueuedPart> queued_parts_;
  std::vector<QueuedPart> running_parts_;
  std::vector<std::string_view> keys_;
  std::string future_parts_;  // Each has its size.
  TimePoint future_parts_deadline_ = TimePoint::max();
};

}  // namespace interlock::txn
