#pragma once

#include <endian.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace interlock {

// Appends the low `size` bytes of `value`.
inline void append_big_endian(std::string& output, std::uint64_t value, std::size_t size) {
  const std::uint64_t bytes = htobe64(value);
  output.append(reinterpret_cast<const char*>(&bytes) + sizeof(bytes) - size, size);
}

// `bytes` has at most 8 bytes. They are shifted into `high_bits`.
inline std::uint64_t load_big_endian(std::string_view bytes, std::uint64_t high_bits = 0) {
  for (const unsigned char byte : bytes) high_bits = (high_bits << 8) | byte;
  return high_bits;
}

// `bytes` has 1 to 8 bytes, in two's complement.
inline std::int64_t load_signed_big_endian(std::string_view bytes) {
  return static_cast<std::int64_t>(load_big_endian(bytes, (bytes[0] & 0x80) != 0 ? ~0ULL : 0));
}

}  // namespace interlock
