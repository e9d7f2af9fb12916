#include "simulation/message_format.h"

#include <fmt/format.h>

namespace interlock::simulation {
namespace {

std::string format_raft_message(const proto::RaftMessage& message) {
  std::string text = fmt::format("raft term={} recovering={} body={}", message.term(),
                                 message.is_recovering(), static_cast<int>(message.body_case()));
  if (message.has_leader_state()) {
    text += fmt::format(" commit_index={}", message.leader_state().commit_index());
  }
  if (message.has_append_request()) {
    const proto::RaftAppendRequest& append = message.append_request();
    text += fmt::format(" append(previous_index={} entry_term={} count={})",
                        append.previous_index(), append.entry_term(), append.payloads_size());
  }
  if (message.has_follower_response()) {
    text += fmt::format(" response(durable_index={} rejected={})",
                        message.follower_response().durable_index(),
                        message.follower_response().has_rejection());
  }
  return text;
}

std::string format_site_message(const proto::SiteMessage& message) {
  std::string text = fmt::format("site term={} clock={} watermark={}", message.term(),
                                 message.clock(), message.watermark());
  for (const auto& execute : message.executes()) {
    text += fmt::format(" execute({:x} round={} prepare={} term={})", execute.transaction_id(),
                        execute.round_number(), execute.prepare(), execute.participant_term());
  }
  for (const auto& reply : message.execute_replies()) {
    text += fmt::format(" reply({:x} round={} clock={} lease={} abort={})", reply.transaction_id(),
                        reply.round_number(), reply.clock(), reply.lease(), reply.abort().code());
  }
  for (const auto& decision : message.decisions()) {
    text += fmt::format(" decision({:x} outcome={})", decision.transaction_id(),
                        proto::Outcome_Name(decision.outcome()));
  }
  for (const auto& reply : message.lease_replies()) {
    text += fmt::format(" lease({:x} until={})", reply.transaction_id(), reply.lease());
  }
  for (const auto& inquiry : message.inquiries()) {
    text += fmt::format(" inquiry({:x})", inquiry.transaction_id());
  }
  for (const auto id : message.acknowledged_ids()) text += fmt::format(" acknowledged({:x})", id);
  if (message.required_index() != 0) text += fmt::format(" required={}", message.required_index());
  if (message.segment().has_last())
    text += fmt::format(" segment({}, {}]", message.segment().previous().index(),
                        message.segment().last().index());
  if (message.has_receipt()) text += fmt::format(" receipt={}", message.receipt().index());
  return text;
}

}  // namespace

std::string format_message(const proto::PeerMessage& message) {
  if (message.has_raft()) return format_raft_message(message.raft());
  if (message.has_site()) return format_site_message(message.site());
  if (message.has_takeover()) {
    const proto::TakeoverRequest& request = message.takeover().request();
    const proto::TakeoverReply& reply = message.takeover().reply();
    if (message.takeover().has_fenced_term()) return "takeover fence";
    if (message.takeover().has_request())
      return fmt::format("takeover step={} epoch={}", static_cast<int>(request.step()),
                         request.epoch());
    return fmt::format("takeover reply step={} granted={} witnessed={} index={}",
                       static_cast<int>(reply.step()), reply.is_granted(), reply.is_witnessed(),
                       reply.site().position().index());
  }
  if (message.has_stream()) {
    const proto::ChangeBatch& batch = message.stream().batch();
    return fmt::format("stream body={} sequence={} kind={} index={}",
                       static_cast<int>(message.stream().body_case()), batch.sequence(),
                       static_cast<int>(batch.kind()), batch.position().index());
  }
  if (message.has_gateway_request()) {
    const proto::GatewayRequest& request = message.gateway_request();
    return fmt::format("gateway request body={} id={:x}", static_cast<int>(request.body_case()),
                       request.round().transaction_id() | request.status().transaction_id() |
                           request.abandoned_id());
  }
  const proto::GatewayReply& reply = message.gateway_reply();
  return fmt::format("gateway reply body={} id={:x} status={} error={}",
                     static_cast<int>(reply.body_case()),
                     reply.round().transaction_id() | reply.status().transaction_id(),
                     static_cast<int>(reply.status().status()), reply.round().error().code());
}

}  // namespace interlock::simulation
