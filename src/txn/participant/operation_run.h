#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kv/operation_executor.h"
#include "txn/participant/committed_rows.h"
#include "txn/participant/held_locks.h"
#include "txn/participant/lock_groups.h"
#include "txn/participant/pending_rows.h"
#include "txn/participant/undo_log.h"
#include "txn/participant/write_buffer.h"
#include "txn/participant/write_history.h"

namespace interlock::txn {

using KeySet = absl::btree_set<std::string, std::less<>>;

// What one transaction holds at one site. While a worker thread runs one of its operations, the
// replica thread touches only `is_aborted`.
struct Workspace {
  // `later` has the writes of `operation`.
  void merge_writes(WriteBuffer&& later, const kv::OperationView& operation) {
    undo_log.record_merge(writes, later);
    history.record_merge(writes, later, operation);
    writes.merge_buffer(std::move(later));
  }
  // A granted reservation on `key` takes effect.
  void record_reservation(std::string_view key) {
    undo_log.record_reservation(key);
    ++reservation_count;
  }
  // Returns the lock that `access` to `key` needs in `operation`, or to a range if `key` is empty.
  kv::Access get_needed_lock(const kv::OperationView& operation, std::string_view key,
                             kv::Access access) const;
  // Returns null unless `operation` sees a write of the whole row at `key`.
  const std::optional<std::string>* find_written_row(std::string_view key,
                                                     const kv::OperationView& operation) const;
  std::size_t get_memory_bytes() const {
    return writes.get_memory_bytes() + history.get_memory_bytes();
  }

  std::optional<kv::LeaderTime> arrival_time;  // See kv::TransactionView::get_arrival_time().
  std::size_t reservation_count = 0;
  HeldLocks locks;
  WriteBuffer writes;
  UndoLog undo_log;
  WriteHistory history;
  bool has_claimed_rows = false;  // The transaction has run an operation with SKIP LOCKED here.
  mutable std::atomic<bool> has_unlocked_reads = false;  // In the current round.
  KeySet skipped_keys;  // The running operation cannot claim these rows (lock_refusal.h).
  absl::btree_map<TransactionId, HeldLocks> skipped_locks;  // Nor the rows under these.
  std::optional<PendingRows> pending_rows;  // What it sees when it looks for rows to claim.
  KeySet refused_keys;                      // It cannot reserve these rows (reservations.h).
  std::atomic<bool> is_aborted = false;     // The transaction, or only its running round.
};

// A committed row that an operation read without its lock.
struct UnlockedRead {
  std::string key;
  std::optional<std::string> row;
};

// A reservation that a round requests from the lock table.
struct PlannedReservation {
  InlineKey key;
  kv::Reservation reservation;
  int operation_index = 0;
  bool is_granted = false;  // And it has neither taken effect nor been revoked.
};

// One try of an operation. It stands only if no lock is missing and it needs no worker.
struct OperationRun {
  bool has_missing_locks() const { return !missing_locks.empty() || missing_lock_groups; }

  std::vector<proto::Lock> missing_locks;
  std::unique_ptr<LockGroups> missing_lock_groups;  // Null, or further missing locks.
  bool needs_worker = false;  // On the replica thread, it began a scan or exceeded its budget.
  // If true, the run also stands once `missing_locks` are held, provided that are_reads_current().
  bool can_be_validated = true;
  // nullopt after an unlocked scan, or if the rows are too large to compare on the replica thread.
  std::optional<std::vector<UnlockedRead>> unlocked_reads{std::in_place};
  kv::WriteTracker::SlotMask unlocked_key_spaces = 0;  // Those of all unlocked reads and scans.
  std::optional<std::uint64_t> initial_batch_count;    // Of the store's WriteTracker, on a worker.
  KeySet claimed_keys;  // Those of `missing_locks` that it would rather omit than wait for.
  bool refuses_waits = false;
  // It has stopped for lack of Workspace::pending_rows, or to claim the row of `awaited_writer`.
  bool needs_pending_rows = false;
  std::optional<TransactionId> awaited_writer;
  // It stands only once these are granted. `writes` has their deltas.
  absl::InlinedVector<PlannedReservation, 1> reservations;
  std::optional<Error> error;
  proto::OperationResult result;
  WriteBuffer writes;
};

// True if what `run` read without locks is unchanged. `locks` now include its missing locks.
bool are_reads_current(const OperationRun& run, const HeldLocks& locks, const CommittedRows& rows);

// The work that all inline runs may do in one turn of the replica thread. It is far below the
// election timeout, so no statement can cost a leader its leadership.
inline constexpr kv::Work max_inline_work_per_turn = std::chrono::milliseconds(40);

// Runs `operation` on the replica thread, where it may only read single rows and do little work.
// Subtracts that work from `turn_budget`.
OperationRun run_operation_inline(const kv::OperationView& operation, const Workspace& workspace,
                                  const CommittedRows& rows, kv::OperationExecutor& executor,
                                  kv::Work& turn_budget);

// Runs `operation` on any thread. `store` must be up to date for the workspace's locks.
OperationRun run_operation_on_store(const kv::OperationView& operation, const Workspace& workspace,
                                    const kv::RowReader& store, kv::OperationExecutor& executor);

}  // namespace interlock::txn
