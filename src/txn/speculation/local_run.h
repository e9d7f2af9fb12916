#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "kv/key_space_set.h"
#include "kv/operation_executor.h"
#include "kv/round_trips.h"
#include "mvcc/snapshot.h"
#include "proto/lock_report.pb.h"
#include "proto/operation.pb.h"
#include "txn/speculation/own_writes.h"

namespace interlock::txn {

// What a gateway knows of one site's rows.
struct RowSource {
  // Its conflicts are the *pending changes*: every undecided prepare, and every commit above its
  // timestamp. If it is null, only the rows of `locks` are known.
  const mvcc::Snapshot* snapshot = nullptr;
  const kv::KeySpaceSet* mirrored_key_spaces = nullptr;
  bool is_home_site = false;  // The snapshot has the other key spaces too.
  const proto::LockReport* locks = nullptr;
  std::uint64_t max_statement_number = 0;  // Of the own writes that the rows of `locks` include.
  LogicalTime timestamp = 0;  // At which results must be true. At least that of `snapshot`.
};

// What the runs for one round share.
struct RunContext {
  kv::OperationExecutor& executor;
  kv::Work budget;  // Runs are refused once it is negative.
  // A write to a locked row of these key spaces may return before it excludes FOR UPDATE and FOR
  // SHARE. They are the mirrored ones, or null if the transaction does not speculate.
  const kv::KeySpaceSet* late_locking_key_spaces = nullptr;
};

struct RunOptions {
  // False ignores the pending changes that cannot take effect by the snapshot's timestamp.
  bool includes_later_changes = true;
  // The operation has run at its site, so SKIP LOCKED finds just the rows that are locked there.
  bool has_run_at_site = false;
  // If set, the transaction's locks just after that run, without those of any later operation.
  const proto::LockReport* exact_locks = nullptr;
};

// What a client sees of an operation.
struct Outcome {
  bool matches(const Outcome& actual) const;

  proto::OperationResult result;  // It may be an expected one (txn/result_digest.h).
  std::string error_code;         // Empty unless the operation failed.
};

struct LocalRun {
  std::optional<kv::RoundTripCause> refusal;  // If set, there is no outcome.
  Outcome outcome;
};

// Runs `operation` on `source` under `writes`. It has an outcome only if that is the same with and
// without each pending change to the columns that it reads. If it succeeds, its own writes are
// added to `writes`.
//
// Each field of the operation is accounted for, which tests/test_layering.py checks:
// - `version_checks`, `reservation`, `has_locking_clause`, `statement_number` and
//   `read_statement_number` are applied here. `min_read_statement_number` only frees memory.
// - An operation with `samples_clock`, which `max_clock_time` qualifies, is refused.
// - `program`, `arguments`, `page_bytes`, `no_row_error`, `second_row_error`, `returns_value_error`
//   and `has_replicated_writes` are applied by the executor, as at a site.
// - So is `has_replicated_locks`. `refuses_waits` only qualifies locks that are never deferred.
// - `locks` are deferred to the validation, or else the operation is refused.
// - `is_bulk`, `is_deferrable` and `precedence` only schedule the operation.
LocalRun run_locally(const kv::OperationView& operation, const RowSource& source,
                     const RunOptions& options, OwnWrites& writes, RunContext& context);

}  // namespace interlock::txn
