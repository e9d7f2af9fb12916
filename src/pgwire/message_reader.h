#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/big_endian.h"
#include "base/error.h"

namespace interlock::pgwire {

// A frontend message without its length field.
struct Message {
  char type = 0;
  std::string_view body;
  std::size_t discarded_bytes = 0;  // Of a body for which the node lacked the memory.
};

// Reads the fields of one message body. Returned views point into the body. Every method throws
// Error (08P01) if the body is too short.
class MessageReader {
 public:
  explicit MessageReader(std::string_view body) : remaining_(body) {}

  std::string_view read_bytes(std::size_t size) {
    if (size > remaining_.size()) throw_protocol_violation("insufficient data left in message");
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  char read_byte() { return read_bytes(1)[0]; }
  std::uint16_t read_uint16() { return static_cast<std::uint16_t>(read_unsigned(2)); }
  std::uint32_t read_uint32() { return read_unsigned(4); }
  std::int32_t read_int32() { return static_cast<std::int32_t>(read_unsigned(4)); }

  // Reads a string and its terminating zero byte.
  std::string_view read_string() {
    const std::size_t size = remaining_.find('\0');
    if (size == std::string_view::npos) throw_protocol_violation("invalid string in message");
    return read_bytes(size + 1).substr(0, size);
  }

  bool is_at_end() const { return remaining_.empty(); }
  void expect_end() const {
    if (!remaining_.empty()) throw_protocol_violation("invalid message format");
  }

 private:
  std::uint32_t read_unsigned(std::size_t size) { return load_big_endian(read_bytes(size)); }

  [[noreturn]] static void throw_protocol_violation(const char* message) {
    throw Error(error_code::protocol_violation, message);
  }

  std::string_view remaining_;
};

}  // namespace interlock::pgwire
