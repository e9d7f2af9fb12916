#include "site/request_refusal.h"

#include "kv/site_calls.h"

namespace interlock::site {

// A site call counts, because backups, feeds and pg_xact_status() answer from the site's data. A
// system view describes only its running leader.
bool starts_data_access(const proto::GatewayRequest& request) {
  if (request.has_position_request_number()) return true;
  if (request.has_call()) return !kv::is_system_view(request.call().call().name());
  return request.round().round_number() == 1 || !request.snapshot().reads().empty();
}

std::vector<proto::GatewayReply> make_refusals(const proto::GatewayRequest& request,
                                               const proto::Error& error) {
  std::vector<proto::GatewayReply> replies;
  for (const proto::SnapshotRead& read : request.snapshot().reads()) {
    proto::SnapshotReply& reply = *replies.emplace_back().mutable_snapshot();
    reply.set_read_id(read.read_id());
    reply.set_state(proto::SnapshotReply::FAILED);
    *reply.mutable_error() = error;
  }
  if (request.has_snapshot()) return replies;
  proto::GatewayReply& reply = replies.emplace_back();
  if (request.has_position_request_number()) {
    *reply.mutable_position_error() = error;
  } else if (request.has_call()) {
    reply.mutable_call()->set_call_id(request.call().call_id());
    *reply.mutable_call()->mutable_error() = error;
  } else {
    reply.mutable_round()->set_transaction_id(request.round().transaction_id());
    reply.mutable_round()->set_round_number(1);
    *reply.mutable_round()->mutable_error() = error;
  }
  return replies;
}

}  // namespace interlock::site
