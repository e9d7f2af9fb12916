#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "kv/operation_executor.h"
#include "txn/committed_rows.h"
#include "txn/held_locks.h"
#include "txn/write_buffer.h"

namespace interlock::txn {

// What one transaction holds at one site. While a worker thread runs one of its operations, the
// replica thread touches only `is_aborted`.
struct Workspace {
  HeldLocks locks;
  WriteBuffer writes;
  std::atomic<bool> is_aborted = false;
};

// One try of an operation. It stands only if no lock is missing and it needs no worker.
struct OperationRun {
  std::vector<proto::Lock> missing_locks;
  bool needs_worker = false;  // It began a scan on the replica thread.
  std::optional<Error> error;
  proto::OperationResult result;
  WriteBuffer writes;
};

// Runs `operation` on the replica thread, where it may only read single rows.
OperationRun run_operation_inline(const proto::Operation& operation, const Workspace& workspace,
                                  const CommittedRows& rows, kv::OperationExecutor& executor);

// Runs `operation` on any thread. `store` must be up to date for the workspace's locks.
OperationRun run_operation_on_store(const proto::Operation& operation, const Workspace& workspace,
                                    const kv::RowReader& store, kv::OperationExecutor& executor);

// Adds the deltas of `reservation` to `row`.
void apply_reservation(const proto::Reservation& reservation, const kv::OperationExecutor& executor,
                       std::string& row);

}  // namespace interlock::txn
