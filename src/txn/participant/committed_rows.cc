#include "txn/participant/committed_rows.h"

#include <algorithm>

#include "base/check.h"
#include "kv/write_batch.h"

namespace interlock::txn {

bool CommittedRows::read_row(std::string_view key, std::string& row) const {
  const auto slot = last_writes_.find(HashedKey{key, absl::HashOf(key)});
  if (slot == last_writes_.end()) return store_.read_row(key, row);
  if (slot->write->row) row = *slot->write->row;
  return slot->write->row.has_value();
}

bool CommittedRows::has_value(std::string_view key, std::string_view value) const {
  for (const CheckedRow& checked : checked_rows_) {
    if (checked.key == key) return checked.value == value;
  }
  std::string row;
  if (!read_row(key, row)) row.clear();
  constexpr std::size_t max_checked_row_count = 16;
  constexpr std::size_t max_checked_row_bytes = 64;
  if (checked_rows_.size() < max_checked_row_count && row.size() <= max_checked_row_bytes)
    checked_rows_.push_back({InlineKey(key), row});
  return row == value;
}

void CommittedRows::add_writes(std::string_view batch, std::uint64_t record_number) {
  kv::visit_stored_writes(batch, [&](const kv::Write& write) {
    CHECK(write.kind != kv::WriteKind::erase_range);
    const bool is_put = write.kind == kv::WriteKind::put;
    add_row(write.key, is_put ? std::optional(write.value) : std::nullopt, kv::ColumnMask::all,
            record_number);
  });
}

void CommittedRows::add_row(std::string_view key, std::optional<std::string_view> row,
                            kv::ColumnMask changed_columns, std::uint64_t record_number) {
  std::erase_if(checked_rows_, [key](const CheckedRow& checked) { return checked.key == key; });
  const HashedKey hashed{key, absl::HashOf(key)};
  UnappliedWrite& write = writes_.emplace_back(
      UnappliedWrite{record_number, hashed.hash, changed_columns, InlineKey(key)});
  if (row) write.row.emplace(*row);
  last_writes_.lazy_emplace(hashed, [&](const auto& construct) { construct(Slot{&write}); })
      ->write = &write;
}

void CommittedRows::remove_applied_writes(std::uint64_t record_number) {
  checked_rows_.clear();  // The records may have writes that were not added here.
  while (!writes_.empty() && writes_.front().record_number <= record_number) {
    last_writes_.erase(Slot{&writes_.front()});  // Unless the key has a later write.
    writes_.pop_front();
  }
}

bool CommittedRows::has_unapplied_writes(const HeldLocks& locks) const {
  return std::ranges::any_of(writes_, [&](const UnappliedWrite& write) {
    return locks.get_access(write.key).reads.intersects(write.changed_columns);
  });
}

}  // namespace interlock::txn
