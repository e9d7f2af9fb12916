#include "txn/speculation/own_writes.h"

#include "base/check.h"

namespace interlock::txn {

const OwnRow* OwnWrites::find_row(std::string_view key) const {
  const auto found = rows_.find(key);
  return found == rows_.end() ? nullptr : &found->second;
}

OwnRow& OwnWrites::change_row(std::string_view key) {
  const auto [row, is_new] = rows_.try_emplace(std::string(key));
  undo_log_.emplace_back(key, is_new ? std::nullopt : std::optional(row->second));
  return row->second;
}

OwnWrites::RowMap OwnWrites::copy_changed_rows(std::size_t mark) const {
  RowMap changed;
  for (std::size_t index = mark; index < undo_log_.size(); ++index) {
    changed.insert(*rows_.find(undo_log_[index].first));
  }
  return changed;
}

void OwnWrites::undo_changes(std::size_t mark) {
  CHECK(mark <= undo_log_.size());
  for (; undo_log_.size() > mark; undo_log_.pop_back()) {
    auto& [key, previous] = undo_log_.back();
    if (previous) {
      rows_.at(key) = std::move(*previous);
    } else {
      rows_.erase(key);
    }
  }
}

}  // namespace interlock::txn
