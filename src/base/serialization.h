#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "base/error.h"

// The only callers of Protocol Buffers' serializers and parsers; tests/test_layering.py checks
// that. The library writes nothing for a message above 2 GiB, and an empty encoding is a valid
// message.
namespace interlock {

inline constexpr std::size_t max_message_bytes = std::numeric_limits<int>::max();

// As append_message(), if the caller has just obtained `byte_count` from message.ByteSizeLong().
template <typename Message>
void append_measured_message(const Message& message, std::size_t byte_count, std::string& output) {
  if (byte_count > max_message_bytes) {
    throw_error(error_code::program_limit_exceeded,
                "a message of type {} has {} bytes, and the limit is {}", message.GetTypeName(),
                byte_count, max_message_bytes);
  }
  const std::size_t offset = output.size();
  output.resize(offset + byte_count);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(output.data() + offset));
}

// Appends the encoding of `message` to `output`. Throws Error, and leaves `output` unchanged, if
// the encoding exceeds max_message_bytes.
template <typename Message>
void append_message(const Message& message, std::string& output) {
  append_measured_message(message, message.ByteSizeLong(), output);
}

// As append_message(), into a new string.
template <typename Message>
std::string serialize_message(const Message& message) {
  std::string output;
  append_message(message, output);
  return output;
}

// Replaces the contents of `message`. Returns false if `bytes` is malformed or too large.
template <typename Message>
[[nodiscard]] bool parse_message(std::string_view bytes, Message& message) {
  return bytes.size() <= max_message_bytes &&
         message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace interlock
