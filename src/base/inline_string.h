#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <string_view>

#include "base/copy_bytes.h"

namespace interlock {

// A byte string that needs no allocation up to `capacity`. std::string needs one from 16 bytes on.
template <std::size_t capacity>
class InlineString {
 public:
  InlineString() = default;
  explicit InlineString(std::string_view bytes) : bytes_(bytes.size()) {
    copy_bytes(bytes, bytes_.data());
  }

  // NOLINTNEXTLINE(google-explicit-constructor)
  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }
  std::size_t size() const { return bytes_.size(); }
  // `bytes` must not point into this string.
  void append(std::string_view bytes) {
    const std::size_t offset = size();
    bytes_.resize(offset + bytes.size());
    copy_bytes(bytes, bytes_.data() + offset);
  }

  friend bool operator==(const InlineString& left, std::string_view right) {
    return std::string_view(left) == right;
  }

 private:
  // Its own insertions copy one byte at a time.
  absl::InlinedVector<char, capacity> bytes_;
};

// Holds the key of a row with a site and an integer, or a uuid.
using InlineKey = InlineString<40>;

// Orders anything that converts to std::string_view.
struct BytesLess {
  using is_transparent = void;
  bool operator()(std::string_view left, std::string_view right) const { return left < right; }
};

}  // namespace interlock
