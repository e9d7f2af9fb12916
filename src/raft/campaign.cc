#include "raft/campaign.h"

namespace interlock::raft {

Campaign::Campaign(NodeState& node, Phase phase, std::uint64_t round,
                   const IncarnationTable& pre_voters)
    : node_(node),
      configuration_(node.get_configuration()),
      phase_(phase),
      round_(round),
      start_time_(node.now),
      pre_voters_(pre_voters),
      silent_learners_(configuration_.learners) {
  votes_[node.membership.node] = {.incarnation = node.incarnation,
                                  .is_granted = true,
                                  .is_admitted = !node.is_recovering,
                                  .is_recovering = node.is_recovering,
                                  .is_initialized = node.has_data_for(node.log.get_last_position()),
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
  const NodeSet learners = is_pre_vote() ? configuration_.learners : NodeSet{};
  for (const NodeId member : configuration_.get_unanimous_voters() | learners) {
    if (member != node_.membership.node) node_.send_message(member, message);
  }
}

void Campaign::receive_response(NodeId source, const proto::RaftMessage& message) {
  const proto::RaftVoteResponse& response = message.vote_response();
  if (message.destination_incarnation() != node_.incarnation || response.round() != round_) return;
  silent_learners_.erase(source);
  if (!configuration_.get_unanimous_voters().contains(source)) return;
  Vote& vote = votes_[source];
  // A member votes once in a term, so it refuses a duplicate of a request that it has granted.
  if (vote.is_granted && !is_pre_vote()) return;
  vote = {
      .incarnation = message.incarnation(),
      .is_granted = response.is_granted(),
      .is_admitted = !message.is_recovering() &&
                     message.incarnation() == node_.admitted_incarnations.get_incarnation(source),
      .is_recovering = message.is_recovering(),
      .is_initialized = response.is_initialized(),
      .allows_forced_recovery = response.allows_forced_recovery()};
  const NodeSet current_voters =
      select_granted_votes(&Vote::is_granted) - select_granted_votes(&Vote::is_recovering);
  if (!current_quorum_time_ && node_.is_recovering && configuration_.is_quorum(current_voters))
    current_quorum_time_ = node_.now;
}

NodeSet Campaign::select_granted_votes(bool Vote::* condition) const {
  NodeSet voters;
  for (const auto& [voter, vote] : votes_) {
    if (vote.is_granted && vote.*condition) voters.insert(voter);
  }
  return voters;
}

bool Campaign::is_unanimous() const {
  const NodeSet voters = select_granted_votes(&Vote::is_granted);
  const NodeSet empty_disks = voters - select_granted_votes(&Vote::is_initialized);
  if (voters != configuration_.get_unanimous_voters() ||
      has_majority(empty_disks, configuration_.voters) ||
      has_majority(empty_disks, configuration_.previous_voters)) {
    return false;
  }
  if (!is_pre_vote()) return get_voters() == pre_voters_;
  // Voters that have kept running prove by their own election that no committed entry is lost.
  if (current_quorum_time_ &&
      node_.now - *current_quorum_time_ < node_.options.forced_recovery_delay / 2) {
    return false;
  }
  // If the voters' disks are old, a learner may have been promoted since. Its response would tell
  // the GenerationGuard. But it may also never have started, so the wait is short.
  return silent_learners_.empty() || node_.now - start_time_ >= node_.options.election_timeout;
}

std::optional<Quorum> Campaign::find_quorum() const {
  if (!is_pre_vote() && !node_.log.is_hard_state_durable()) return std::nullopt;
  if (!configuration_.is_quorum(select_granted_votes(&Vote::is_granted))) return std::nullopt;
  if (phase_ == Phase::forced_election) return Quorum::forced;
  if (!node_.is_recovering && configuration_.is_quorum(select_granted_votes(&Vote::is_admitted))) {
    return Quorum::majority;
  }
  return is_unanimous() ? std::optional(Quorum::unanimous) : std::nullopt;
}

bool Campaign::can_force_recovery() const {
  const NodeSet voters = select_granted_votes(&Vote::is_granted);
  return !select_granted_votes(&Vote::allows_forced_recovery).empty() &&
         configuration_.is_quorum(voters) && voters.size() == votes_.size();
}

IncarnationTable Campaign::get_voters() const {
  IncarnationTable voters;
  for (const auto& [voter, vote] : votes_) {
    if (vote.is_granted) voters.set_incarnation(voter, vote.incarnation);
  }
  return voters;
}

NodeSet Campaign::list_missing_logs() const {
  NodeSet voters = configuration_.get_unanimous_voters();
  for (const auto& [voter, vote] : votes_) {
    if (vote.is_initialized) voters.erase(voter);
  }
  return voters;
}

}  // namespace interlock::raft
