#include "node/session_directory.h"

#include <algorithm>
#include <utility>

#include "sql/session/statement_statistics.h"
#include "txn/protocol.h"

namespace interlock::node {
namespace {

// The first call to a node opens a connection in each direction, and so takes five round trips.
constexpr Duration call_timeout = 2s;
// A dead node must not delay every call by call_timeout.
constexpr Duration suspected_node_timeout = 300ms;

static_assert(kv::get_process_node(kv::get_first_process_id({max_site_count, kv::max_node_id})) ==
              NodeAddress{max_site_count, kv::max_node_id});

}  // namespace

SessionDirectory::SessionDirectory(net::EventLoop& loop, ReplicaThread& replica,
                                   const NodeOptions& options, LocalHandler serve_request,
                                   LoadHandler on_load)
    : replica_(replica),
      address_(options.address),
      serve_request_(std::move(serve_request)),
      on_load_(std::move(on_load)),
      next_call_id_(generate_seed()) {
  replica.set_session_handler([this, &loop](NodeAddress source, proto::SessionMessage message) {
    loop.post([this, source, message = std::move(message)] { receive_message(source, message); });
  });
}

void SessionDirectory::survey_sessions(const proto::SessionRequest& request,
                                       kv::SessionSurvey::Callback on_survey) {
  proto::SessionMessage message;
  message.set_call_id(next_call_id_++);
  *message.mutable_request() = request;
  Call& call = calls_[message.call_id()] = {net::read_clock(), {}, std::move(on_survey)};
  for (const NodeAddress node : replica_.get_report().topology->list_nodes()) {
    if (request.process_id() != 0 && kv::get_process_node(request.process_id()) != node) continue;
    call.survey.silent_nodes.push_back(node);
    send_message(node, message);
  }
}

void SessionDirectory::send_load(NodeId destination, const proto::ClientLoad& load) {
  proto::SessionMessage message;
  *message.mutable_load() = load;
  send_message({address_.site, destination}, std::move(message));
}

void SessionDirectory::send_message(NodeAddress destination, proto::SessionMessage message) {
  if (destination == address_) return receive_message(address_, message);
  const bool is_bulk = message.ByteSizeLong() > txn::max_control_bytes;
  proto::PeerMessage envelope;
  *envelope.mutable_session() = std::move(message);
  replica_.post_message(destination, is_bulk ? site::StreamKind::bulk : site::StreamKind::control,
                        std::move(envelope));
}

void SessionDirectory::receive_message(NodeAddress source, const proto::SessionMessage& message) {
  suspected_nodes_.erase(source);
  if (message.has_load()) return on_load_(source.node, message.load());
  if (message.has_request()) {
    return serve_request_(message.request(),
                          [this, source, call_id = message.call_id()](proto::SessionReport report) {
                            sql::merge_statement_rows(report);
                            proto::SessionMessage answer;
                            answer.set_call_id(call_id);
                            *answer.mutable_report() = std::move(report);
                            send_message(source, std::move(answer));
                          });
  }
  const auto call = calls_.find(message.call_id());
  if (call == calls_.end() || std::erase(call->second.survey.silent_nodes, source) == 0) return;
  call->second.survey.report.MergeFrom(message.report());
}

TimePoint SessionDirectory::get_deadline(const Call& call) const {
  Duration timeout = 0s;
  for (const NodeAddress node : call.survey.silent_nodes) {
    timeout =
        std::max(timeout, suspected_nodes_.contains(node) ? suspected_node_timeout : call_timeout);
  }
  return call.start_time + timeout;
}

TimePoint SessionDirectory::run_timers(TimePoint now) {
  std::vector<Call> finished_calls;
  for (auto call = calls_.begin(); call != calls_.end();) {
    const bool is_finished = get_deadline(call->second) <= now;
    if (is_finished) finished_calls.push_back(std::move(call->second));
    call = is_finished ? calls_.erase(call) : std::next(call);
  }
  for (Call& call : finished_calls) {
    suspected_nodes_.insert(call.survey.silent_nodes.begin(), call.survey.silent_nodes.end());
    sql::merge_statement_rows(call.survey.report);
    call.on_survey(std::move(call.survey));
  }
  TimePoint deadline = TimePoint::max();
  for (const auto& [call_id, call] : calls_) deadline = std::min(deadline, get_deadline(call));
  return deadline;
}

}  // namespace interlock::node
