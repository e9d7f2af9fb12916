#pragma once

#include <algorithm>
#include <string_view>

namespace interlock {

// Copies `bytes` to `destination`, and returns the end of the copy. With a const source, GCC 12's
// std::ranges::copy() moves one byte at a time.
inline char* copy_bytes(std::string_view bytes, char* destination) {
  return std::copy(bytes.begin(), bytes.end(), destination);
}

}  // namespace interlock
