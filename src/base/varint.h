#pragma once

#include <cstdint>
#include <string>

namespace interlock {

// Appends `value` in groups of 7 bits, least significant first, as Protocol Buffers do.
inline void append_varint(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

}  // namespace interlock
