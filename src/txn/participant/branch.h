#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/id_map.h"
#include "base/ids.h"
#include "base/time.h"
#include "kv/sealed_writes.h"
#include "lock/lock_table.h"
#include "proto/site.pb.h"
#include "txn/participant/operation_run.h"
#include "txn/participant/part_queue.h"
#include "txn/participant/write_account.h"
#include "txn/protocol.h"
#include "txn/rank.h"
#include "txn/waiting_results.h"

namespace interlock::txn {

// One lock to acquire. The request's views point into RoundProgress.
struct LockStep {
  lock::LockRequest request;
  int operation_index = 0;
  PlannedReservation* reservation = nullptr;  // If set, the step requests it.
  bool is_exclusive_if_absent = false;        // As in proto::Lock.
};

struct LockWait {
  TimePoint start_time;
  Duration timeout;
  std::size_t held_lock_count;
  TimePoint timer_time;
  bool is_notice_pending = false;  // The timer is for the TimeoutNotice, not for the timeout.
  Duration priority_timeout{};     // Set at the first extension. Its age may make `timeout` longer.
  bool has_awaited_abort = false;  // It was extended for the announced aborts of its holders.
  // For a lock with a precedence: its holders at the start, or at the last extension.
  std::vector<TransactionId> earlier_holders;
  bool has_preempted = false;
  Duration earlier_wait_time{};  // Of a SkippedWait, by which `start_time` was moved back.
};

// A wait for a predicted lock that ended without the lock. It counts towards the timeout if the
// transaction then needs that lock, and waits for the same blocker.
struct SkippedWait {
  std::string key;
  TransactionId blocker{};
  Duration wait_time{};
};

// A lock or a reservation that a later operation may upgrade.
struct UpgradeCandidate {
  std::uint64_t program_hash = 0;
  std::string key;
  std::string end_key;
  lock::LockMode mode{};                 // As its operation requested it.
  std::pair<std::uint32_t, int> origin;  // The round number and the operation's index.
  lock::LockMode upgrade;  // The union of the later requests that conflict with `mode`.
};

// The transactions whose commits an operation with SKIP LOCKED must not miss (lock_refusal.h).
struct PendingWriters {
  std::vector<TransactionId> ids;          // Their writes are in Workspace::pending_rows.
  std::vector<TransactionId> awaited_ids;  // The operation waits for their decisions.
  TimePoint deadline;
};

// What a round waits for. Exactly one event resumes it, unless its branch ends first.
enum class Suspension {
  none,          // It is running.
  prefetch,      // Its rows are being loaded into the cache.
  lock_wait,     // A grant or its timeout; see RoundProgress::wait.
  lock_wakeup,   // Its wait has ended, and it is queued to continue.
  next_turn,     // It has used this turn's share of the replica thread.
  backpressure,  // The workers, the log, the network or the WriteAccount have no capacity for it.
  barrier,       // A worker would miss writes that are proposed, but not applied to the store.
  worker,        // A background thread works on it.
  reply,         // It has finished. Its reply waits for a prepare record or a leadership check.
};

// The views point into `encoding`.
struct RunningPart : kv::PartView {
  std::string encoding;
};

// The state of a round that is being executed.
struct RoundProgress {
  Suspension suspension = Suspension::none;
  proto::Execute request;  // Without its parts.
  PartQueue parts;
  std::shared_ptr<RunningPart> part;  // Shared with a worker thread. Null unless it is running.
  std::size_t part_byte_count = 0;
  bool is_part_predicted = false;  // It has only an earlier attempt's locks, which may be skipped.
  TimePoint deadline;
  std::vector<proto::Lock> owned_locks;  // Those of `steps` that `part` does not declare.
  absl::InlinedVector<LockStep, 12> steps;
  std::size_t next_step = 0;
  // For a part that may be declined: the rows in its ranges, and whether the next step's count.
  std::size_t counted_row_count = 0;
  bool is_step_counted = false;
  std::optional<LockWait> wait;
  bool has_stalled = false;  // The wait has lasted max_priority_timeout_with_locks.
  bool is_deadlock_victim = false;
  std::uint32_t differing_result_number = 0;                         // As in proto::ExecuteReply.
  absl::InlinedVector<PlannedReservation, 4> declared_reservations;  // By operation.
  // A run of the next operation that waits for its missing locks.
  std::unique_ptr<OperationRun> unvalidated_run;
  std::uint32_t earlier_lock_wait_count = 0;  // That of `result` when this run ended.
  int clock_rerun_count = 0;                  // Of the next operation. See needs_later_clock().
  // A run of the next operation that has all its locks, and waits for its reservations.
  std::unique_ptr<OperationRun> reserving_run;
  // As in OperationRun, while `steps` are the missing locks of a run.
  KeySet claimed_keys;
  bool refuses_waits = false;
  std::unique_ptr<LockGroups> lock_groups;  // They follow `steps`, one at a time.
  bool is_group_step = false;
  std::size_t skipped_claim_count = 0;
  std::unique_ptr<PendingWriters> pending_writers;
  int operation_index = 0;  // Of the next operation.
  // The proto::PartResult is `encoded_result`, which has the leading small results, followed by
  // `result`. Once the round has finished, `encoded_result` has all, and only the error remains.
  std::string encoded_result;
  proto::PartResult result;
  std::size_t result_byte_count = 0;
  WaitingResults waiting_results;
  LogicalTime vote_time = 0;
  LogicalTime logged_lease = 0;                // As in proto::LoggedLocks.
  TimePoint seal_deadline = TimePoint::max();  // While its writes wait for the WriteAccount.
};

// A transaction at one participant.
struct Branch {
  enum class State {
    executing,  // A round runs, or its reply waits for a confirmation of leadership.
    idle,
    prepared,    // Its prepare record is proposed. Only the coordinator's decision ends it.
    committing,  // At the home site: the commit record with its writes is proposed.
    decided,     // Its decision record is proposed.
  };

