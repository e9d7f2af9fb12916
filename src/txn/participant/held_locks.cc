#include "txn/participant/held_locks.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/ascii.h"
#include "kv/write_batch.h"

namespace interlock::txn {
namespace {

// Past this count, locks cover key prefixes, whose lengths fall with each further step of locks.
constexpr std::size_t max_exact_lock_count = 32768;
constexpr std::size_t widening_step_lock_count = 8192;

// Extends `range` to all keys that differ from its bounds only in about `suffix_size` last bytes.
void widen_range(proto::Lock& range, std::size_t suffix_size) {
  std::string& begin = *range.mutable_key();
  std::string& end = *range.mutable_end_key();
  const std::size_t prefix_size =
      std::max(kv::key_space_size, begin.size() - std::min(begin.size(), suffix_size));
  if (begin.size() > prefix_size) begin.resize(prefix_size);
  if (end.size() <= prefix_size) return;
  end.resize(prefix_size);
  end.erase(end.find_last_not_of('\xff') + 1);  // No key starts with that byte.
  ++end.back();
}

}  // namespace

const kv::Access* HeldLocks::find_key(std::string_view key) const {
  for (const KeyLock& lock : first_keys_) {
    if (lock.key == key) return &lock.access;
  }
  if (later_keys_.empty()) return nullptr;
  const auto found = later_keys_.find(to_absl(key));
  return found == later_keys_.end() ? nullptr : &found->second;
}

void HeldLocks::add_lock(std::string_view key, std::string_view end_key, kv::Access access) {
  if (end_key.empty()) {
    if (auto* held = const_cast<kv::Access*>(find_key(key))) {
      *held |= access;
    } else if (first_keys_.size() < max_first_key_count) {
      first_keys_.push_back({InlineKey(key), access});
    } else {
      later_keys_.emplace(key, access);
    }
  } else {
    ++range_count_;
    const auto found = std::ranges::find(ranges_, access, &Ranges::access);
    (found == ranges_.end() ? ranges_.emplace_back(Ranges{access}) : *found)
        .ranges.add_range(key, end_key);
  }
}

void HeldLocks::remove_assignments(std::string_view key, std::string_view end_key) {
  if (auto* held = const_cast<kv::Access*>(find_key(key))) held->assigns = {};
  for (auto& [access, ranges] : ranges_) {
    if (!access.covers(kv::Access::for_update) &&
        (end_key.empty() ? ranges.contains_key(key) : ranges.contains_range(key, end_key))) {
      access.assigns = {};
    }
  }
}

kv::Access HeldLocks::get_access(std::string_view key) const {
  const kv::Access* found = find_key(key);
  kv::Access held = found == nullptr ? kv::Access() : *found;
  for (const auto& [access, ranges] : ranges_) {
    if (!held.covers(access) && ranges.contains_key(key)) held |= access;
  }
  return held;
}

bool HeldLocks::covers_range(std::string_view begin, std::string_view end,
                             kv::Access access) const {
  // Ranges of several modes may each cover a part.
  while (begin < end) {
    const std::string_view previous = begin;
    for (const Ranges& held : ranges_) {
      if (held.access.covers(access)) begin = held.ranges.skip_range(begin);
    }
    if (begin == previous) return false;
  }
  return true;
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
    kv::set_access(span, lock.is_exclusive_if_absent()
                             ? kv::Access::exclusive
                             : (kv::get_access(span) | kv::get_access(lock)).replace_reservation());
  }
  locks.clear();
  for (auto& [key_space, span] : spans) locks.push_back(std::move(span));
}

void coarsen_locks(const HeldLocks& held, std::vector<proto::Lock>& locks) {
  std::erase_if(locks, [&](const proto::Lock& lock) {
    const kv::Access access = kv::get_access(lock).replace_reservation();
    return lock.end_key().empty() ? held.covers_key(lock.key(), access)
                                  : held.covers_range(lock.key(), lock.end_key(), access);
  });
  escalate_locks(locks);
  if (held.size() < max_exact_lock_count) return;
  const std::size_t step = (held.size() - max_exact_lock_count) / widening_step_lock_count;
  for (proto::Lock& lock : locks)
    widen_range(lock, std::size_t{1} << std::min<std::size_t>(step, 16));
}

void visit_write_locks(
    std::string_view writes, std::size_t max_lock_count,
    absl::FunctionRef<void(std::string_view key, std::string_view end_key)> visitor) {
  std::size_t write_count = 0;
  kv::visit_writes(writes, [&](const kv::Write&) { ++write_count; });
  const std::size_t max_group_size = (write_count + max_lock_count - 1) / max_lock_count;
  std::string_view first_key;
  std::string_view last_key;
  std::size_t group_size = 0;
  const auto finish_group = [&] {
    if (group_size > 0) visitor(first_key, group_size == 1 ? "" : std::string(last_key) + '\0');
    group_size = 0;
  };
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase_range || write.kind == kv::WriteKind::update) return;
    if (group_size == max_group_size || write.key <= last_key ||
        write.key.substr(0, kv::key_space_size) != first_key.substr(0, kv::key_space_size)) {
      finish_group();
    }
    if (group_size++ == 0) first_key = write.key;
    last_key = write.key;
  });
  finish_group();
}

}  // namespace interlock::txn
