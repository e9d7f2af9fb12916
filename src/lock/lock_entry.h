#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/id_map.h"
#include "base/inline_string.h"
#include "lock/escrow.h"
#include "lock/interval_tree.h"
#include "lock/lock_table.h"

namespace interlock::lock {

// A multiset of modes. A few statements produce all locks on a row, so there are few distinct modes
// however many transactions hold or wait.
class ModeCounts {
 public:
  void add_mode(const LockMode& mode) {
    const auto position = std::ranges::find(counts_, mode, &Count::mode);
    ++(position == counts_.end() ? counts_.emplace_back(Count{mode}) : *position).count;
  }
  void remove_mode(const LockMode& mode) {
    const auto position = std::ranges::find(counts_, mode, &Count::mode);
    if (--position->count == 0) counts_.erase(position);
  }

  int count_conflicts(const LockMode& mode) const {
    int total = 0;
    for (const auto& [other, count] : counts_) total += other.conflicts_with(mode) ? count : 0;
    return total;
  }
  // Returns the union of the modes without one occurrence of `omitted`.
  LockMode get_union(const LockMode& omitted) const {
    LockMode total;
    for (const auto& [mode, count] : counts_) {
      if (count > 1 || mode != omitted) total |= mode;
    }
    return total;
  }

 private:
  struct Count {
    LockMode mode;
    int count = 0;
  };

  std::vector<Count> counts_;
};

// What one transaction holds on one entry.
struct Holder {
  LockMode mode;           // The union of its granted requests.
  bool is_logged = false;  // As in LockRequest.
};

// Most entries have one holder, which needs no allocation here.
class HolderMap {
 public:
  bool empty() const { return first_.mode.empty() && (!others_ || others_->holders.empty()); }

  // Returns an empty mode if `id` holds nothing.
  Holder get_holder(TransactionId id) const {
    if (is_first(id)) return first_;
    if (!others_) return {};
    const Holder* holder = others_->holders.find(id);
    return holder == nullptr ? Holder() : *holder;
  }
  bool contains(TransactionId id) const { return !get_holder(id).mode.empty(); }

  void prefetch_holder(TransactionId id) const {
    if (others_) others_->holders.prefetch_slot(id);
  }

  // An empty mode removes `id`. Returns what it held before.
  Holder exchange_holder(TransactionId id, const Holder& holder) {
    if (is_first(id)) return std::exchange(first_, holder);
    Holder previous;
    if (others_) {
      previous = others_->holders.extract(id);
      if (!previous.mode.empty()) others_->modes.remove_mode(previous.mode);
    }
    if (first_.mode.empty()) {
      first_id_ = id;
      first_ = holder;
    } else if (!holder.mode.empty()) {
      if (!others_) others_ = std::make_unique<Others>();
      others_->holders[id] = holder;
      others_->modes.add_mode(holder.mode);
    }
    return previous;
  }

  // True if another holder than `id` conflicts with `mode`.
  bool has_conflict(TransactionId id, const LockMode& mode) const {
    if (first_id_ != id && first_.mode.conflicts_with(mode)) return true;
    const int conflict_count = others_ ? others_->modes.count_conflicts(mode) : 0;
    if (conflict_count != 1) return conflict_count > 1;
    return is_first(id) || !get_holder(id).mode.conflicts_with(mode);
  }

  // Tests the holders, in no particular order, until `predicate` is true.
  bool has_holder(absl::FunctionRef<bool(TransactionId, const LockMode&)> predicate) const {
    if (!first_.mode.empty() && predicate(first_id_, first_.mode)) return true;
    return others_ &&
           std::any_of(others_->holders.begin(), others_->holders.end(),
                       [&](const auto& holder) { return predicate(holder.id, holder.value.mode); });
  }

  // Returns the columns that other holders than `id` may assign.
  kv::ColumnMask get_assigned_columns(TransactionId id) const {
    const kv::ColumnMask columns = is_first(id) ? kv::ColumnMask() : first_.mode.assigns;
    if (!others_) return columns;
    return columns |
           others_->modes.get_union(is_first(id) ? LockMode() : get_holder(id).mode).assigns;
  }

 private:
  struct Others {
    IdMap<Holder> holders;
    ModeCounts modes;
  };

  bool is_first(TransactionId id) const { return first_id_ == id && !first_.mode.empty(); }

  TransactionId first_id_{};
  Holder first_;
  std::unique_ptr<Others> others_;
};

struct Waiter {
  TransactionId transaction{};
  LockMode mode = LockMode::shared;
  bool is_logged = false;
  bool is_holder = false;  // Of the same entry.
  Priority priority = no_priority;
  std::uint64_t arrival = 0;  // The order of arrival in the whole table.
  // As `arrival`, but 0 for an upgrade, so that it precedes all others of its priority.
  std::uint64_t sequence = 0;
  const kv::Reservation* reservation = nullptr;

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
      : key_space(space),
        hash(bounds_hash),
        bounds(key),
        key_size(key.size()),
        is_range(!end_key.empty()) {
    bounds.append(is_range ? end_key : std::string_view("\0", 1));
  }

  std::string_view get_key() const { return std::string_view(bounds).substr(0, key_size); }
  std::string_view get_end_key() const {
    return is_range ? std::string_view(bounds).substr(key_size) : std::string_view();
  }
  // The interval of a single key ends at its successor, the key followed by a zero byte.
  Interval get_interval() const {
    return {get_key(), is_range ? get_end_key() : std::string_view(bounds)};
  }

  KeySpace& key_space;
  std::size_t hash;  // Of the key and the end key.
  InlineKey bounds;  // The key, followed by the end key or a zero byte.
  std::size_t key_size;
  bool is_range;
  bool is_marked = false;  // Scratch space for visiting each entry once.

  HolderMap holders;
  std::list<Waiter> waiters;  // Ordered by Waiter::precedes().
  ModeCounts waiter_modes;
  int waiting_holder_count = 0;
  std::unique_ptr<Escrow> escrow;  // Set while reservations are outstanding.
};

}  // namespace interlock::lock
