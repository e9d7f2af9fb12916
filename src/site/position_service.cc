#include "site/position_service.h"

#include "raft/configuration.h"

namespace interlock::site {

// Neither this node nor a follower of its term had voted in a later term when the request was made.
// If the two are a majority of the voters, no later leader existed then, which is all that a
// confirmation shows.
void PositionService::receive_request(const proto::GatewayRequest& request) {
  const raft::Status status = resources_.raft_log.get_status();
  const bool is_quorum =
      status.is_configuration_committed &&
      raft::has_majority({status.leader, request.gateway().node()}, status.voters);
  const bool is_confirmed = request.follower_term() == status.term && is_quorum;
  requests_.push_back(
      {request.gateway(), request.position_request_number(), status.commit_index, !is_confirmed});
}

void PositionService::answer_requests() {
  // Until this term's first record is applied, the log has no index to name.
  if (requests_.empty() || resources_.log.get_applied_index() == 0) return;
  const LogIndex applied_index = resources_.raft_log.get_status().applied_index;
  while (!requests_.empty() && requests_.front().commit_index <= applied_index) {
    const Request request = std::move(requests_.front());
    requests_.pop_front();
    auto send_reply = [this, gateway = request.gateway, reply = make_reply(request.number)] {
      resources_.send_to_gateway(gateway, reply);
    };
    if (request.needs_confirmation) {
      resources_.log.confirm_leadership(std::move(send_reply));
    } else {
      send_reply();
    }
  }
}

proto::GatewayReply PositionService::make_reply(std::uint64_t request_number) const {
  proto::GatewayReply reply;
  proto::ReadPosition& position = *reply.mutable_position();
  position.set_request_number(request_number);
  position.set_log_index(resources_.log.get_applied_index());
  const auto& vote_times = resources_.context.vote_times;
  position.mutable_vote_times()->Add(vote_times.begin(), vote_times.end());
  // A prepare that is not applied has not voted yet, and will do so with a later clock.
  const LogicalTime closed_timestamp = resources_.close_timestamp();
  if (!resources_.log.has_unapplied_commit(closed_timestamp)) {
    position.set_closed_timestamp(closed_timestamp);
  }
  return reply;
}

}  // namespace interlock::site
