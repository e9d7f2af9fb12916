#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <boost/iterator/filter_iterator.hpp>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/check.h"
#include "base/ids.h"
#include "base/prefetch.h"

namespace interlock {

// A hash map by transaction id, with linear probing. Unlike with Abseil's, its order depends only
// on the earlier calls, so the simulation stays deterministic; a lookup usually reads one cache
// line; and one element needs no allocation. Any insertion or removal may move the other values.
template <typename Value>
class IdMap {
 public:
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(TransactionId id) const { return find(id) != nullptr; }

  // Returns null if `id` is absent.
  const Value* find(TransactionId id) const {
    const Slot& slot = slots_[find_index(id)];
    return slot.id == id && slot.is_used() ? &slot.value : nullptr;
  }
  Value* find(TransactionId id) { return const_cast<Value*>(std::as_const(*this).find(id)); }

  Value& at(TransactionId id) {
    Value* const value = find(id);
    CHECK(value != nullptr);
    return *value;
  }

  Value& operator[](TransactionId id) {
    if (Value* const value = find(id)) return *value;
    CHECK(id != no_id);
    if (size_ > 0 && 2 * (size_ + 1) > slots_.size()) grow_slots();
    Slot& slot = slots_[find_index(id)];
    slot.id = id;
    ++size_;
    return slot.value;
  }

  // Removes `id` and returns its value, or Value() if it is absent.
  Value extract(TransactionId id) {
    std::size_t gap = find_index(id);
    if (slots_[gap].id != id || !slots_[gap].is_used()) return Value();
    Value value = std::move(slots_[gap].value);
    slots_[gap].id = no_id;
    // Moves back each later element of the cluster whose probe sequence passes the gap.
    for (std::size_t index = wrap_index(gap + 1); slots_[index].is_used();
         index = wrap_index(index + 1)) {
      if (wrap_index(index - get_first_index(slots_[index].id)) < wrap_index(index - gap)) continue;
      slots_[gap] = std::move(slots_[index]);
      slots_[index].id = no_id;
      gap = index;
    }
    slots_[gap].value = Value();
    --size_;
    return value;
  }
  void erase(TransactionId id) { extract(id); }

  void prefetch_slot(TransactionId id) const { prefetch_object(slots_[get_first_index(id)]); }

  // The elements have the members `id` and `value`.
  auto begin() const { return boost::make_filter_iterator<IsUsed>(slots_.begin(), slots_.end()); }
  auto end() const { return boost::make_filter_iterator<IsUsed>(slots_.end(), slots_.end()); }

 private:
  static constexpr TransactionId no_id{UINT64_MAX};

  struct Slot {
    bool is_used() const { return id != no_id; }

    TransactionId id = no_id;
    Value value{};
  };
  struct IsUsed {
    bool operator()(const Slot& slot) const { return slot.is_used(); }
  };

  std::size_t wrap_index(std::size_t index) const { return index & (slots_.size() - 1); }
  std::size_t get_first_index(TransactionId id) const {
    // The highest bits of the product depend on all bits of the id.
    return wrap_index(
        std::rotl(to_integer(id) * 0x9e37'79b9'7f4a'7c15, std::countr_zero(slots_.size())));
  }

  // Returns the slot of `id`, or else an unused one, or the only one.
  std::size_t find_index(TransactionId id) const {
    if (slots_.size() == 1) return 0;
    std::size_t index = get_first_index(id);
    while (slots_[index].id != id && slots_[index].is_used()) index = wrap_index(index + 1);
    return index;
  }

  void grow_slots() {
    Slots previous = std::exchange(slots_, Slots(std::max<std::size_t>(4, 2 * slots_.size())));
    for (Slot& slot : previous) {
      if (slot.is_used()) slots_[find_index(slot.id)] = std::move(slot);
    }
  }

  using Slots = absl::InlinedVector<Slot, 1>;

  Slots slots_ = Slots(1);  // A power of two. Unless there is only one, at most half are used.
  std::size_t size_ = 0;
};

}  // namespace interlock
