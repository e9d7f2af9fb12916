#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "kv/operation_executor.h"
#include "mvcc/snapshot.h"
#include "proto/operation.pb.h"
#include "txn/protocol.h"

namespace interlock::txn {

// An undecided prepare that a read depends on.
struct Blocker {
  TransactionId id;
  std::string key;
};

// One try of a part on a snapshot. `result` is valid only if is_complete().
struct SnapshotRun {
  bool is_complete() const {
    return blockers.empty() && required_timestamp == 0 && !needs_worker && !is_uncovered;
  }

  std::vector<Blocker> blockers;
  LogicalTime required_timestamp = 0;  // If not 0, the read missed an uncertain write up to this.
  bool needs_worker = false;           // An inline run was not enough.
  bool is_uncovered = false;           // It read outside SnapshotRunOptions::key_spaces.
  // No later read at the same timestamp can miss an uncertain write that is decided.
  bool is_settled = false;
  proto::PartResult result;
  kv::Work charged_work{};
};

struct SnapshotRunOptions {
  // The home sites whose undecided prepares may stay so for long.
  SiteMask silent_sites = 0;
  // Settle the snapshot if the result is large enough for the gateway to start sending rows.
  bool settles_large_result = false;
  bool must_settle = false;
  const std::atomic<bool>* is_canceled = nullptr;
  const kv::KeySpaceSet* key_spaces = nullptr;  // If set, the snapshot has only these.
  bool is_inline = false;  // It runs on an event loop, as a live snapshot does.
};

// Runs the operations of `part`, which only read. On a live snapshot they may only read single rows
// and do little work.
SnapshotRun run_part_on_snapshot(std::span<const kv::OperationView> operations,
                                 const mvcc::Snapshot& snapshot, kv::OperationExecutor& executor,
                                 const SnapshotRunOptions& options);
SnapshotRun run_part_on_snapshot(const proto::Part& part, const mvcc::Snapshot& snapshot,
                                 kv::OperationExecutor& executor,
                                 const SnapshotRunOptions& options);

}  // namespace interlock::txn
