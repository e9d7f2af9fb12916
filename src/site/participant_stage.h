#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "mvcc/version_store.h"
#include "site/leader_log.h"
#include "site/participant_log.h"
#include "txn/leader_context.h"
#include "txn/participant/participant.h"

namespace interlock::site {

// Runs a leader's participant as a pipeline stage: on the replica thread, or under load on a thread
// of its own. See docs/node.md. The public methods belong to the replica thread.
//
// Each call to the participant is an *input*. The inputs of one turn form a *batch*. Batches run in
// order, and the replica thread then merges their records, messages and background work into its
// own. The result equals that of direct calls, with a slower log and network, because:
//
// 1. An input runs with the logical clock of its arrival, and inputs keep their order. So votes,
//    commit timestamps and releases of locks are ordered as the clock is.
// 2. A batch has its position in the log from its first input on. Records that the replica thread
//    appends later follow it, no entry closes its clock before it is merged, and snapshots wait for
//    its commits (LeaderLog::begin_batch()).
// 3. The participant shares no mutable state with the replica thread but the row store, which is
//    thread-safe. The store may hold records of which the participant has not heard that they are
//    applied. Until it has, it keeps their rows in CommittedRows, or keeps their locks.
class ParticipantStage {
 public:
  using Input = std::function<void(txn::Participant&)>;

  // Restores the prepares of `versions`. The clock of `leader` must have started before any input.
  ParticipantStage(txn::LeaderContext& leader, LeaderLog& log, const mvcc::VersionStore& versions,
                   const kv::RowReader& store, kv::OperationExecutor& executor);
  ~ParticipantStage();

  void add_input(Input input);
  // As txn::CommitAppender.
  void append_commit(proto::Record record, bool has_home_writes, std::function<void()> on_applied);
  // Call it after the LeaderLog has completed an entry, and before the next is applied.
  void on_entry_applied();

  void set_mode(ParticipantMode mode) { mode_ = mode; }
  // Calls finish_batches() if the participant has no thread of its own. Otherwise it merges the
  // batches that have finished, and never waits.
  void run_pending_work();
  // Hands the inputs so far, and the timers that are due, to the participant's thread, if it has
  // one.
  void submit_batch();
  // Waits for that thread, runs the remaining inputs and due timers on this one, and merges all.
  void finish_batches();
  // Calls finish_batches(). The result may be read until the next submit_batch().
  const txn::Participant& get_participant();
  TimePoint get_next_deadline() const;

  // Drops the batches that have not started, and interrupts the operations on worker threads. Only
  // destruction may follow.
  void cancel_operations();
  // Aborts the process if an invariant is broken. It waits for a running batch, but runs none.
  void check_invariants() const;

 private:
  struct BackgroundJob {
    txn::WorkKind kind;
    std::function<void()> work;
    std::function<void()> on_done;
  };
  struct Batch;
  struct Queue;
  struct UnappliedRecord {
    std::uint64_t number;  // In the LeaderLog.
    std::optional<TransactionId> prepared_id;
  };

  // On the replica thread.
  Batch& get_open_batch(LogicalTime min_timestamp);
  // Returns false if there is nothing to run.
  bool enqueue_batch();
  void update_backpressure();
  void wait_for_oldest_batch();
  void merge_finished_batches();
  void merge_batch(Batch& batch);
  void start_jobs(std::vector<BackgroundJob>& jobs);
  ParticipantLog::SharedWrites share_prepared_writes(TransactionId id) const;
  void stop_queue();

  // On either thread. Returns false if no batch was waiting.
  static bool run_next_batch(Queue& queue);
  void run_batch(Batch& batch);

  // These belong to the replica thread.
  txn::LeaderContext& leader_;
  LeaderLog& leader_log_;
  const mvcc::VersionStore& versions_;
  ParticipantMode mode_ = ParticipantMode::replica_thread;
  std::unique_ptr<Batch> open_batch_;                    // Null while there is no input.
  std::deque<std::unique_ptr<Batch>> unmerged_batches_;  // Oldest first.
  std::vector<std::unique_ptr<Batch>> spare_batches_;    // Reused, with their allocations.
  std::deque<UnappliedRecord> unapplied_records_;        // The participant's.
  std::uint32_t merged_count_ = 0;                       // Modulo 2^32.
  TimePoint deadline_ = TimePoint::max();                // As of the last merged batch.
  TimePoint next_backpressure_update_time_;
  SiteSet last_congested_sites_;
  bool was_log_overloaded_ = false;

  const std::shared_ptr<Queue> queue_;  // The tasks on the participant's thread may outlive this.

  // These are guarded by Queue::run_mutex.
  ParticipantLog log_;
  txn::FailureDetector failure_detector_;
  SiteSet congested_sites_;
  std::vector<BackgroundJob> jobs_;
  txn::LeaderContext context_;
  txn::Participant participant_;
};

}  // namespace interlock::site
