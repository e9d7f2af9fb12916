#include "txn/participant/held_locks.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/ascii.h"

namespace interlock::txn {

void HeldLocks::add_lock(std::string_view key, std::string_view end_key, kv::Access access) {
  if (end_key.empty()) {
    kv::Access& held = keys_[to_absl(key)];
    held = std::max(held, access);
  } else {
    ranges_.emplace_back(kv::KeyRange{std::string(key), std::string(end_key)}, access);
  }
}

bool HeldLocks::covers_key(std::string_view key, kv::Access access) const {
  const auto found = keys_.find(to_absl(key));
  if (found != keys_.end() && found->second >= access) return true;
  return std::ranges::any_of(
      ranges_, [&](const auto& held) { return held.second >= access && held.first.contains(key); });
}

bool HeldLocks::covers_range(std::string_view begin, std::string_view end,
                             kv::Access access) const {
  return begin >= end || std::ranges::any_of(ranges_, [&](const auto& held) {
           return held.second >= access && held.first.begin <= begin && end <= held.first.end;
         });
}

void escalate_locks(std::vector<proto::Lock>& locks) {
  absl::btree_map<std::string, proto::Lock> spans;
  for (const proto::Lock& lock : locks) {
    proto::Lock& span =
        spans.try_emplace(lock.key().substr(0, kv::key_space_size), lock).first->second;
    if (lock.key() < span.key()) span.set_key(lock.key());
    if (lock.end_key().empty()) {
      if (lock.key() >= span.end_key()) span.set_end_key(lock.key() + '\0');
    } else if (lock.end_key() > span.end_key()) {
      span.set_end_key(lock.end_key());
    }
    span.set_is_exclusive(span.is_exclusive() || lock.is_exclusive());
  }
  locks.clear();
  for (auto& [key_space, span] : spans) locks.push_back(std::move(span));
}

}  // namespace interlock::txn
