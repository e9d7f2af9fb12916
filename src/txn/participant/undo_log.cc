#include "txn/participant/undo_log.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace interlock::txn {
namespace {

constexpr std::size_t max_inline_entry_count = 4096;
constexpr std::size_t max_inline_byte_count = std::size_t{1} << 20;

// The coordinator makes such a part by itself, so it says nothing about the session's savepoints.
bool has_only_predicted_locks(const proto::Part& part) {
  return !part.operations().empty() &&
         std::ranges::all_of(part.operations(), [](const proto::Operation& operation) {
           return operation.program().empty();
         });
}

}  // namespace

std::vector<UndoLog::Mark>::const_iterator UndoLog::find_mark(std::uint64_t savepoint) const {
  return savepoint == 0 ? marks_.end()
                        : std::ranges::lower_bound(marks_, savepoint, {}, &Mark::savepoint);
}

bool UndoLog::is_expensive(const proto::Part& part, const WriteBuffer& writes) const {
  const auto mark = part.savepoint() == 0 ? marks_.begin() : find_mark(part.rollback_savepoint());
  return mark != marks_.end() && (entries_.size() - mark->entry_count > max_inline_entry_count ||
                                  writes.byte_count_ - mark->byte_count > max_inline_byte_count);
}

std::vector<proto::Reservation> UndoLog::begin_part(const proto::Part& part, WriteBuffer& writes) {
  std::vector<proto::Reservation> revoked;
  if (const auto mark = find_mark(part.rollback_savepoint()); mark != marks_.end()) {
    for (; entries_.size() > mark->entry_count; entries_.pop_back()) {
      undo_entry(entries_.back(), writes);
    }
    while (granted_reservations_.size() > mark->granted_reservation_count) {
      revoked.push_back(std::move(granted_reservations_.back()));
      granted_reservations_.pop_back();
    }
    writes.dropped_ranges_.resize(mark->dropped_range_count);
    writes.byte_count_ = mark->byte_count;
    marks_.erase(mark, marks_.end());
  }
  if (part.savepoint() == 0) {
    if (has_only_predicted_locks(part)) return revoked;
    marks_.clear();
    entries_.clear();
    granted_reservations_.clear();
  } else if (marks_.empty() || marks_.back().savepoint < part.savepoint()) {
    marks_.push_back({part.savepoint(), entries_.size(), granted_reservations_.size(),
                      writes.dropped_ranges_.size(), writes.byte_count_});
  }
  return revoked;
}

void UndoLog::undo_entry(Entry& entry, WriteBuffer& writes) {
  switch (entry.kind) {
    case Entry::Kind::added_row:
      writes.rows_.erase(entry.key);
      for (proto::Reservation& reservation : entry.previous_reservations) {
        writes.reservations_.emplace(entry.key, std::move(reservation));
      }
      break;
    case Entry::Kind::replaced_row:
      writes.rows_.at(entry.key) = std::move(entry.previous_row);
      break;
    case Entry::Kind::added_reservation:
      writes.reservations_.erase(std::prev(writes.reservations_.upper_bound(entry.key)));
      break;
  }
}

void UndoLog::record_merge(const WriteBuffer& writes, const WriteBuffer& later) {
  if (marks_.empty()) return;
  for (const auto& [key, row] : later.rows_) {
    Entry& entry = entries_.emplace_back(Entry{Entry::Kind::added_row, key});
    if (const auto previous = writes.rows_.find(key); previous != writes.rows_.end()) {
      entry.kind = Entry::Kind::replaced_row;
      entry.previous_row = previous->second;
      continue;
    }
    for (auto [next, end] = writes.reservations_.equal_range(key); next != end; ++next) {
      entry.previous_reservations.push_back(next->second);
    }
  }
}

void UndoLog::record_added_reservation(const proto::Reservation& reservation) {
  if (!marks_.empty()) entries_.push_back({Entry::Kind::added_reservation, reservation.key()});
}

void UndoLog::record_granted_reservation(const proto::Reservation& reservation) {
  if (!marks_.empty()) granted_reservations_.push_back(reservation);
}

}  // namespace interlock::txn
