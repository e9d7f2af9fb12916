#pragma once

#include <span>

#include "txn/leader_context.h"
#include "txn/participant/branch.h"

// Operations that do not wait for a lock: SKIP LOCKED and NOWAIT.
//
// A run cannot see the lock table. So it claims the first rows that suit it, and the round then
// requests their locks. If one would wait, the run is repeated without that key.
//
// A transaction that has voted here may have been acknowledged already, and SKIP LOCKED must not
// omit its rows then. So a run looks at rows as they will be if those transactions commit. Only if
// it claims such a row does it wait for the decision. It thus never waits for another consumer of a
// queue, whose write makes the row unsuitable.
namespace interlock::txn {

// Precedes plan_missing_locks() for `run`.
void begin_claims(RoundProgress& round, OperationRun& run);
// The current operation has its result.
void end_claims(Branch& branch);

// Call it after a run with `needs_pending_rows`.
void await_writers(Branch& branch, const OperationRun& run, const BranchMap& branches,
                   const LeaderContext& context);
// Sets Workspace::pending_rows, or returns false if the awaited decisions are not applied yet.
bool collect_pending_rows(Branch& branch, const BranchMap& branches, const LeaderContext& context,
                          const kv::RowReader& store, const kv::OperationExecutor& executor);

// True if the round's next step must not wait.
bool is_claim_step(const RoundProgress& round);
// The next step was granted, and is_claim_step().
void record_claim(Branch& branch);
// Passes over the next step, which would wait for `holders`, and is_claim_step().
void skip_claim(Branch& branch, std::span<const TransactionId> holders, const BranchMap& branches);

}  // namespace interlock::txn
