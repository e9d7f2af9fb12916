#include "raft/position_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace interlock::raft {

void PositionRecorder::load_record() {
  std::optional<proto::RaftPositionRecord> record = node_.callbacks.load_position();
  if (!record) return;
  has_stored_record_ = true;
  Log& log = node_.log;
  const HardState hard_state = log.get_hard_state();
  // The node may have voted in each term up to the recorded one.
  durable_term_ = record->durable_term();
  HardState raised_state = hard_state;
  raised_state.term = std::max(hard_state.term, durable_term_);
  log.set_hard_state(raised_state);
  const LogPosition position{record->last_term(), record->last_index()};
  if (!has_stored_entry(position)) {
    node_.lost_position = position;
    node_.callbacks.log_event(
        fmt::format("this node's disk is old: it lacks index={} of term={}, which it had stored",
                    position.index, position.term));
    // Whatever this process accepts, the recorded table of incarnations does not follow.
    record->clear_incarnation();
    return node_.callbacks.save_position(&*record);
  }
  is_enabled_ = hard_state.is_initialized && !record->is_of_other_disk();
  if (is_enabled_ && record->incarnation() != 0 && hard_state.term >= durable_term_ &&
      hard_state.term <= record->table_term() &&
      hard_state.forced_recovery_term == record->forced_recovery_term() && !log.is_backfilling() &&
      !node_.options.force_recovery) {
    resume_incarnation(*record);
  }
  save_record();
}

// The commit index starts at the checkpoint, which stands for the entries that the log has dropped.
// A history that a forced recovery has ended may be longer, but it has earlier terms.
bool PositionRecorder::has_stored_entry(LogPosition position) const {
  const Log& log = node_.log;
  return log.contains(position) ||
         (position.index <= node_.commit_index && position.term <= log.get_last_position().term &&
          (position.index < log.get_base_index() || log.is_backfilling()));
}

void PositionRecorder::resume_incarnation(const proto::RaftPositionRecord& record) {
  const auto incarnations = IncarnationTable::read_from(record, node_.membership.founding_voters);
  if (!incarnations) return;
  node_.admitted_incarnations = *incarnations;
  if (node_.get_term() == record.table_term()) follower_.resume_session(record.sequence(), 0);
  node_.incarnation = record.incarnation();
  node_.start_count = record.start_count() + 1;
  node_.is_recovering = false;
  node_.is_catching_up = true;
  node_.callbacks.log_event(
      fmt::format("resumed with a current disk, which has index={}", record.last_index()));
}

// A snapshot replaces the log at a moment that this thread does not see.
bool PositionRecorder::has_position() const {
  return is_enabled_ && !follower_.is_receiving_snapshot();
}

bool PositionRecorder::is_resumable() const {
  return has_position() && !node_.is_recovering && !is_resumption_forbidden_ &&
         !node_.log.is_backfilling();
}

void PositionRecorder::save_record() {
  const Log& log = node_.log;
  if (log.is_hard_state_durable()) durable_term_ = node_.get_term();
  if (node_.lost_position) return;  // The record stays, in case the current disk returns.
  if (!has_position()) {
    saved_record_.reset();
    if (std::exchange(has_stored_record_, false)) node_.callbacks.save_position(nullptr);
    return;
  }
  const Record record{.durable_term = durable_term_,
                      .forced_recovery_term = log.get_hard_state().forced_recovery_term,
                      .position = {log.get_term(log.get_durable_index()), log.get_durable_index()},
                      .incarnation = is_resumable() ? node_.incarnation : 0,
                      .start_count = node_.start_count,
                      .table_term = node_.get_term()};
  if (saved_record_ == record && saved_incarnations_ == node_.admitted_incarnations) return;
  saved_record_ = record;
  saved_incarnations_ = node_.admitted_incarnations;
  has_stored_record_ = true;

  proto::RaftPositionRecord message;
  message.set_durable_term(record.durable_term);
  message.set_forced_recovery_term(record.forced_recovery_term);
  message.set_last_term(record.position.term);
  message.set_last_index(record.position.index);
  message.set_incarnation(record.incarnation);
  message.set_start_count(record.start_count);
  message.set_table_term(record.table_term);
  message.set_sequence(follower_.get_leader_sequence());
  saved_incarnations_.write_to(message, node_.membership.founding_voters);
  node_.callbacks.save_position(&message);
}

}  // namespace interlock::raft
