#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"
#include "kv/operation_executor.h"
#include "lock/lock_table.h"
#include "tuner/wait_histogram.h"
#include "txn/leader_context.h"
#include "txn/participant/branch.h"
#include "txn/participant/contention_statistics.h"

namespace interlock::txn {

// Decides when a round that waits for a lock aborts: at its timeout, in a deadlock within this
// site, or behind an in-doubt transaction. See docs/contention.md. Not thread-safe.
class LockWaits {
 public:
  using KeyDescriber = std::function<kv::KeyDescription(std::string_view key)>;
  // Must end the branch.
  using AbortHandler = std::function<void(Branch&, const Error&)>;
  // Queues the branch's waiting request again with `priority`. A holder must conflict with it.
  using RequeueHandler = std::function<void(Branch&, lock::Priority)>;
  // Ends the branch's wait, and continues its round without the rest of the predicted locks.
  using SkipHandler = std::function<void(Branch&)>;

  LockWaits(LeaderContext& context, const BranchMap& branches, const lock::LockTable& lock_table,
            KeyDescriber describe_key, AbortHandler abort_round, RequeueHandler requeue_request,
            SkipHandler skip_predicted_locks);

  // Call it before each request. Returns true if `branch` has just become a *table locker*, with
  // priority: a schema change, or a write of all of a table's rows at this site.
  bool prioritize_table_lock(Branch& branch, const lock::LockRequest& request);
  lock::Priority get_queue_priority(const Branch& branch) const;

  // The lock table has queued the next step of `branch.round`. May abort this branch, or others.
  void begin_wait(Branch& branch, std::size_t held_lock_count);
  // Does nothing if `branch.round` does not wait.
  void end_wait(Branch& branch, bool is_granted = false);

  void receive_timeout_notice(const proto::TimeoutNotice& notice);
  void receive_rank_notice(const proto::RankNotice& notice);

  TimePoint get_next_deadline() const {
    return timers_.empty() ? TimePoint::max() : timers_.begin()->first;
  }
  // Handles the timer of get_next_deadline(), which must be due.
  void run_next_timer();
  // Handles the waits for transactions of silent sites, and those that hold up a table locker.
  void sweep_timeouts();

  const ContentionStatistics& get_statistics() const { return statistics_; }
  const tuner::WaitHistogram& get_histogram() const { return histogram_; }
  proto::TextTable get_lock_wait_rows() const;
  // Answers kv::site_call::list_locks or list_waiting_locks.
  proto::TextTable get_lock_rows(bool includes_granted) const;

 private:
  void set_timer(Branch& branch, TimePoint time);
  // Returns the holders, and then the earlier waiters, that `waiter` waits for.
  std::vector<TransactionId> list_blockers(TransactionId waiter) const;
  TransactionId get_first_blocker(TransactionId waiter) const;
  bool outranks_blockers(const Branch& branch) const;

  Duration get_notice_lead(const Branch& branch) const;
  void send_timeout_notice(const Branch& branch);
  // Returns the time until which `branch`, whose timeout has passed, still waits.
  TimePoint extend_wait(Branch& branch);
  TimePoint wound_holders(const Branch& branch);
  // Returns true if `branch`, whose extended timeout has passed, waits on for a lock on the
  // catalog.
  bool extend_catalog_wait(Branch& branch);
  // Returns the least time by which `branch` is older than a blocker, or 0 unless it outranks all.
  Duration get_min_age_difference(const Branch& branch) const;
  void preempt_holders(Branch& branch);
  void send_preemption(const Branch& waiter, TransactionId holder, bool is_forced);
  void expire_wait(Branch& branch);
  // True if `branch`, whose wait must end, goes on without the lock, which it may not need.
  bool skips_instead_of_abort(const Branch& branch) const;
  void skip_predicted_wait(Branch& branch);
  // Returns false if `waiter` is not waiting any more.
  bool break_local_deadlocks(TransactionId waiter);
  void record_timeout(const Branch& branch, TransactionId blocker);

  void expire_waits_for_table_lockers();
  bool has_unhealthy_site() const;
  void handle_stalled_holders(Branch& branch);

  LeaderContext& context_;
  const BranchMap& branches_;
  const lock::LockTable& lock_table_;
  KeyDescriber describe_key_;
  AbortHandler abort_round_;
  RequeueHandler requeue_request_;
  SkipHandler skip_predicted_locks_;
  absl::btree_set<std::pair<TimePoint, TransactionId>> timers_;  // One for each wait.
  absl::btree_set<TransactionId> table_lockers_;                 // Some may have ended.
  ContentionStatistics statistics_;
  tuner::WaitHistogram histogram_;
};

}  // namespace interlock::txn
