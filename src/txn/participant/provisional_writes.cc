#include "txn/participant/provisional_writes.h"

#include <algorithm>

#include "base/check.h"

namespace interlock::txn {

void ProvisionalWrites::add_lock(const lock::LockRequest& lock, LogIndex intent_index) {
  CHECK(lock.end_key.empty());
  Writes& writes = keys_[InlineKey(lock.key)];
  writes.columns |= lock.mode.assigns;
  writes.intent_index = std::max(writes.intent_index, intent_index);
  max_index_ = std::max(max_index_, intent_index);
}

void ProvisionalWrites::remove_final_keys(LogIndex witnessed_index) {
  absl::erase_if(keys_,
                 [=](const auto& entry) { return entry.second.intent_index <= witnessed_index; });
}

LogIndex ProvisionalWrites::find_required_index(const lock::LockRequest& lock) const {
  const kv::ColumnMask read_columns = lock.mode.reads | lock.mode.get_reserved_columns();
  LogIndex required_index = 0;
  for (auto entry = keys_.lower_bound(lock.key); entry != keys_.end(); ++entry) {
    const std::string_view key = entry->first;
    if (key != lock.key && key >= lock.end_key) break;
    if (entry->second.columns.intersects(read_columns))
      required_index = std::max(required_index, entry->second.intent_index);
  }
  return required_index;
}

}  // namespace interlock::txn
