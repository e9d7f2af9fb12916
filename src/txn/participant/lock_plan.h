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

// Sets the steps of `branch.round` to its next lock group. Returns false if there is none.
bool plan_lock_group(Branch& branch);

}  // namespace interlock::txn
