#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/memory_budget.h"
#include "proto/gateway.pb.h"

namespace interlock::node {

// A reply on its way to a gateway's thread, which may destroy it.
struct QueuedReply {
  proto::GatewayReply reply;
  std::shared_ptr<MemoryReservation> memory;  // Null for a small reply.
};

// Limits the results that wait for a node's gateways. Nothing slows the replies that a follower
// takes from its log, so beyond the limit they lose their results.
//
// Its methods belong to the replica thread. It must outlive every QueuedReply.
class ReplyBudget {
 public:
  // `statement_memory` is that of the statements which take the results, and outlives this object.
  ReplyBudget(std::size_t limit, const MemoryBudget& statement_memory)
      : memory_(limit), statement_memory_(statement_memory) {}

  // Returns `reply`, or one without its results that tells the gateway so. Returns nullopt if the
  // queue has the same results already, because the leader and the log both supply a commit's.
  std::optional<QueuedReply> admit_reply(proto::GatewayReply reply);
  std::size_t get_used_bytes() const { return memory_.get_used_bytes(); }

 private:
  using RoundKey = std::pair<std::uint64_t, std::uint32_t>;  // The transaction's id and the round.

  bool can_queue(std::size_t byte_count) const;

  MemoryBudget memory_;
  const MemoryBudget& statement_memory_;
  absl::flat_hash_map<RoundKey, std::weak_ptr<MemoryReservation>> queued_rounds_;
};

}  // namespace interlock::node
