#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <string>

#include "kv/operation_executor.h"
#include "proto/operation.pb.h"
#include "proto/sequence.pb.h"

namespace interlock::sql {

// The operation must be in a transaction of its own, which commits with
// its round: an abort does not return what it took.
proto::Operation make_counter_operation(const proto::CounterCommand& command);
// Throws Error.
proto::CounterState decode_counter_state(const proto::OperationResult& result);

// Hands out the positions of a site's sequence counters in order, mostly without a log record.
//
// A counter's row has a limit that no position has reached, and the random token of the *refill*
// that wrote it. Only the process that ran this refill has the token in memory, with the next
// position, so it alone can hand out the positions below the limit. It does so under a shared lock,
// and the transaction layer confirms its leadership before it replies. After an aborted refill or a
// new leader the tokens differ, and the next refill starts at the limit. Thread-safe.
class SequenceCounters {
 public:
  // Runs an operation of make_counter_operation(). Throws Error.
  proto::OperationResult run_operation(const kv::OperationView& operation,
                                       kv::TransactionView& view);

 private:
  struct Lease {
    std::uint64_t token = 0;
    std::uint64_t next_position = 0;
  };

  std::mutex mutex_;  // Protects leases_.
  absl::flat_hash_map<std::string, Lease> leases_;
};

}  // namespace interlock::sql
