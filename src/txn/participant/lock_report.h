#pragma once

#include <string>

#include "lock/lock_table.h"
#include "txn/participant/branch.h"
#include "txn/participant/committed_rows.h"

// Both functions return an encoded proto::LockReport, or nothing for a branch with many locks.
namespace interlock::txn {

// Lists the locks of `branch`, whose round has finished. If `rows` is not null, it includes the
// small rows under them.
std::string report_held_locks(Branch& branch, const lock::LockTable& lock_table,
                              const CommittedRows* rows, const kv::OperationExecutor& executor);

// Lists the locks of `branch`, which is about to abort, and those that its round still needs.
std::string report_needed_locks(const Branch& branch, const lock::LockTable& lock_table);

}  // namespace interlock::txn
