#include "raft/replicator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace interlock::raft {
namespace {

constexpr std::size_t max_inflight_message_count = 256;
// The window also has room for one message in each such part of a round trip.
constexpr Duration min_wan_message_interval = 500us;
constexpr std::size_t max_control_message_bytes = std::size_t{256} << 10;

}  // namespace

void fill_leader_state(const NodeState& node, const LeaderCounters& counters,
                       proto::RaftLeaderState& state) {
  state.set_sequence(counters.sequence);
  node.admitted_incarnations.write_to(state, node.membership.founding_voters);
  if (node.branch.first_term() != 0) *state.mutable_branch() = node.branch;
  state.set_commit_index(node.commit_index);
  state.set_first_retained_index(node.site_retained_index + 1);  // Modulo 2^64.
  state.set_forced_recovery_term(node.log.get_hard_state().forced_recovery_term);
}

Replicator::Replicator(NodeState& node, Applier& applier, LeaderCounters& counters, NodeId follower,
                       Admission admission)
    : node_(node),
      applier_(applier),
      counters_(counters),
      follower_(follower),
      admission_(admission),
      first_sequence_(counters.sequence),
      cursor_(node.log),
      sent_index_(node.log.get_flushed_index()),
      round_index_(sent_index_),
      round_start_time_(node.now),
      response_time_(node.now),
      heartbeat_deadline_(node.now),
      probe_deadline_(node.now + node.options.retransmission_timeout) {}

bool Replicator::is_responsive() const {
  return node_.now - response_time_ < node_.options.quorum_timeout;
}

bool Replicator::is_active() const {
  return get_counted_sequence() != 0 &&
         node_.now - response_time_ <
             3 * node_.options.heartbeat_interval + node_.options.round_trip_time;
}

bool Replicator::is_caught_up() const {
  // The election timeout has two round trips only to the voters.
  const Duration extra_round_trip_time =
      std::max(node_.learner_round_trip_time - node_.options.round_trip_time, 0us);
  return is_active() && caught_up_time_ &&
         node_.now - *caught_up_time_ < node_.options.election_timeout + 2 * extra_round_trip_time;
}

bool Replicator::supports_quorum() const {
  return is_responsive() && (!is_recovering_ || get_confirmed_admission_index() != 0);
}

LogIndex Replicator::get_confirmed_admission_index() const {
  const bool is_confirmed = !admission_.requires_commit || node_.commit_index >= admission_.index;
  return is_recovering_ && is_confirmed ? admission_.index : LogIndex{};
}

LogIndex Replicator::get_retained_index() const {
  if (!is_responsive() && node_.now >= response_time_ + node_.member_retention_timeout)
    return node_.log.get_last_index();
  return snapshot_ ? snapshot_->get_snapshot_index() : received_index_;
}

TimePoint Replicator::get_next_deadline() const {
  const bool is_deferring =
      sent_index_ < node_.log.get_flushed_index() && node_.now < deferral_deadline_;
  return is_deferring ? std::min(heartbeat_deadline_, deferral_deadline_) : heartbeat_deadline_;
}

void Replicator::receive_response(const proto::RaftMessage& message) {
  response_time_ = node_.now;
  if (message.has_snapshot_response()) {
    if (snapshot_) snapshot_->receive_response(message.snapshot_response());
    return;
  }
  const proto::RaftFollowerResponse& response = message.follower_response();
  if (response.sequence() < first_sequence_) return;
  has_responded_ = true;
  has_readers_ = response.has_readers();
  if (!message.is_recovering()) is_recovering_ = false;
  acknowledged_sequence_ = std::max(acknowledged_sequence_, response.sequence());
  if (response.needs_snapshot()) {
    needs_snapshot_ = received_index_ == 0;
    return;
  }

  needs_snapshot_ = false;
  if (response.received_index() > received_index_) {
    received_index_ = response.received_index();
    probe_deadline_ = node_.now + node_.options.retransmission_timeout;
  }
  durable_index_ = std::max<LogIndex>(durable_index_, response.durable_index());
  if (durable_index_ >= round_index_) {
    caught_up_time_ = std::exchange(round_start_time_, node_.now);
    round_index_ = node_.log.get_flushed_index();
  }
  while (!inflight_.empty() && inflight_.front().last_index <= durable_index_) {
    inflight_bytes_ -= inflight_.front().byte_count;
    inflight_.pop_front();
  }
  if (received_index_ >= sent_index_) {
    sent_index_ = received_index_;
    is_probing_ = false;
    snapshot_.reset();
  }
  if (response.has_rejection()) receive_rejection(response.rejection());
}

void Replicator::receive_rejection(const proto::RaftFollowerResponse::Rejection& rejection) {
  // While probing, only the latest probe matters; otherwise any request that is still unconfirmed.
  const bool is_current = is_probing_ ? rejection.previous_index() == sent_index_
                                      : rejection.previous_index() >= received_index_;
  if (!is_current) return;
  const LogIndex hint_index =
      std::clamp<LogIndex>(rejection.hint_index(), received_index_, node_.log.get_flushed_index());
  if (hint_index != rejection.previous_index()) probe_deadline_ = node_.now;
  sent_index_ = hint_index;
  is_probing_ = sent_index_ > received_index_;
  last_bulk_index_ = 0;
  snapshot_.reset();
  while (!inflight_.empty() && inflight_.back().last_index > received_index_) {
    inflight_bytes_ -= inflight_.back().byte_count;
    inflight_.pop_back();
  }
}

