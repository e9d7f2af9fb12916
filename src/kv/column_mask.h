#pragma once

#include <cstdint>

namespace interlock::kv {

// A set of one row's columns, in one word. The bits are part of the peer format.
//
//   bit 0        the row's existence
//   bits 1-54    columns 0 to 53
//   bits 55-62   all later columns, which share them
//   bit 63       the row lock of FOR UPDATE and FOR SHARE
class ColumnMask {
 public:
  static const ColumnMask existence;
  static const ColumnMask row_lock;
  static const ColumnMask unshared_columns;  // The bits that stand for exactly one column each.
  static const ColumnMask all;

  constexpr ColumnMask() = default;
  constexpr explicit ColumnMask(std::uint64_t bits) : bits_(bits) {}

  static constexpr ColumnMask from_column(std::uint32_t position) {
    const std::uint32_t index =
        position < unshared_count ? position : unshared_count + position % shared_count;
    return ColumnMask(std::uint64_t{2} << index);
  }

  constexpr std::uint64_t get_bits() const { return bits_; }
  constexpr bool empty() const { return bits_ == 0; }
  constexpr bool intersects(ColumnMask other) const { return (bits_ & other.bits_) != 0; }
  constexpr bool contains(ColumnMask other) const { return (other.bits_ & ~bits_) == 0; }

  constexpr ColumnMask operator|(ColumnMask other) const { return ColumnMask(bits_ | other.bits_); }
  constexpr ColumnMask operator&(ColumnMask other) const { return ColumnMask(bits_ & other.bits_); }
  constexpr ColumnMask operator-(ColumnMask other) const {
    return ColumnMask(bits_ & ~other.bits_);
  }
  constexpr ColumnMask& operator|=(ColumnMask other) { return *this = *this | other; }
  constexpr bool operator==(const ColumnMask&) const = default;

 private:
  static constexpr std::uint32_t unshared_count = 54;
  static constexpr std::uint32_t shared_count = 8;

  std::uint64_t bits_ = 0;
};

inline constexpr ColumnMask ColumnMask::existence{1};
inline constexpr ColumnMask ColumnMask::row_lock{std::uint64_t{1} << 63};
inline constexpr ColumnMask ColumnMask::unshared_columns{(std::uint64_t{2} << unshared_count) - 2};
inline constexpr ColumnMask ColumnMask::all{~std::uint64_t{0}};

}  // namespace interlock::kv