  TransactionId id{};
  std::uint64_t serial = 0;  // 0 if it was restored from the log.
  Rank rank = lowest_rank;
  proto::Precedence precedence = proto::PRECEDENCE_NONE;  // The highest of its operations.
  State state = State::executing;
  std::uint32_t round_number = 0;
  std::unique_ptr<RoundProgress> round;
  std::shared_ptr<Workspace> workspace;  // Null once the writes are sealed.
  kv::SealedWrites home_writes;  // At the home site, after the last round. Other sites log theirs.
  absl::InlinedVector<InlineString<24>, 4> version_keys;
  WriteCharge write_charge;
  std::vector<UpgradeCandidate> upgrade_candidates;
  std::vector<std::string> claimed_keys;  // Some rows that it has locked with SKIP LOCKED.
  bool has_committed = false;             // With or without writes here.
  bool has_large_rows = false;            // Its lock reports omit all rows.
  TimePoint expected_abort_time;          // From a TimeoutNotice.
  std::unique_ptr<SkippedWait> skipped_wait;
  TimePoint start_time;  // Of its first round. 0 if it was restored from the log.
  TimePoint first_caused_timeout_time = TimePoint::max();  // Of a waiter behind it.

  // At the home site: it may have read provisional commits whose intents have up to this index.
  LogIndex required_index = 0;

  LogicalTime lease = 0;  // The largest that was promised.
  bool has_lost_locks = false;
  bool has_downgraded_locks = false;
  bool has_blind_assignments =
      false;                     // It has voted, and may assign a column that it does not read.
  TimePoint reply_arrival_time;  // When the last reply has surely been transferred.
  TimePoint prepare_time;
  TimePoint next_inquiry_time;
};

using BranchMap = IdMap<std::unique_ptr<Branch>>;

inline Branch* find_branch(const BranchMap& branches, TransactionId id) {
  const std::unique_ptr<Branch>* found = branches.find(id);
  return found == nullptr ? nullptr : found->get();
}

}  // namespace interlock::txn
