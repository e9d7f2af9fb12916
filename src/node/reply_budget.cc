#include "node/reply_budget.h"

#include <fmt/format.h>

#include <algorithm>

#include "kv/discarded_results.h"
#include "kv/error_conversion.h"
#include "txn/protocol.h"
#include "txn/waiting_results.h"

namespace interlock::node {
namespace {

std::size_t measure_results(const proto::GatewayReply& reply) {
  if (reply.has_call()) return reply.call().ByteSizeLong();
  return reply.has_snapshot() ? reply.snapshot().result().size()
                              : txn::estimate_size(reply.round().results());
}

// Clearing a field would keep its memory.
proto::GatewayReply discard_results(const proto::GatewayReply& reply, const Error& cause) {
  proto::GatewayReply refusal;
  refusal.set_gateway_index(reply.gateway_index());
  refusal.set_incarnation(reply.incarnation());
  refusal.set_cluster_version(reply.cluster_version());
  if (reply.has_call()) {
    refusal.mutable_call()->set_call_id(reply.call().call_id());
    *refusal.mutable_call()->mutable_error() = kv::encode_error(cause);
  } else if (reply.has_snapshot()) {
    refusal.mutable_snapshot()->set_read_id(reply.snapshot().read_id());
    refusal.mutable_snapshot()->set_state(proto::SnapshotReply::FAILED);
    *refusal.mutable_snapshot()->mutable_error() = kv::encode_error(cause);
  } else {
    refusal.mutable_round()->set_transaction_id(reply.round().transaction_id());
    refusal.mutable_round()->set_round_number(reply.round().round_number());
    *refusal.mutable_round()->mutable_error() =
        kv::encode_error(kv::make_discarded_results_error(cause));
  }
  return refusal;
}

}  // namespace

std::optional<QueuedReply> ReplyBudget::admit_reply(proto::GatewayReply reply) {
  // Each request has at most two small replies, so the limit on connections bounds those.
  const std::size_t byte_count = measure_results(reply);
  if (byte_count <= txn::max_small_result_bytes) return QueuedReply{std::move(reply)};

  absl::erase_if(queued_rounds_, [](const auto& entry) { return entry.second.expired(); });
  const RoundKey key{reply.round().transaction_id(), reply.round().round_number()};
  if (reply.has_round() && queued_rounds_.contains(key)) return std::nullopt;
  if (!can_queue(byte_count)) {
    const Error cause(
        error_code::out_of_memory,
        fmt::format("out of memory: a result of {} KiB exceeds the node's limit of {} "
                    "MiB for results that wait for its SQL threads",
                    byte_count >> 10, memory_.get_limit() >> 20));
    return QueuedReply{discard_results(reply, cause)};
  }
  const auto memory = std::make_shared<MemoryReservation>(memory_);
  memory->resize(byte_count);
  if (reply.has_round()) queued_rounds_[key] = memory;
  return QueuedReply{std::move(reply), memory};
}

// A statement that has committed cannot fail for lack of memory, so what all statements hold beyond
// their own limit counts too.
bool ReplyBudget::can_queue(std::size_t byte_count) const {
  const std::size_t statement_bytes = statement_memory_.get_used_bytes();
  const std::size_t used_bytes = memory_.get_used_bytes() + statement_bytes -
                                 std::min(statement_bytes, statement_memory_.get_limit());
  return used_bytes == 0 || used_bytes + byte_count <= memory_.get_limit();
}

}  // namespace interlock::node
