#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

// The fields of write batches and updates. A function that consumes `input` removes the field from
// its front, and throws Error if `input` ends inside it.
namespace interlock::kv {

[[noreturn]] inline void throw_truncated_field() {
  throw Error(error_code::data_corrupted, "write batch ends inside a field");
}

inline void append_varint(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline std::uint64_t consume_varint(std::string_view& input) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const std::uint64_t byte = static_cast<unsigned char>(input.front());
    input.remove_prefix(1);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  throw_truncated_field();
}

inline void append_field(std::string& output, std::string_view field) {
  append_varint(output, field.size());
  output.append(field);
}

inline std::string_view consume_field(std::string_view& input) {
  const std::uint64_t size = consume_varint(input);
  if (size > input.size()) throw_truncated_field();
  const std::string_view field = input.substr(0, size);
  input.remove_prefix(size);
  return field;
}

}  // namespace interlock::kv
