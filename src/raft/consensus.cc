#include "raft/consensus.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.h"

namespace interlock::raft {
namespace {

// A forced recovery skips the terms that absent members may have used, because transaction ids
// contain the term.
constexpr Term forced_recovery_term_gap = 1024;
constexpr int max_election_backoff_factor = 8;
constexpr int preferred_witness_probe_count = 5;
constexpr Duration blocked_recovery_report_interval = 30s;

}  // namespace

Consensus::Consensus(NodeState& node, Applier& applier, kv::RowStore& row_store, std::uint64_t seed)
    : node_(node),
      applier_(applier),
      random_(seed),
      follower_(node, applier, row_store),
      position_recorder_(node, follower_),
      witness_(node),
      generation_guard_(node),
      election_deadline_(node.now) {
  node_.commit_index = std::max(node_.commit_index, node_.log.get_implied_commit_index());
  start_incarnation();
  position_recorder_.load_record();
  node_.log.set_write_handler([this] { position_recorder_.save_record(); });
  // A late response to an earlier process of this incarnation must match no round.
  campaign_count_ = node_.start_count << 32;
}

Role Consensus::get_role() const {
  if (leader_) return Role::leader;
  if (!campaign_) return Role::follower;
  return campaign_->is_pre_vote() ? Role::pre_candidate : Role::candidate;
}

TimePoint Consensus::get_next_deadline() const {
  if (stop_) return stop_->send_time;
  return leader_ ? leader_->get_next_deadline() : election_deadline_;
}

void Consensus::start_incarnation() {
  node_.incarnation = random_.draw_bits() | 1;
  node_.start_count = 0;
  node_.is_recovering = true;
}

void Consensus::reset_election_deadline(Duration timeout) {
  election_deadline_ =
      node_.now + from_milliseconds(to_milliseconds(timeout) * random_.draw_uniform(1, 1.5));
}

Duration Consensus::get_pre_vote_interval() const { return node_.options.heartbeat_interval; }

void Consensus::become_follower() {
  if (leader_) {
    // Unflushed entries have reached no other node.
    node_.log.truncate_suffix(node_.log.get_flushed_index() + 1);
    leader_.reset();
    leader_id_ = 0;
    reset_election_deadline(node_.options.election_timeout);
  }
  campaign_.reset();
}

void Consensus::enter_term(Term term) {
  become_follower();
  HardState hard_state = node_.log.get_hard_state();
  hard_state.term = term;
  node_.log.set_hard_state(hard_state);
  follower_.reset_session();
  leader_id_ = 0;
  has_voted_ = false;
  has_joined_forced_recovery_ = false;
  pending_vote_.reset();
}

void Consensus::receive_message(NodeId source, proto::RaftMessage& message) {
  if (stop_) return receive_stop_response(source, message);
  generation_guard_.record_message(message);
  // Old disks have elected such a leader. One with an earlier term is merely deposed, below.
  if (message.term() >= node_.get_term() && generation_guard_.is_from_outdated_leader(message)) {
    return reject_leader(source);
  }
  if (message.has_refused_stop_id()) return witness_.receive_refusal(source, message);
  if (witness_.has_record(source) &&
      witness_.offer_resumption(source, message, can_admit_without(source))) {
    return;
  }
  if (!message.is_recovering() && node_.get_configuration().voters.contains(source)) {
    contact_node_ = source;
  }
  if (message.term() > node_.get_term()) enter_term(message.term());
  const bool is_current = message.term() == node_.get_term();
  switch (message.body_case()) {
    case proto::RaftMessage::kVoteRequest:
      receive_vote_request(source, message);
      break;
    case proto::RaftMessage::kVoteResponse:
      if (is_current && campaign_) campaign_->receive_response(source, message);
      break;
    case proto::RaftMessage::kAppendRequest:
    case proto::RaftMessage::kHeartbeat:
    case proto::RaftMessage::kSnapshotChunk:
      if (is_current) {
        receive_leader_message(source, message);
      } else {
        reject_leader(source);
      }
      break;
    case proto::RaftMessage::kFollowerResponse:
    case proto::RaftMessage::kSnapshotResponse:
      if (is_current && leader_) leader_->receive_response(source, message);
      break;
    case proto::RaftMessage::kTimeoutNow:
      if (is_current && !leader_ && !node_.is_recovering && node_.is_voter() &&
          !is_installing_snapshot()) {
        start_campaign(Campaign::Phase::election);
      }
      break;
    case proto::RaftMessage::kStopRecord:
      witness_.receive_record(source, message);
      break;
    case proto::RaftMessage::kResumptionOffer:
      receive_resumption_offer(source, message);
      break;
    case proto::RaftMessage::kRecordedStopId:
    case proto::RaftMessage::kRefusedStopId:
    case proto::RaftMessage::BODY_NOT_SET:
      break;
  }
}

// The term or the generation of the response deposes `leader`.
void Consensus::reject_leader(NodeId leader) const {
  proto::RaftMessage response;
  response.mutable_follower_response();
  node_.send_message(leader, std::move(response));
}

bool Consensus::request_stop() {
  // A leader offers the record without an election, and another voter's message may be a late one.
  if (!stop_ && leader_id_ != 0 && leader_id_ != node_.membership.node) contact_node_ = leader_id_;
  // The leader would not resend the chunks that this incarnation has acknowledged.
  if (!stop_ && !node_.is_recovering && node_.get_configuration().voters.contains(contact_node_) &&
      !follower_.is_receiving_snapshot()) {
    stop_ = {
        .id = random_.draw_bits() | 1,
        .probe_round = ++campaign_count_,
        .send_time = node_.now,
        .preference_deadline = node_.now + node_.options.round_trip_time +
                               preferred_witness_probe_count * node_.options.heartbeat_interval};
  }
  return stop_.has_value();
}

void Consensus::receive_stop_response(NodeId source, const proto::RaftMessage& message) {
  if (message.recorded_stop_id() == stop_->id) stop_->is_recorded = true;
  const bool answers_probe = message.destination_incarnation() == node_.incarnation &&
                             message.vote_response().round() == stop_->probe_round;
  if (!answers_probe || stop_->witness || stop_->is_recorded || message.is_recovering()) return;
  stop_->answering_voters.insert(source);
  // Only one of the two records may continue this incarnation. The position record needs no other
  // node, but a reboot erases it. So a witness is better if no majority could admit the next
  // process.
  const bool is_resumable = position_recorder_.is_resumable();
  if (is_resumable && node_.get_configuration().is_quorum(stop_->answering_voters)) {
    stop_->is_recorded = true;
  } else if ((source == contact_node_ && !is_resumable) ||
             node_.now >= stop_->preference_deadline) {
    position_recorder_.forbid_resumption();
    position_recorder_.save_record();
    stop_->witness = {source, message.incarnation(), message.start_count()};
    stop_->send_time = node_.now;
  }
}

// Every running member answers a pre-vote, which commits it to nothing.
void Consensus::probe_witnesses() const {
  proto::RaftMessage message;
  message.mutable_vote_request()->set_is_pre_vote(true);
  message.mutable_vote_request()->set_round(stop_->probe_round);
  for (const NodeId member : node_.get_configuration().voters) {
    if (member != node_.membership.node) node_.send_message(member, message);
  }
}

void Consensus::send_stop_record() {
  if (node_.now < stop_->send_time) return;
  const bool is_durable = !node_.log.has_pending_writes() &&
                          node_.log.get_durable_index() == node_.log.get_last_index();
  stop_->send_time = node_.now + (is_durable ? node_.options.heartbeat_interval : Duration(1ms));
  if (!is_durable || stop_->is_recorded) return;
  if (!stop_->witness) return probe_witnesses();
  proto::RaftMessage message;
  message.set_destination_incarnation(stop_->witness->incarnation);
  proto::RaftStopRecord& record = *message.mutable_stop_record();
  record.set_stop_id(stop_->id);
  record.set_incarnation(node_.incarnation);
  record.set_start_count(node_.start_count);
  record.set_witness_start_count(stop_->witness->start_count);
  record.set_term(node_.get_term());
  record.set_forced_recovery_term(node_.log.get_hard_state().forced_recovery_term);
  record.set_last_index(node_.log.get_last_position().index);
  record.set_last_term(node_.log.get_last_position().term);
  record.set_campaign_count(campaign_count_);
  record.set_sequence(follower_.get_leader_sequence());
  record.set_matched_index(follower_.get_matched_index());
  node_.admitted_incarnations.write_to(record, node_.membership.founding_voters);
  node_.send_message(stop_->witness->node, std::move(message));
}

bool Consensus::has_live_leader() const {
  const Options& options = node_.options;
  return leader_ ||
         (leader_id_ != 0 && node_.now - leader_contact_time_ <
                                 options.election_timeout - 2 * options.heartbeat_interval);
}

bool Consensus::can_admit_without(NodeId member) const {
  return leader_ ? leader_->has_active_majority_without(member)
                 : leader_id_ != member && has_live_leader();
}

// This process may have accepted entries meanwhile, as the stopped incarnation could have.
void Consensus::receive_resumption_offer(NodeId source, const proto::RaftMessage& message) {
  if (message.destination_incarnation() != node_.incarnation) return;
  const proto::RaftStopRecord& record = message.resumption_offer();
  const HardState& hard_state = node_.log.get_hard_state();
  const LogPosition position{record.last_term(), record.last_index()};
  const bool has_stopped_state = hard_state.is_initialized && hard_state.term >= record.term() &&
                                 hard_state.forced_recovery_term == record.forced_recovery_term() &&
                                 node_.log.contains(position) &&
                                 node_.log.get_durable_index() >= position.index;
  // The list of admitted incarnations must include every admission in the log.
  const std::uint64_t sequence = follower_.get_leader_sequence();
  const bool has_newer_list =
      sequence != 0 && (hard_state.term > record.term() || sequence >= record.sequence());
  const auto incarnations = IncarnationTable::read_from(record, node_.membership.founding_voters);
  if (!node_.is_recovering || !has_stopped_state || !incarnations || is_installing_snapshot() ||
      (!has_newer_list && node_.log.get_last_position() != position)) {
    proto::RaftMessage refusal;
    refusal.set_refused_stop_id(record.stop_id());
    return node_.send_message(source, std::move(refusal));
  }
  if (!node_.log.is_hard_state_durable()) return;  // The witness repeats its offer.
  if (!has_newer_list) node_.admitted_incarnations = *incarnations;
  if (hard_state.term == record.term()) {
    follower_.resume_session(record.sequence(), record.matched_index());
  }
  become_follower();
  pending_vote_.reset();
  has_voted_ = true;
  campaign_count_ = std::max(campaign_count_, record.campaign_count());
  node_.incarnation = record.incarnation();
  node_.start_count = record.start_count();
  node_.finish_recovery();
  node_.callbacks.log_event(
      fmt::format("resumed after a graceful stop, which node={} witnessed at index={}", source,
                  position.index));
}

void Consensus::receive_leader_message(NodeId source, proto::RaftMessage& message) {
  const proto::RaftLeaderState& state = message.leader_state();
  const auto incarnations = IncarnationTable::read_from(state, node_.membership.founding_voters);
  if (leader_ || !incarnations) return;
  become_follower();
  leader_id_ = source;
  has_voted_ = true;
  failed_election_count_ = 0;
  is_recovery_blocked_ = false;
  leader_contact_time_ = node_.now;
  if (!node_.is_recovering) node_.options.force_recovery = false;
  reset_election_deadline(node_.options.election_timeout);
  if (has_joined_forced_recovery_) node_.set_forced_recovery_term(state.forced_recovery_term());
  if (!follower_.receive_leader_state(source, message, *incarnations)) {
    start_incarnation();
    node_.callbacks.log_event(
        fmt::format("leader={} does not count this incarnation; recovering again", source));
  }
  follower_.receive_request(message);
}

bool Consensus::should_grant_vote(NodeId source, const proto::RaftMessage& message) const {
  const proto::RaftVoteRequest& request = message.vote_request();
  const LogPosition candidate_position{request.last_term(), request.last_index()};
  const LogPosition own_position = node_.log.get_last_position();
  // A learner cannot campaign, so its longer log must not block a candidate that has its promotion.
  // That candidate needs a majority of the established voters, who do compare logs.
  const bool lacks_own_promotion =
      node_.get_configuration().learners.contains(node_.membership.node) &&
      message.generation().latest() > node_.get_committed_configuration().generation;
  if (message.term() < node_.get_term()) return false;
  if (candidate_position < own_position && !lacks_own_promotion) return false;
  if (!request.is_pre_vote()) return !has_voted_;

  // Of two nodes with equal logs that campaign together, the lower one proceeds.
  const bool is_competing =
      node_.is_recovering ||
      (campaign_ && node_.now - campaign_->get_start_time() <
                        get_pre_vote_interval() + node_.options.round_trip_time);
  const bool has_priority = candidate_position == own_position && node_.membership.node < source;
  return !has_live_leader() && !(is_competing && has_priority);
}

// A recovering node answers like any other. Its message is marked, so that the candidate counts
// the vote only if every member grants one.
void Consensus::receive_vote_request(NodeId source, const proto::RaftMessage& message) {
  const proto::RaftVoteRequest& request = message.vote_request();
  const HardState& hard_state = node_.log.get_hard_state();
  if (leader_) leader_->notify_if_removed(source);
  const bool is_granted = should_grant_vote(source, message);
  proto::RaftMessage reply;
  reply.set_destination_incarnation(message.incarnation());
  proto::RaftVoteResponse& response = *reply.mutable_vote_response();
  response.set_round(request.round());
  response.set_is_granted(is_granted);
  response.set_is_initialized(node_.has_data_for({request.last_term(), request.last_index()}));
  response.set_allows_forced_recovery(node_.options.force_recovery);
  if (!is_granted || request.is_pre_vote()) {
    node_.send_message(source, std::move(reply));
    return;
  }
  become_follower();
  has_voted_ = true;
  has_joined_forced_recovery_ =
      request.is_forced() && request.forced_recovery_term() == hard_state.forced_recovery_term;
  reset_election_deadline(node_.options.election_timeout);
  pending_vote_ = {source, std::move(reply)};
}

void Consensus::start_campaign(Campaign::Phase phase) {
  IncarnationTable pre_voters;
  if (campaign_ && campaign_->is_pre_vote()) pre_voters = campaign_->get_voters();
  if (phase == Campaign::Phase::pre_vote) {
    reset_election_deadline(get_pre_vote_interval());
  } else {
    const bool is_forced = phase == Campaign::Phase::forced_election;
    enter_term(node_.get_term() + (is_forced ? forced_recovery_term_gap.get_value() : 1));
    has_voted_ = true;
    // The backoff lets an election finish on disks that sync slower than the timeout.
    failed_election_count_ = std::min(failed_election_count_ + 1, max_election_backoff_factor);
    reset_election_deadline(node_.options.election_timeout * failed_election_count_);
  }
  campaign_.emplace(node_, phase, ++campaign_count_, pre_voters);
  campaign_->send_requests();
}

void Consensus::handle_election_timeout() {
  if (node_.now - leader_contact_time_ >= node_.options.quorum_timeout) leader_id_ = 0;
  // Winning would end a backfill, so the members with whole logs campaign first.
  const bool defers_campaign = node_.log.is_backfilling() &&
                               node_.now - leader_contact_time_ < 4 * node_.options.quorum_timeout;
  if (!node_.is_voter() || is_installing_snapshot() || node_.log.has_pending_writes() ||
      defers_campaign) {
    reset_election_deadline(get_pre_vote_interval());  // This node could not finish an election.
  } else if (!campaign_ || !campaign_->is_pre_vote()) {
    start_campaign(Campaign::Phase::pre_vote);
  } else if (node_.now - campaign_->get_start_time() < node_.options.forced_recovery_delay) {
    campaign_->send_requests();
    reset_election_deadline(get_pre_vote_interval());
  } else {
    // Every member that is present has answered by now. A new pre-vote discards outdated answers.
    report_blocked_recovery();
    start_campaign(can_force_recovery() ? Campaign::Phase::forced_election
                                        : Campaign::Phase::pre_vote);
  }
}

// Tells the operator what a forced recovery would lose, before they order one.
void Consensus::report_blocked_recovery() {
  const NodeSet missing_logs = campaign_->list_missing_logs();
  const bool is_log_outdated = generation_guard_.is_log_outdated();
  is_recovery_blocked_ = true;
  if (node_.is_caught_up() || (missing_logs.empty() && !is_log_outdated) ||
      node_.now < next_report_time_) {
    return;
  }
  next_report_time_ = node_.now + blocked_recovery_report_interval;
  if (is_log_outdated) {
    return node_.callbacks.log_event(
        "recovery is blocked: this node's disk is empty or predates a change of the site's nodes. "
        "Start the site's current nodes with their data");
  }
  const LogPosition last = node_.log.get_last_position();
  node_.callbacks.log_event(fmt::format(
      "recovery is blocked: nodes {} do not answer, or have empty or old disks. Start them with "
      "their data to lose nothing. With --force-recovery, the writes that only they held are lost, "
      "even if "
      "they were acknowledged. This node's log ends at index={} of term={}",
      format_nodes(missing_logs), last.index, last.term));
}

bool Consensus::can_force_recovery() const {
  return campaign_->can_force_recovery() && !generation_guard_.is_later_generation_running();
}

void Consensus::advance_campaign() {
  const std::optional<Quorum> quorum = campaign_->find_quorum();
  if (!quorum || !generation_guard_.allows_election(*quorum)) return;
  if (campaign_->is_pre_vote()) {
    // If all disks are old, the other sites accept the loss only after a forced recovery.
    const bool is_forced = *quorum == Quorum::unanimous && can_force_recovery();
    start_campaign(is_forced ? Campaign::Phase::forced_election : Campaign::Phase::election);
  } else {
    become_leader(*quorum);
  }
}

void Consensus::become_leader(Quorum quorum) {
  const IncarnationTable incarnations = campaign_->get_voters();
  const std::string voters = format_nodes(incarnations.get_nodes());
  if (quorum != Quorum::majority) {
    node_.admitted_incarnations = incarnations;
    node_.admitted_incarnations.set_restart_term(node_.get_term());
    // A node that is being removed gets no entries, so it could not be made to recover.
    node_.admitted_incarnations.retain_nodes(node_.get_configuration().voters);
  }
  node_.log.cancel_backfill();
  node_.callbacks.log_event(fmt::format("elected leader of term={} by nodes {} at index={}",
                                        node_.get_term(), voters, node_.log.get_last_index()));
  if (quorum == Quorum::forced) {
    node_.set_forced_recovery_term(node_.get_term());
    const LogPosition last = node_.log.get_last_position();
    node_.callbacks.log_event(fmt::format(
        "forced recovery from the best log of nodes {}: any write after index={} of term={} is "
        "lost, even if it was acknowledged; the other nodes discard their data when they return",
        voters, last.index, last.term));
  }
  // Until its first commit, the other disks may be empty, so that only a forced election can
  // follow.
  const bool allows_forced_recovery = node_.options.force_recovery;
  node_.finish_recovery();
  node_.options.force_recovery = allows_forced_recovery;
  node_.is_catching_up = false;
  campaign_.reset();
  leader_id_ = node_.membership.node;
  failed_election_count_ = 0;
  leader_.emplace(node_, applier_, quorum);
}

void Consensus::take_over(Term term, LogIndex kept_index, std::vector<LogEntry> entries) {
  CHECK(!leader_ && !is_installing_snapshot() && term > node_.get_term());
  if (stop_) return;
  enter_term(term);
  Log& log = node_.log;
  log.cancel_backfill();
  if (kept_index < log.get_last_index()) log.truncate_suffix(kept_index + 1);
  for (LogEntry& entry : entries) log.append(std::move(entry));
  const Configuration& previous = node_.get_configuration();
  const NodeSet self{node_.membership.node};
  // The generation exceeds any that the previous voters can reach.
  const Configuration configuration{
      .voters = self,
      .learners = previous.get_members() - self,
      .removed_voters = (previous.removed_voters | previous.get_unanimous_voters()) - self,
      .generation = std::max(previous.generation + 1, term.get_value()),
      .index = log.get_last_index() + 1};
  log.append({term, std::make_shared<const std::string>(encode_configuration(configuration))});
  node_.admitted_incarnations = {};
  node_.admitted_incarnations.set_restart_term(term);
  node_.admitted_incarnations.set_incarnation(node_.membership.node, node_.incarnation);
  node_.finish_recovery();
  start_campaign(Campaign::Phase::election);
}

void Consensus::advance_leader() {
  if (generation_guard_.must_resign()) {
    node_.callbacks.log_event(
        fmt::format("resigned as leader of term={}: this node's log predates a change of the "
                    "site's nodes, and will be replaced",
                    node_.get_term()));
    become_follower();
    return start_incarnation();
  }
  leader_->advance_commit_index();
  if (node_.commit_index >= leader_->get_first_index()) node_.options.force_recovery = false;
  if (leader_->has_quorum() && !leader_->is_disk_stalled()) return leader_->advance_configuration();
  node_.callbacks.log_event(
      fmt::format("resigned as leader of term={}: {}", node_.get_term(),
                  leader_->has_quorum() ? "the log's disk is stalled" : "no majority responds"));
  become_follower();
}

void Consensus::advance() {
  if (stop_) return become_follower();
  follower_.advance_snapshot();
  if (std::exchange(is_resignation_requested_, false) && leader_) {
    become_follower();
    election_deadline_ = node_.now;
    if (min_campaign_term_ > node_.get_term()) {
      enter_term(min_campaign_term_);
      start_campaign(Campaign::Phase::election);
    }
  }
  if (campaign_) advance_campaign();
  if (leader_) {
    advance_leader();
  } else if (node_.now >= election_deadline_) {
    handle_election_timeout();
    if (campaign_) advance_campaign();  // A site of one node needs no response.
  }
}

void Consensus::flush() {
  if (leader_) {
    leader_->send_messages();
    return;
  }
  node_.log.flush();
  if (pending_vote_ && node_.log.is_hard_state_durable()) {
    node_.send_message(pending_vote_->candidate, std::move(pending_vote_->response));
    pending_vote_.reset();
    reset_election_deadline(node_.options.election_timeout);
  }
  if (stop_) return send_stop_record();
  follower_.send_responses();
}

}  // namespace interlock::raft
