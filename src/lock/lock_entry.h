#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "lock/escrow.h"
#include "lock/interval_tree.h"
#include "lock/lock_table.h"

namespace interlock::lock {

inline constexpr std::array lock_modes = {LockMode::shared, LockMode::exclusive,
                                          LockMode::reservation};

constexpr bool is_conflict(LockMode first, LockMode second) {
  return first != second || first == LockMode::exclusive;
}

// One value for each LockMode.
template <typename Value>
class ByMode {
 public:
  Value& operator[](LockMode mode) { return values_[static_cast<std::size_t>(mode)]; }
  const Value& operator[](LockMode mode) const { return values_[static_cast<std::size_t>(mode)]; }

  // Returns the sum of the values of the modes that conflict with `mode`.
  int count_conflicts(LockMode mode) const {
    int count = 0;
    for (const LockMode other : lock_modes) count += is_conflict(mode, other) ? (*this)[other] : 0;
    return count;
  }

  bool operator==(const ByMode&) const = default;

 private:
  std::array<Value, lock_modes.size()> values_{};
};

// What one transaction holds on one entry.
struct Holder {
  ByMode<bool> modes;
  bool is_logged = false;          // Of the shared lock.
  std::unique_ptr<Claims> claims;  // Set with the reservation mode.
};

// Most entries have one holder, which needs no allocation here.
class HolderMap {
 public:
  bool empty() const { return !first_ && others_.empty(); }

  const Holder* find(TransactionId id) const {
    if (first_ && first_id_ == id) return &*first_;
    const auto position = others_.find(id);
    return position == others_.end() ? nullptr : &position->second;
  }
  Holder* find(TransactionId id) { return const_cast<Holder*>(std::as_const(*this).find(id)); }

  // `id` must be absent.
  Holder& insert(TransactionId id) {
    if (first_) return others_[id];
    first_id_ = id;
    return first_.emplace();
  }

  void erase(TransactionId id) {
    if (first_ && first_id_ == id) return first_.reset();
    others_.erase(id);
  }

  void visit_holders(absl::FunctionRef<void(TransactionId, const Holder&)> visit) const {
    if (first_) visit(first_id_, *first_);
    for (const auto& [id, holder] : others_) visit(id, holder);
  }

 private:
  TransactionId first_id_{};
  std::optional<Holder> first_;
  absl::flat_hash_map<TransactionId, Holder> others_;
};

struct Waiter {
  TransactionId transaction{};
  LockMode mode = LockMode::shared;
  bool is_logged = false;
  Priority priority = no_priority;
  // The order of arrival in the whole table. An upgrade has 0, so that it precedes all others of
  // its priority.
  std::uint64_t sequence = 0;
  const proto::Reservation* reservation = nullptr;  // Set with the reservation mode.

  bool precedes(const Waiter& other) const {
    return std::pair(priority, sequence) < std::pair(other.priority, other.sequence);
  }
};

struct KeySpace;

// A key or a range that has holders or waiters.
struct LockEntry {
  using Interval = IntervalTree<LockEntry*>::Interval;

  // An empty `end_key` makes the entry of a single key.
  LockEntry(KeySpace& space, std::string_view key, std::string_view end_key,
            std::size_t bounds_hash)
      : key_space(space), hash(bounds_hash), key_size(key.size()), is_range(!end_key.empty()) {
    bounds.reserve(key.size() + end_key.size() + 1);
    bounds.append(key).append(is_range ? end_key : std::string_view("\0", 1));
  }

  std::string_view get_key() const { return std::string_view(bounds).substr(0, key_size); }
  std::string_view get_end_key() const {
    return is_range ? std::string_view(bounds).substr(key_size) : std::string_view();
  }
  // The interval of a single key ends at its successor, the key followed by a zero byte.
  Interval get_interval() const { return {get_key(), is_range ? get_end_key() : bounds}; }

  KeySpace& key_space;
  std::size_t hash;    // Of the key and the end key.
  std::string bounds;  // The key, followed by the end key or a zero byte.
  std::size_t key_size;
  bool is_range;
  bool is_marked = false;  // Scratch space for visiting each entry once.

  HolderMap holders;
  ByMode<int> holder_counts;
  std::list<Waiter> waiters;  // Ordered by Waiter::precedes().
  ByMode<int> waiter_counts;
  int upgrade_count = 0;           // Of the waiters.
  std::unique_ptr<Escrow> escrow;  // Set while reservations are outstanding.
};

}  // namespace interlock::lock
