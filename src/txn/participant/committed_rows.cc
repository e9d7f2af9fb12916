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
    UnappliedRow& entry =
        unapplied_rows_[keys_by_record_.emplace_back(record_number, write.key).second];
    entry.record_number = record_number;
    entry.row.reset();
    if (write.kind == kv::WriteKind::put) entry.row.emplace(write.value);
  });
}

void CommittedRows::remove_applied_writes(std::uint64_t record_number) {
  while (!keys_by_record_.empty() && keys_by_record_.front().first <= record_number) {
    const auto found = unapplied_rows_.find(keys_by_record_.front().second);
    if (found != unapplied_rows_.end() && found->second.record_number <= record_number) {
      unapplied_rows_.erase(found);
    }
    keys_by_record_.pop_front();
  }
}

bool CommittedRows::has_unapplied_writes(const HeldLocks& locks) const {
  return std::ranges::any_of(keys_by_record_, [&](const auto& entry) {
    return locks.covers_key(entry.second, kv::Access::shared);
  });
}

}  // namespace interlock::txn
