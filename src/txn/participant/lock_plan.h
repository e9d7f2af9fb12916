#pragma once

#include <vector>

#include "proto/operation.pb.h"
#include "txn/participant/branch.h"

namespace interlock::txn {

// Sets the steps of `branch.round` to the locks that its request declares: table versions first,
// then rows in key order, so that two single-round transactions cannot deadlock within a site.
void plan_declared_locks(Branch& branch);

// Sets the steps of `branch.round` to `locks`: the ranges, then the single keys, each in key order.
void plan_missing_locks(Branch& branch, std::vector<proto::Lock> locks);

// If the next step is the first table version of `branch`, puts a shared lock on kv::barrier_key
// before it. The barrier's owner then waits only for the transactions that began before it.
void plan_barrier_wait(Branch& branch);

// Sets the mode with which `step`, which has no reservation, is requested now.
void resolve_lock_mode(LockStep& step, const CommittedRows& rows);

}  // namespace interlock::txn
