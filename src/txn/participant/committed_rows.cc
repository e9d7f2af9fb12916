#include "txn/participant/committed_rows.h"

#include <algorithm>

#include "base/ascii.h"
#include "base/check.h"
#include "kv/write_batch.h"

namespace interlock::txn {

bool CommittedRows::read_row(std::string_view key, std::string& row) const {
  const auto found = unapplied_rows_.find(to_absl(key));
  if (found == unapplied_rows_.end()) return store_.read_row(key, row);
  if (found->second.row) row = *found->second.row;
  return found->second.row.has_value();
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
  writes_.push_back({record_number, std::string(key), changed_columns});
  UnappliedRow& entry = unapplied_rows_[writes_.back().key];
  entry.record_number = record_number;
  entry.row = row;
}

void CommittedRows::remove_applied_writes(std::uint64_t record_number) {
  while (!writes_.empty() && writes_.front().record_number <= record_number) {
    const auto found = unapplied_rows_.find(writes_.front().key);
    if (found != unapplied_rows_.end() && found->second.record_number <= record_number) {
      unapplied_rows_.erase(found);
    }
    writes_.pop_front();
  }
}

bool CommittedRows::has_unapplied_writes(const HeldLocks& locks) const {
  return std::ranges::any_of(writes_, [&](const UnappliedWrite& write) {
    return locks.get_access(write.key).reads.intersects(write.changed_columns);
  });
}

}  // namespace interlock::txn
