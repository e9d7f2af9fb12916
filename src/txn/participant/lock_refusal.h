#pragma once

#include "txn/participant/branch.h"

// Operations that do not wait for a lock: SKIP LOCKED and NOWAIT.
//
// A run cannot see the lock table. So it claims the first rows that suit it, and the round then
// requests their locks. If one would wait, the run is repeated without that key.
namespace interlock::txn {

// Precedes plan_missing_locks() for `run`.
void begin_claims(RoundProgress& round, OperationRun& run);
// The current operation has its result.
void end_claims(Branch& branch);

// True if the round's next step must not wait.
bool is_claim_step(const RoundProgress& round);
// The next step was granted, and is_claim_step().
void record_claim(Branch& branch);
// Passes over the next step, which would wait, and is_claim_step().
void skip_claim(Branch& branch, const BranchMap& branches);

}  // namespace interlock::txn
