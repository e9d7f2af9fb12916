#include "raft/campaign.h"

#include <algorithm>
#include <utility>

namespace interlock::raft {

Campaign::Campaign(NodeState& node, Phase phase, std::uint64_t round,
                   std::vector<Incarnation> pre_voters)
    : node_(node),
      phase_(phase),
      round_(round),
      start_time_(node.now),
      pre_voters_(std::move(pre_voters)),
      votes_(node.membership.node_count) {
  votes_[node.membership.node - 1] = {.incarnation = node.incarnation,
                                      .is_granted = true,
                                      .is_admitted = !node.is_recovering,
                                      .is_initialized = node.log.get_hard_state().is_initialized,
                                      .allows_forced_recovery = node.options.force_recovery};
}

void Campaign::send_requests() const {
  proto::RaftMessage message;
  proto::RaftVoteRequest& request = *message.mutable_vote_request();
  request.set_is_pre_vote(is_pre_vote());
  request.set_last_index(node_.log.get_last_position().index);
  request.set_last_term(node_.log.get_last_position().term);
  request.set_round(round_);
  request.set_is_forced(phase_ == Phase::forced_election);
  request.set_forced_recovery_term(node_.log.get_hard_state().forced_recovery_term);
  for (NodeId member = 1; member <= node_.membership.node_count; ++member) {
    if (member != node_.membership.node) node_.send_message(member, message);
  }
}

void Campaign::receive_response(NodeId source, const proto::RaftMessage& message) {
  const proto::RaftVoteResponse& response = message.vote_response();
  if (message.destination_incarnation() != node_.incarnation || response.round() != round_) return;
  Vote& vote = votes_[source - 1];
  // A member votes once in a term, so it refuses a duplicate of a request that it has granted.
  if (vote.is_granted && !is_pre_vote()) return;
  vote = {.incarnation = message.incarnation(),
          .is_granted = response.is_granted(),
          .is_admitted = !message.is_recovering() &&
                         message.incarnation() == node_.admitted_incarnations[source - 1],
          .is_initialized = response.is_initialized(),
          .allows_forced_recovery = response.allows_forced_recovery()};
}

NodeId Campaign::count_granted_votes(bool Vote::* condition) const {
  return static_cast<NodeId>(std::ranges::count_if(
      votes_, [&](const Vote& vote) { return vote.is_granted && vote.*condition; }));
}

std::optional<Quorum> Campaign::find_quorum() const {
  if (!is_pre_vote() && !node_.log.is_hard_state_durable()) return std::nullopt;
  const NodeId majority_count = node_.get_majority_count();
  const NodeId granted_count = count_granted_votes(&Vote::is_granted);
  if (phase_ == Phase::forced_election) {
    return granted_count >= majority_count ? std::optional(Quorum::forced) : std::nullopt;
  }
  if (!node_.is_recovering && count_granted_votes(&Vote::is_admitted) >= majority_count) {
    return Quorum::majority;
  }
  if (granted_count == votes_.size() && (is_pre_vote() || get_voters() == pre_voters_) &&
      granted_count - count_granted_votes(&Vote::is_initialized) < majority_count) {
    return Quorum::unanimous;
  }
  return std::nullopt;
}

bool Campaign::can_force_recovery() const {
  const auto is_refusal = [](const Vote& vote) {
    return vote.incarnation != 0 && !vote.is_granted;
  };
  return count_granted_votes(&Vote::allows_forced_recovery) > 0 &&
         count_granted_votes(&Vote::is_granted) >= node_.get_majority_count() &&
         std::ranges::none_of(votes_, is_refusal);
}

std::vector<Incarnation> Campaign::get_voters() const {
  std::vector<Incarnation> voters;
  voters.reserve(votes_.size());
  for (const Vote& vote : votes_) voters.push_back(vote.is_granted ? vote.incarnation : 0);
  return voters;
}

std::vector<NodeId> Campaign::list_missing_logs() const {
  std::vector<NodeId> members;
  for (NodeId member = 1; member <= votes_.size(); ++member) {
    if (!votes_[member - 1].is_initialized) members.push_back(member);
  }
  return members;
}

}  // namespace interlock::raft
