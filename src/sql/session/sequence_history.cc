#include "sql/session/sequence_history.h"

#include <algorithm>

namespace interlock::sql {

std::optional<std::int64_t> SequenceHistory::find_value(std::uint64_t sequence_id) const {
  const auto entry = values_.find(sequence_id);
  return entry != values_.end() ? std::optional(entry->second) : std::nullopt;
}

void SequenceHistory::record_value(std::uint64_t sequence_id, std::int64_t value, bool is_last) {
  const auto match =
      std::find_if(undo_log_.rbegin(), undo_log_.rend(), [&](const UndoEntry& entry) {
        return entry.step_number != step_number_ || entry.sequence_id == sequence_id;
      });
  if (match == undo_log_.rend() || match->step_number != step_number_)
    undo_log_.push_back({step_number_, sequence_id, find_value(sequence_id), last_sequence_id_});
  values_[sequence_id] = value;
  if (is_last) last_sequence_id_ = sequence_id;
}

void SequenceHistory::undo_steps_after(std::size_t step_number) {
  for (; !undo_log_.empty() && undo_log_.back().step_number > step_number; undo_log_.pop_back()) {
    const UndoEntry& entry = undo_log_.back();
    if (entry.value) {
      values_[entry.sequence_id] = *entry.value;
    } else {
      values_.erase(entry.sequence_id);
    }
    last_sequence_id_ = entry.last_sequence_id;
  }
}

}  // namespace interlock::sql