void Replicator::start_snapshot() {
  const LogIndex index = applier_.get_applied_index();
  snapshot_.emplace(node_, ++counters_.transfer_count,
                    LogPosition{node_.log.get_term(index), index}, applier_.get_snapshot_log_base(),
                    applier_.create_snapshot());
  sent_index_ = index;
  is_probing_ = true;
  last_bulk_index_ = 0;
  inflight_.clear();
  inflight_bytes_ = 0;
  node_.callbacks.log_event(
      fmt::format("sending a snapshot at index={} to node={}", index, follower_));
}

void Replicator::send_messages(std::uint64_t required_sequence, bool is_needed) {
  const bool is_deferred =
      !is_needed && !has_readers_ && !is_recovering_ && node_.now < deferral_deadline_;
  if (!is_responsive()) {
    if (snapshot_) sent_index_ = received_index_;
    snapshot_.reset();
  } else if (snapshot_ || needs_snapshot_ || sent_index_ < node_.log.get_base_index()) {
    // A follower that has missed a change of the voters accepts no snapshot from before it.
    if (!snapshot_ && has_responded_ &&
        applier_.get_applied_index() >= node_.get_committed_configuration().index) {
      start_snapshot();
    }
    while (snapshot_) {
      std::optional<proto::RaftSnapshotChunk> chunk = snapshot_->poll_chunk();
      if (!chunk) break;
      proto::RaftMessage message;
      *message.mutable_snapshot_chunk() = std::move(*chunk);
      send_message(std::move(message), true);
    }
  } else {
    if (received_index_ == sent_index_) {
      probe_deadline_ = node_.now + node_.options.retransmission_timeout;
    } else if (node_.now >= probe_deadline_) {
      // It follows the entries on their stream, so a rejection means that they are lost, not
      // slow.
      send_message(create_probe(), received_index_ < last_bulk_index_);
      probe_deadline_ = node_.now + node_.options.retransmission_timeout;
    }
    while (!is_deferred && !is_probing_ && send_entries()) {
    }
  }

  const bool is_idle = node_.now >= heartbeat_deadline_;
  if (is_idle || (has_readers_ && sent_commit_index_ < node_.commit_index) ||
      sent_sequence_ < std::max(is_deferred ? 0 : required_sequence, counters_.stall_sequence) ||
      sent_admission_index_ < get_confirmed_admission_index()) {
    proto::RaftMessage message;
    message.mutable_heartbeat();
    send_message(std::move(message), false);
  }
  if (is_idle) {
    heartbeat_deadline_ =
        find_next_multiple(node_.now + node_.clock_offset, node_.options.heartbeat_interval) -
        node_.clock_offset;
  }
}

proto::RaftMessage Replicator::create_probe() const {
  proto::RaftMessage message;
  proto::RaftAppendRequest& request = *message.mutable_append_request();
  request.set_previous_index(sent_index_);
  request.set_previous_term(node_.log.get_term(sent_index_));
  return message;
}

std::string_view Replicator::get_payload(const LogEntry& entry) const {
  const bool is_permanent_learner =
      (node_.target.learners & node_.get_configuration().learners).contains(follower_);
  return is_permanent_learner && !starts_with_configuration(*entry.payload)
             ? node_.callbacks.get_learner_payload(*entry.payload)
             : *entry.payload;
}

// Sends one message, and returns false if there is nothing to send or no room in the window.
bool Replicator::send_entries() {
  const LogIndex last_index = node_.log.get_flushed_index();
  const std::size_t max_message_count =
      max_inflight_message_count + node_.options.round_trip_time / min_wan_message_interval;
  if (sent_index_ >= last_index || inflight_bytes_ >= node_.options.max_inflight_bytes ||
      inflight_.size() >= max_message_count) {
    return false;
  }
  const LogEntry* entry = cursor_.fetch_stored_entry(sent_index_ + 1);
  if (entry == nullptr) return false;
  if (entry->payload->size() > node_.options.max_inflight_bytes) {
    if (acknowledged_sequence_ < counters_.stall_sequence) return false;
    counters_.record_stall();
  }

  proto::RaftMessage message = create_probe();
  proto::RaftAppendRequest& request = *message.mutable_append_request();
  request.set_entry_term(entry->term);
  std::size_t byte_count = 0;
  do {
    const std::string_view payload = get_payload(*entry);
    request.add_payloads(payload.data(), payload.size());
    byte_count += get_entry_size(*entry) - entry->payload->size() + payload.size();
    ++sent_index_;
    entry = sent_index_ < last_index ? cursor_.fetch_stored_entry(sent_index_ + 1) : nullptr;
  } while (entry != nullptr && entry->term == request.entry_term() &&
           byte_count + get_entry_size(*entry) <= node_.options.max_message_bytes);

  inflight_.push_back({sent_index_, byte_count});
  inflight_bytes_ += byte_count;
  const bool is_bulk = byte_count > max_control_message_bytes || received_index_ < last_bulk_index_;
  if (is_bulk) last_bulk_index_ = sent_index_;
  send_message(std::move(message), is_bulk);
  return true;
}

void Replicator::send_message(proto::RaftMessage message, bool is_bulk) {
  proto::RaftLeaderState& state = *message.mutable_leader_state();
  fill_leader_state(node_, counters_, state);
  state.set_admission_index(get_confirmed_admission_index());
  state.set_requires_recovery(is_recovering_ && !admission_.requires_commit);
  if (!is_bulk) {
    sent_sequence_ = state.sequence();
    sent_commit_index_ = node_.commit_index;
    sent_admission_index_ = state.admission_index();
    heartbeat_deadline_ = node_.now + node_.options.heartbeat_interval;
  }
  if (sent_index_ == node_.log.get_flushed_index()) {
    deferral_deadline_ = node_.now + node_.options.deferred_flush_interval;
  }
  node_.send_message(follower_, std::move(message), is_bulk);
}

}  // namespace interlock::raft
