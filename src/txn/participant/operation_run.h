#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kv/operation_executor.h"
#include "txn/participant/committed_rows.h"
#include "txn/participant/workspace.h"

namespace interlock::txn {

// A committed row that an operation read without its lock.
struct UnlockedRead {
  std::string key;
  std::optional<std::string> row;
};

// A reservation that a round requests from the lock table.
struct PlannedReservation {
  std::string key;
  kv::Reservation reservation;
  int operation_index = 0;
  bool is_granted = false;  // And it has neither taken effect nor been revoked.
};

// One try of an operation. It stands only if no lock is missing and it needs no worker.
struct OperationRun {
  std::vector<proto::Lock> missing_locks;
  bool needs_worker =
      false;  // On the participant's thread, it began a scan or exceeded its budget.
  // If true, the run also stands once `missing_locks` are held, provided that are_reads_current().
  bool can_be_validated = true;
  // nullopt after an unlocked scan, or if the rows are too large to compare on the participant's
  // thread.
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

// True if the version checks of `operation` pass.
bool has_current_versions(const proto::Operation& operation, const Workspace& workspace,
                          const CommittedRows& rows);

// The work that all inline runs may do in one turn of the participant's thread. It is far below the
// election timeout, so no statement can cost a leader its leadership.
inline constexpr kv::Work max_inline_work_per_turn = std::chrono::milliseconds(40);

// Runs `operation` on the participant's thread, where it may only read single rows and do little
// work. Subtracts that work from `turn_budget`.
OperationRun run_operation_inline(const proto::Operation& operation, const Workspace& workspace,
                                  const CommittedRows& rows, kv::OperationExecutor& executor,
                                  kv::Work& turn_budget);

// Runs `operation` on any thread. `store` must be up to date for the workspace's locks.
OperationRun run_operation_on_store(const proto::Operation& operation, const Workspace& workspace,
                                    const kv::RowReader& store, kv::OperationExecutor& executor);

}  // namespace interlock::txn
