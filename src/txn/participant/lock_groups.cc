#include "txn/participant/lock_groups.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "kv/access.h"
#include "kv/key_range.h"

namespace interlock::txn {
namespace {

// Bounds the time for which their release occupies the replica thread.
constexpr std::size_t max_ungrouped_lock_count = 100'000;

std::string_view get_key_prefix(const proto::Lock& lock) {
  return std::string_view(lock.key()).substr(0, kv::key_space_size);
}

}  // namespace

LockGroups::LockGroups(std::vector<proto::Lock>& locks, std::size_t held_lock_count,
                       const kv::RowReader* store) {
  for (proto::Lock& lock : std::exchange(locks, {}))
    (lock.end_key().empty() ? locks_ : locks).push_back(std::move(lock));
  absl::btree_map<std::string_view, kv::Access> accesses;
  for (const proto::Lock& lock : locks_) accesses[get_key_prefix(lock)] |= kv::get_access(lock);
  for (proto::Lock& lock : locks_) kv::set_access(lock, accesses[get_key_prefix(lock)]);
  std::ranges::sort(locks_, {}, &proto::Lock::key);
  locks_.erase(std::ranges::unique(locks_, {}, &proto::Lock::key).begin(), locks_.end());
  next_group_size_ = locks_.size();
  is_adjacent_.resize(locks_.size());
  for (std::size_t index = 1; store != nullptr && index < locks_.size(); ++index) {
    if (held_lock_count + index < max_ungrouped_lock_count) continue;
    is_adjacent_[index] = true;
    store->scan_rows({locks_[index - 1].key() + '\0', locks_[index].key()},
                     kv::ScanOrder::ascending, [&](std::string_view, std::string_view) {
                       is_adjacent_[index] = false;
                       return false;
                     });
  }
}

proto::Lock LockGroups::start_next_group(std::size_t held_lock_count) {
  if (held_lock_count < max_ungrouped_lock_count) next_group_size_ = 1;
  begin_index_ = end_index_;
  proto::Lock lock = locks_[begin_index_];
  do {
    ++end_index_;
  } while (end_index_ < std::min(begin_index_ + next_group_size_, locks_.size()) &&
           get_key_prefix(locks_[end_index_]) == get_key_prefix(lock) &&
           (is_adjacent_[end_index_] || held_lock_count >= max_exact_lock_count));
  const std::size_t group_size = end_index_ - begin_index_;
  next_group_size_ = 2 * group_size;
  if (group_size > 1) lock.set_end_key(locks_[end_index_ - 1].key() + '\0');
  return lock;
}

bool LockGroups::split_group() {
  const std::size_t group_size = end_index_ - begin_index_;
  next_group_size_ = (group_size + 1) / 2;
  if (group_size > 1) end_index_ = begin_index_;
  return group_size > 1;
}

bool LockGroups::covers_other_rows() const {
  for (std::size_t index = begin_index_ + 1; index < end_index_; ++index) {
    if (!is_adjacent_[index]) return true;
  }
  return false;
}

}  // namespace interlock::txn
