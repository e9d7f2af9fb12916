#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "kv/operation_executor.h"
#include "txn/participant/branch.h"
#include "txn/participant/committed_rows.h"

// A transaction's only round at a site can run on another thread before it has any lock, as if all
// its requests were granted. The participant then only requests the locks, and compares the rows
// that the run has read with the committed ones. If every request is granted at once and no row
// differs, running the round again would give the same result, so the participant adopts it.
// Otherwise it runs the round as usual. See journal/replica_thread.md.
namespace interlock::txn {

struct CopiedRow {
  std::string_view key;
  std::optional<std::string_view> row;  // nullopt if it is absent.
};

// It has few allocations, because the participant finds each outside its processor's cache.
struct PrecomputedRound {
  PrecomputedRound() = default;
  PrecomputedRound(const PrecomputedRound&) = delete;  // `steps` point into it.
  PrecomputedRound& operator=(const PrecomputedRound&) = delete;

  bool are_reads_current(const CommittedRows& rows) const;

  // First those of plan_declared_locks(), then the reservations that the programs have requested.
  absl::InlinedVector<LockStep, 8> steps;
  std::size_t declared_step_count = 0;
  absl::InlinedVector<PlannedReservation, 2> reservations;  // Those of `steps`.
  absl::InlinedVector<CopiedRow, 6> reads;
  std::string encoded_result;
  WriteBuffer writes;  // Encoded.
};

// Runs `part`, which `parts` has just started, on `rows`. These are sorted by key, and the views in
// `output` point to their bytes. Returns false if the round needs another row or lock, fails, or is
// not small. Thread-safe.
bool precompute_round(std::shared_ptr<proto::Part> part, PartQueue parts,
                      std::span<const CopiedRow> rows, kv::OperationExecutor& executor,
                      PrecomputedRound& output);

}  // namespace interlock::txn
