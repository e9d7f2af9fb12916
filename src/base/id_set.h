#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <initializer_list>

#include "base/ids.h"

namespace interlock {

// A set of ids from 1 to 63, which iterates in ascending order. In its mask, bit N stands for id N.
template <typename Id>
class IdSet {
 public:
  struct Iterator {
    using value_type = Id;                   // NOLINT(readability-identifier-naming)
    using difference_type = std::ptrdiff_t;  // NOLINT(readability-identifier-naming)

    constexpr Id operator*() const { return std::countr_zero(mask); }
    constexpr Iterator& operator++() {
      mask &= mask - 1;
      return *this;
    }
    constexpr Iterator operator++(int) {
      const Iterator previous = *this;
      ++*this;
      return previous;
    }
    bool operator==(const Iterator&) const = default;

    std::uint64_t mask = 0;
  };

  constexpr IdSet() = default;
  constexpr IdSet(std::initializer_list<Id> ids) {
    for (const Id id : ids) insert(id);
  }
  static constexpr IdSet from_mask(std::uint64_t mask) {
    IdSet set;
    set.mask_ = mask & ~std::uint64_t{1};
    return set;
  }
  // Returns the ids from 1 to `count`.
  static constexpr IdSet from_count(Id count) { return from_mask((get_bit(count) - 1) << 1); }

  // `id` may be any number.
  constexpr bool contains(Id id) const { return id < 64 && (mask_ & get_bit(id)) != 0; }
  constexpr void insert(Id id) { mask_ |= get_bit(id); }
  constexpr void erase(Id id) { mask_ &= ~get_bit(id); }
  constexpr bool empty() const { return mask_ == 0; }
  constexpr std::size_t size() const { return std::popcount(mask_); }
  // Both return 0 for an empty set.
  constexpr Id get_min() const { return empty() ? Id() : *begin(); }
  constexpr Id get_max() const { return std::bit_width(mask_ >> 1); }
  constexpr std::uint64_t get_mask() const { return mask_; }

  constexpr Iterator begin() const { return {mask_}; }
  constexpr Iterator end() const { return {}; }

  constexpr IdSet operator|(IdSet other) const { return from_mask(mask_ | other.mask_); }
  constexpr IdSet operator&(IdSet other) const { return from_mask(mask_ & other.mask_); }
  constexpr IdSet operator-(IdSet other) const { return from_mask(mask_ & ~other.mask_); }
  bool operator==(const IdSet&) const = default;

 private:
  static constexpr std::uint64_t get_bit(Id id) { return std::uint64_t{1} << id; }

  std::uint64_t mask_ = 0;
};

using SiteSet = IdSet<SiteId>;
using NodeSet = IdSet<NodeId>;

}  // namespace interlock
