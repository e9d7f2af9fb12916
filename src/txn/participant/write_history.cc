#include "txn/participant/write_history.h"

#include <algorithm>

namespace interlock::txn {

void WriteHistory::record_merge(const WriteBuffer& writes, const WriteBuffer& later,
                                const kv::OperationView& operation) {
  if (operation.statement_number == 0) return;
  for (const auto& [key, row] : later.get_rows()) record_write(writes, key, operation);
  for (const auto& [key, update] : later.get_updates()) record_write(writes, key, operation);
}

void WriteHistory::record_write(const WriteBuffer& writes, std::string_view key,
                                const kv::OperationView& operation) {
  const std::uint64_t statement_number = operation.statement_number;
  if (statement_number == 0) return;
  auto& versions = versions_[std::string(key)];
  if (!versions.empty() && versions.back().statement_number >= statement_number) return;
  const WriteBuffer::KeyState& state =
      versions.emplace_back(Version{statement_number, writes.copy_state(key)}).state;
  max_statement_number_ = std::max(max_statement_number_, statement_number);
  memory_bytes_ +=
      2 * sizeof(Version) + key.size() + state.update.size() + (state.row ? state.row->size() : 0);
}

const WriteBuffer::KeyState* WriteHistory::find_state(std::string_view key,
                                                      std::uint64_t read_statement_number) const {
  if (read_statement_number == 0) return nullptr;
  const auto entry = versions_.find(key);
  if (entry == versions_.end()) return nullptr;
  const auto* version = std::ranges::lower_bound(entry->second, read_statement_number, {},
                                                 &Version::statement_number);
  return version == entry->second.end() ? nullptr : &version->state;
}

}  // namespace interlock::txn
