#include "txn/speculation/own_writes.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace interlock::txn {

const OwnRow* OwnWrites::find_row(std::string_view key, std::uint64_t read_statement_number) const {
  if (const auto entry = read_statement_number == 0 ? versions_.end() : versions_.find(key);
      entry != versions_.end()) {
    const auto version = std::ranges::lower_bound(entry->second, read_statement_number, {},
                                                  &Version::statement_number);
    if (version != entry->second.end()) return version->row ? &*version->row : nullptr;
  }
  const auto found = rows_.find(key);
  return found == rows_.end() ? nullptr : &found->second;
}

OwnRow& OwnWrites::change_row(std::string_view key, std::uint64_t statement_number) {
  const auto [row, is_new] = rows_.try_emplace(std::string(key));
  Change& change =
      undo_log_.emplace_back(Change{row, is_new ? std::nullopt : std::optional(row->second)});
  if (statement_number == 0) return row->second;
  std::vector<Version>& versions = versions_[row->first];
  change.has_added_version =
      versions.empty() || versions.back().statement_number < statement_number;
  if (change.has_added_version) versions.push_back({statement_number, change.previous_row});
  return row->second;
}

OwnWrites::RowMap OwnWrites::copy_changed_rows(std::size_t mark) const {
  RowMap changed;
  for (std::size_t index = mark; index < undo_log_.size(); ++index) {
    changed.insert(*undo_log_[index].row);
  }
  return changed;
}

void OwnWrites::undo_changes(std::size_t mark) {
  CHECK(mark <= undo_log_.size());
  for (; undo_log_.size() > mark; undo_log_.pop_back()) {
    auto& [row, previous, has_added_version] = undo_log_.back();
    if (has_added_version) versions_.at(row->first).pop_back();
    if (previous) {
      row->second = std::move(*previous);
    } else {
      rows_.erase(row);
    }
  }
}

}  // namespace interlock::txn
