#pragma once

#include <concepts>
#include <utility>

namespace interlock {

// An integer that does not mix with those of another `Tag`: passing, assigning, comparing or adding
// one where the other is expected fails to compile. It converts to and from plain integers, which
// messages, counts and indexes use.
template <typename Tag, std::unsigned_integral Integer>
class TaggedInteger {
 public:
  constexpr TaggedInteger() = default;
  template <std::integral Other>
  constexpr TaggedInteger(Other value) : value_(static_cast<Integer>(value)) {}
  constexpr operator Integer() const { return value_; }

  // For templates and `?:`, which apply no conversion.
  constexpr Integer get_value() const { return value_; }

  constexpr TaggedInteger& operator++() { return *this += 1; }
  constexpr TaggedInteger& operator--() { return *this -= 1; }
  constexpr TaggedInteger operator++(int) { return std::exchange(*this, *this + 1); }
  constexpr TaggedInteger& operator+=(std::integral auto count) { return *this = *this + count; }
  constexpr TaggedInteger& operator-=(std::integral auto count) { return *this = *this - count; }
  constexpr TaggedInteger operator+(std::integral auto count) const { return value_ + count; }
  constexpr TaggedInteger operator-(std::integral auto count) const { return value_ - count; }

  // For nlohmann::json and Abseil.
  template <typename Json>
  friend void to_json(Json& json, TaggedInteger tagged) {
    json = tagged.value_;
  }
  template <typename Hash>
  // NOLINTNEXTLINE(readability-identifier-naming): the name is Abseil's.
  friend Hash AbslHashValue(Hash hash, TaggedInteger tagged) {
    return Hash::combine(std::move(hash), tagged.value_);
  }

 private:
  Integer value_ = 0;
};

// These are better matches than the built-in operators, which would accept any two tags.
#define INTERLOCK_FORBID_MIXED_TAGS(OPERATOR)                                   \
  template <typename LeftTag, typename Left, typename RightTag, typename Right> \
    requires(!std::same_as<LeftTag, RightTag>)                                  \
  bool operator OPERATOR(TaggedInteger<LeftTag, Left>, TaggedInteger<RightTag, Right>) = delete
INTERLOCK_FORBID_MIXED_TAGS(==);
INTERLOCK_FORBID_MIXED_TAGS(<=>);
INTERLOCK_FORBID_MIXED_TAGS(+);
INTERLOCK_FORBID_MIXED_TAGS(-);
#undef INTERLOCK_FORBID_MIXED_TAGS

}  // namespace interlock
