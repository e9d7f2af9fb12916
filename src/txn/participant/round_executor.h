#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"
#include "kv/operation_executor.h"
#include "lock/lock_table.h"
#include "txn/leader_context.h"
#include "txn/participant/branch.h"
#include "txn/participant/committed_rows.h"
#include "txn/participant/lock_waits.h"
#include "txn/participant/provisional_writes.h"
#include "txn/participant/row_prefetcher.h"
#include "txn/participant/upgrade_predictor.h"

namespace interlock::txn {

// Rounds with more locks than this share this many in each turn, so they delay others by about 1
// ms.
inline constexpr std::size_t max_bulk_lock_count_per_turn = 512;

// Executes a participant's rounds: acquires their locks, and runs their operations in order.
class RoundExecutor {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // branch.round->encoded_result is complete. It may hold an operation's error.
    virtual void on_round_finished(Branch& branch) = 0;
    // The listener must end the branch.
    virtual void on_round_aborted(Branch& branch, const Error& error) = 0;
  };

  RoundExecutor(LeaderContext& context, const BranchMap& branches, lock::LockTable& lock_table,
                const CommittedRows& rows, const ProvisionalWrites& provisional_writes,
                kv::OperationExecutor& executor, Listener& listener);

  // May call the listener before it returns.
  void start_round(Branch& branch, proto::Execute request);
  // Drops the branch's round, if any, and its uncommitted writes. The caller releases its locks
  // next.
  void release_branch(Branch& branch);
  // Makes the operations that the branch has yet to finish fail with 57014. It keeps its locks.
  void interrupt_round(Branch& branch);
  // Accounts for the writes of a transaction that an earlier leader prepared.
  void restore_sealed_bytes(Branch& branch, std::size_t byte_count) {
    write_account_.set_charge(branch.write_charge, {.sealed_bytes = byte_count});
  }

  // Defers further reservations, and the locks of large rounds, to the next turn.
  void end_lock_turn() {
    turn_lock_budget_ = 0;
    has_lock_turn_ended_ = true;
  }

  // Queues the waiters that a release has unblocked, for run_pending_work().
  void add_wakeups(const std::vector<lock::Wakeup>& wakeups);
  // Resumes the rounds that can continue, and expires overdue waiters.
  void run_pending_work();
  TimePoint get_next_deadline() const;

  void check_invariants() const;

  // Does not count the locks on table versions.
  std::size_t get_row_lock_count(const Branch& branch) const;

  kv::KeyDescription describe_key(std::string_view key) const;
  RowPrefetcher& get_prefetcher() { return prefetcher_; }
  LockWaits& get_waits() { return waits_; }
  const LockWaits& get_waits() const { return waits_; }

 private:
  using RoundStep = void (RoundExecutor::*)(Branch&);
  struct DelayedRound {
    TransactionId id;
    RoundStep retry;
  };

  static void suspend_round(Branch& branch, Suspension reason);
  static Error make_capacity_error(SiteId site, std::string_view kind, std::size_t max_bytes);

  // Returns the branch of `id`, whose round must be suspended for `reason`, or null if it has
  // ended. An id never gets a second branch.
  Branch* resume_round(TransactionId id, Suspension reason);
  // Suspends the round while `work` runs on another thread. `on_done` is dropped if the branch
  // ends.
  void run_in_background(Branch& branch, WorkKind kind, std::function<void()> work,
                         std::function<void(Branch&)> on_done);
  void free_in_background(std::shared_ptr<void> object);
  void free_history(Workspace& workspace);

  void start_part(Branch& branch);
  void start_large_part(Branch& branch);
  void abort_malformed_round(Branch& branch);
  void apply_savepoints(Branch& branch);
  void revoke_reservations(Branch& branch, const std::vector<std::string>& keys);
  void continue_round(Branch& branch);
  void finish_round(Branch& branch);
  void start_next_part(Branch& branch, bool is_first);
  void finish_part(Branch& branch);
  bool charge_sealed_writes(Branch& branch);
  void report_result(Branch& branch);
  // These return false if the round must not continue now: it waits, or it has been aborted.
  bool acquire_locks(Branch& branch);
  bool run_next_operation(Branch& branch);
  bool accept_run(Branch& branch, OperationRun&& run);

  // Returns false if the round has been declined, or is suspended.
  bool check_small_read(Branch& branch);
  bool choose_range_mode(Branch& branch);
  // Suspends the round to set `counted_row_count` to `initial_count` plus the rows in the range of
  // its next step. Counting stops above `max_count`.
  void count_step_rows(Branch& branch, std::size_t initial_count, std::size_t max_count);
  void decline_round(Branch& branch);
  lock::LockStatus request_lock(const Branch& branch, LockStep& step);
  void requeue_request(Branch& branch, lock::Priority priority);
  void skip_predicted_locks(Branch& branch);
  void release_unused_assignments(Branch& branch, OperationRun& run);
  void finish_lock_step(Branch& branch, lock::LockStatus status);
  std::optional<Error> find_version_error(const Branch& branch,
                                          const kv::OperationView& operation) const;
  void wait_for_pending_rows(Branch& branch);
  void run_on_worker(Branch& branch);
  void apply_backpressure(Branch& branch, RoundStep retry);
  // Precedes a wait. Returns false if it has aborted the round.
  bool reserve_waiting_results(Branch& branch);
  void resume_delayed_rounds();

  TimePoint get_next_wait_deadline() const;

  LeaderContext& context_;
  const BranchMap& branches_;
  lock::LockTable& lock_table_;
  const CommittedRows& rows_;
  const ProvisionalWrites& provisional_writes_;
  kv::OperationExecutor& executor_;
  Listener& listener_;
  RowPrefetcher prefetcher_;
  LockWaits waits_;
  UpgradePredictor upgrades_;

  // Finished parts. Parsing into one reuses its memory, which is still in the CPU's caches.
  std::vector<std::shared_ptr<RunningPart>> spare_parts_;
  std::deque<lock::Wakeup> wakeups_;
  std::vector<DelayedRound> delayed_rounds_;  // Under backpressure, oldest first.
  TimePoint next_resume_time_;
  TimePoint large_seal_time_;  // When the WriteAccount last admitted a large transaction.
  TimePoint next_large_record_time_;
  std::size_t worker_operation_count_ = 0;
  WriteAccount write_account_;
  kv::Work turn_budget_ = max_inline_work_per_turn;
  // Large rounds that have locks left to take in a later turn. The oldest continues first.
  absl::btree_set<TransactionId> yielded_ids_;
  std::size_t turn_lock_budget_ = max_bulk_lock_count_per_turn;
  bool has_lock_turn_ended_ = false;
};

}  // namespace interlock::txn
