#include "txn/participant/undo_log.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace interlock::txn {
namespace {

constexpr std::size_t max_inline_entry_count = 4096;
constexpr std::size_t max_inline_byte_count = std::size_t{1} << 20;

// The coordinator makes such a part, or an empty one, by itself, so it says nothing about the
// session's savepoints.
bool has_only_predicted_locks(const kv::PartView& part) {
  return std::ranges::all_of(part.operations, [](const kv::OperationView& operation) {
    return operation.program.empty();
  });
}

}  // namespace

std::vector<UndoLog::Mark>::const_iterator UndoLog::find_mark(std::uint64_t savepoint) const {
  return savepoint == 0 ? marks_.end()
                        : std::ranges::lower_bound(marks_, savepoint, {}, &Mark::savepoint);
}

bool UndoLog::is_expensive(const kv::PartView& part, const WriteBuffer& writes) const {
  const auto mark = part.savepoint == 0 ? marks_.begin() : find_mark(part.rollback_savepoint);
  return mark != marks_.end() && (entries_.size() - mark->entry_count > max_inline_entry_count ||
                                  writes.byte_count_ - mark->byte_count > max_inline_byte_count);
}

std::vector<std::string> UndoLog::begin_part(const kv::PartView& part, WriteBuffer& writes) {
  std::vector<std::string> revoked;
  if (const auto mark = find_mark(part.rollback_savepoint); mark != marks_.end()) {
    for (; entries_.size() > mark->entry_count; entries_.pop_back()) {
      undo_entry(entries_.back(), writes);
    }
    while (reserved_keys_.size() > mark->reservation_count) {
      revoked.push_back(std::move(reserved_keys_.back()));
      reserved_keys_.pop_back();
    }
    writes.dropped_ranges_.resize(mark->dropped_range_count);
    writes.byte_count_ = mark->byte_count;
    marks_.erase(mark, marks_.end());
  }
  if (part.savepoint == 0) {
    if (has_only_predicted_locks(part)) return revoked;
    marks_.clear();
    entries_.clear();
    reserved_keys_.clear();
  } else if (marks_.empty() || marks_.back().savepoint < part.savepoint) {
    marks_.push_back({part.savepoint, entries_.size(), reserved_keys_.size(),
                      writes.dropped_ranges_.size(), writes.byte_count_});
  }
  return revoked;
}

void UndoLog::undo_entry(Entry& entry, WriteBuffer& writes) {
  writes.rows_.erase(entry.key);
  writes.erase_update(entry.key);
  auto& [has_row, row, update] = entry.state;
  if (has_row) writes.rows_.emplace(entry.key, std::move(row));
  if (!update.empty()) writes.updates_.emplace(InlineKey(entry.key), std::move(update));
}

void UndoLog::record_merge(const WriteBuffer& writes, const WriteBuffer& later) {
  if (marks_.empty()) return;
  for (const auto& [key, row] : later.rows_) record_write(writes, key);
  for (const auto& [key, update] : later.updates_) record_write(writes, key);
}

void UndoLog::record_write(const WriteBuffer& writes, std::string_view key) {
  if (!marks_.empty()) entries_.push_back({std::string(key), writes.copy_state(key)});
}

void UndoLog::record_reservation(std::string_view key) {
  if (!marks_.empty()) reserved_keys_.emplace_back(key);
}

}  // namespace interlock::txn
