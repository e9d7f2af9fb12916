#include "raft/follower.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

namespace interlock::raft {

bool Follower::is_installing_snapshot() const {
  return snapshot_ && snapshot_->get_phase() >= SnapshotReceiver::Phase::written;
}

void Follower::reset_session() {
  session_ = {};
  if (snapshot_ && snapshot_->get_phase() < SnapshotReceiver::Phase::installing) snapshot_.reset();
}

// The voters of an earlier configuration may have elected a leader from old disks. Its terms can
// equal those of the site's real leaders, so a comparison of terms would not reveal its entries.
bool Follower::has_missed_voter_change() const {
  return node_.is_recovering && node_.get_configuration().generation < session_.initial_generation;
}

bool Follower::has_divergent_history() const {
  return session_.forced_recovery_term != node_.log.get_hard_state().forced_recovery_term ||
         has_missed_voter_change() || session_.is_beyond_branch;
}

bool Follower::receive_leader_state(NodeId leader, const proto::RaftMessage& message,
                                    const IncarnationTable& incarnations) {
  const proto::RaftLeaderState& state = message.leader_state();
  // The voters of an earlier configuration can repeat a term. What this node has matched with one
  // of its two leaders proves nothing about the log of the other.
  if (session_.leader != 0 && session_.leader != leader) {
    reset_session();
    snapshot_leader_term_ = 0;
  }
  if (session_.leader == 0) {
    session_.initial_generation = message.generation().committed();
    session_.initial_configuration_index = message.generation().committed_index();
    session_.initial_commit_index = state.commit_index();
    const LogPosition end = node_.log.get_last_position();
    const proto::RaftBranch& branch = state.branch();
    session_.is_beyond_branch =
        !node_.is_voter() && end.index != 0 && end.term < branch.first_term() &&
        (end.term < branch.previous_first_term() || end.index > branch.index());
  }
  session_.leader = leader;
  if (state.sequence() < session_.sequence) return true;
  session_.sequence = state.sequence();
  node_.site_retained_index = state.first_retained_index() - 1;  // Modulo 2^64.
  session_.forced_recovery_term = state.forced_recovery_term();
  node_.admitted_incarnations = incarnations;
  const bool is_named = incarnations.get_incarnation(node_.membership.node) == node_.incarnation;
  session_.admission_index = is_named ? state.admission_index() : 0;
  if (is_named && state.requires_recovery() && session_.matched_index < session_.admission_index) {
    node_.is_recovering = true;
  }
  if (node_.is_recovering || (is_named && !has_divergent_history())) return true;
  session_.admission_index = 0;
  return false;
}

void Follower::receive_request(proto::RaftMessage& message) {
  if (message.has_snapshot_chunk()) {
    receive_snapshot_chunk(*message.mutable_snapshot_chunk());
  } else if (message.has_append_request() && !is_installing_snapshot() &&
             !has_divergent_history()) {
    receive_entries(*message.mutable_append_request());
  } else {
    session_.is_response_due = true;
  }
  node_.commit_index =
      std::max(node_.commit_index,
               std::min<LogIndex>(message.leader_state().commit_index(), session_.matched_index));
  // Entries are acknowledged when they are durable, but a slow disk must not look like a failure.
  if (node_.now - session_.response_time >= node_.options.heartbeat_interval) {
    session_.is_response_due = true;
  }
}

void Follower::receive_entries(proto::RaftAppendRequest& request) {
  Log& log = node_.log;
  LogIndex index = request.previous_index();
  // After a restart, the entries of a backfill may be those from before the snapshot.
  if (log.is_backfilling() && index >= std::max(log.get_base_index(), session_.matched_index) &&
      index <= log.get_last_index() && log.get_term(index) != request.previous_term()) {
    log.restart_backfill({request.previous_term(), index});
  }
  if (!log.contains({request.previous_term(), index})) {
    if (session_.rejection) return;  // The first of a series of rejections is the informative one.
    session_.rejection.emplace();
    session_.rejection->set_previous_index(index);
    session_.rejection->set_hint_index(find_hint_index(index));
    session_.is_response_due = true;
    return;
  }
  for (std::string& payload : *request.mutable_payloads()) {
    ++index;
    if (index <= log.get_last_index()) {
      if (log.get_term(index) == request.entry_term()) continue;
      // A deposed leader can reach a node whose old disk has an outdated term.
      if (index <= node_.commit_index && !log.is_backfilling()) return;
      log.truncate_suffix(index);
    }
    // Only the checkpoint's own entry ends a backfill. It shows that the earlier ones are right.
    if (const LogPosition end = log.get_last_position();
        index == end.index && request.entry_term() != end.term) {
      return;
    }
    log.append({request.entry_term(), std::make_shared<const std::string>(std::move(payload))});
  }
  session_.matched_index = std::max(session_.matched_index, index);
  if (request.payloads().empty()) session_.is_response_due = true;
}

LogIndex Follower::find_hint_index(LogIndex previous_index) const {
  const Log& log = node_.log;
  if (previous_index > log.get_last_index()) return log.get_last_index();
  if (previous_index <= node_.commit_index)
    return std::min(node_.commit_index, log.get_last_index());
  // Skip the whole conflicting term.
  return std::max(log.get_term_start(previous_index).index, node_.commit_index + 1) - 1;
}

void Follower::receive_snapshot_chunk(proto::RaftSnapshotChunk& chunk) {
  if (is_installing_snapshot()) return;
  // A delayed snapshot from before the change may lack entries that this node has acknowledged.
  if (has_missed_voter_change() && chunk.snapshot_index() < session_.initial_configuration_index) {
    return;
  }
  // A new transfer means that this leader lacks the entries that the backfill needs. It usually has
  // later ones, so the backfill continues with those, or else after the installed snapshot.
  if (chunk.transfer_id() > std::max(session_.transfer_id, session_.rejected_transfer_id) &&
      node_.log.is_backfilling()) {
    const LogPosition base{chunk.log_base_term(), chunk.log_base_index()};
    if (has_divergent_history() || base.index == 0 ||
        base.index >= node_.log.get_last_position().index) {
      node_.log.cancel_backfill();
    } else if (base.index > node_.log.get_last_index()) {
      node_.log.restart_backfill(base);
    }
    session_.rejected_transfer_id = chunk.transfer_id();
  }
  if (!has_divergent_history()) {
    if (node_.log.contains({chunk.snapshot_term(), chunk.snapshot_index()})) {
      session_.matched_index = std::max<LogIndex>(session_.matched_index, chunk.snapshot_index());
      session_.is_response_due = true;
      return;
    }
    if (chunk.snapshot_index() <= node_.commit_index ||
        chunk.transfer_id() <= session_.rejected_transfer_id) {
      return reject_snapshot(chunk.snapshot_index(),
                             std::min(node_.commit_index, node_.log.get_last_index()));
    }
  }
  if (chunk.transfer_id() > session_.transfer_id) {
    session_.transfer_id = chunk.transfer_id();
    snapshot_.emplace(row_store_, chunk);
    snapshot_leader_term_ = node_.get_term();
    snapshot_forced_recovery_term_ = session_.forced_recovery_term;
  }
  if (snapshot_) snapshot_->receive_chunk(chunk);
}

// Makes the leader end its transfer, and send the entries after `hint_index`.
void Follower::reject_snapshot(LogIndex snapshot_index, LogIndex hint_index) {
  session_.rejection.emplace();
  session_.rejection->set_previous_index(snapshot_index);
  session_.rejection->set_hint_index(hint_index);
  session_.is_response_due = true;
}

void Follower::advance_snapshot() {
  if (!snapshot_) return;
  const SnapshotReceiver::Phase phase = snapshot_->get_phase();
  if (phase == SnapshotReceiver::Phase::installed) {
    finish_install();
  } else if (phase == SnapshotReceiver::Phase::installing) {
    return;
  } else if (!has_divergent_history() &&
             session_.matched_index >= snapshot_->get_position().index) {
    snapshot_.reset();  // Delayed entries have made it unnecessary.
  } else if (phase == SnapshotReceiver::Phase::written && !applier_.is_saving_checkpoint()) {
    snapshot_->start_install();
  }
}

void Follower::finish_install() {
  const LogPosition position = snapshot_->get_position();
  // The snapshot proves a match only with the log of the leader that sent it.
  const bool has_same_leader = snapshot_leader_term_ == node_.get_term();
  // The leader never resends the entries that this node has reported.
  const LogPosition base = snapshot_->get_log_base().index >= session_.matched_index
                               ? snapshot_->get_log_base()
                               : position;
  snapshot_.reset();
  const kv::Checkpoint checkpoint = row_store_.get_checkpoint();
  node_.log.start_backfill(
      base, position,
      decode_configuration(checkpoint.state, node_.membership.founding_voters).configuration);
  node_.set_forced_recovery_term(snapshot_forced_recovery_term_);
  node_.commit_index = position.index;
  applier_.restore_checkpoint();
  if (has_same_leader) session_.matched_index = base.index;
  if (has_same_leader) session_.is_beyond_branch = false;
  if (has_same_leader && base != position) reject_snapshot(position.index, base.index);
  session_.is_response_due = true;
  node_.callbacks.log_event(fmt::format("installed a snapshot at index={}", position.index));
}

void Follower::send_responses() {
  if (session_.leader == 0) return;
  if (snapshot_ && !is_installing_snapshot()) {
    proto::RaftMessage message;
    if (snapshot_->poll_response(*message.mutable_snapshot_response())) {
      node_.send_message(session_.leader, std::move(message));
    }
  }

  const LogIndex durable_index = std::min(session_.matched_index, node_.log.get_durable_index());
  const bool is_admitted = node_.is_recovering && session_.admission_index != 0 &&
                           durable_index >= session_.admission_index;
  if (is_admitted) {
    node_.mark_initialized();
    node_.log.flush();
  }
  // Once a node reports that it has caught up, another may lose its disk. So a crash must no longer
  // leave this one marked as empty.
  const bool was_caught_up = node_.is_caught_up();
  if (is_admitted && node_.log.is_hard_state_durable()) {
    node_.finish_recovery();
    session_.is_response_due = true;
  }
  if (durable_index != 0 && durable_index >= session_.initial_commit_index)
    node_.is_catching_up = false;
  if (!was_caught_up && node_.is_caught_up()) {
    node_.callbacks.log_event(
        fmt::format("caught up with leader={} at index={}", session_.leader, durable_index));
  }
  if (!session_.is_response_due && durable_index == session_.reported_durable_index) return;

  proto::RaftMessage message;
  proto::RaftFollowerResponse& response = *message.mutable_follower_response();
  response.set_sequence(session_.sequence);
  response.set_durable_index(durable_index);
  response.set_received_index(session_.matched_index);
  response.set_has_readers(node_.has_readers);
  response.set_needs_snapshot(has_divergent_history());
  if (session_.rejection) *response.mutable_rejection() = *session_.rejection;
  node_.send_message(session_.leader, std::move(message));
  session_.rejection.reset();
  session_.is_response_due = false;
  session_.reported_durable_index = durable_index;
  session_.response_time = node_.now;
}

}  // namespace interlock::raft
