#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "kv/varint.h"

// Reads and appends the fields of Protocol Buffers' encoding in place. The messages of each
// statement use it, because the generated classes allocate every string and nested message.
namespace interlock::kv {

enum class WireType : std::uint8_t { varint = 0, fixed64 = 1, bytes = 2, fixed32 = 5 };

constexpr std::uint64_t make_tag(int field_number, WireType type) {
  return static_cast<std::uint64_t>(field_number) << 3 | static_cast<std::uint64_t>(type);
}
constexpr std::uint64_t make_varint_tag(int number) { return make_tag(number, WireType::varint); }
constexpr std::uint64_t make_bytes_tag(int number) { return make_tag(number, WireType::bytes); }

// As the generated classes do, it omits a `value` of 0.
inline void append_varint_field(std::string& output, int field_number, std::uint64_t value) {
  if (value == 0) return;
  append_varint(output, make_varint_tag(field_number));
  append_varint(output, value);
}

inline void append_signed_field(std::string& output, int field_number, std::int64_t value) {
  append_varint_field(
      output, field_number,
      static_cast<std::uint64_t>(value) << 1 ^ static_cast<std::uint64_t>(value >> 63));
}

inline void append_bytes_field(std::string& output, int field_number, std::string_view bytes) {
  append_varint(output, make_bytes_tag(field_number));
  append_field(output, bytes);
}

// A field whose bytes are all that is appended to `output` until finish_field().
class [[nodiscard]] NestedField {
 public:
  NestedField(std::string& output, int field_number) : output_(output) {
    append_varint(output, make_bytes_tag(field_number));
    output.push_back(0);
    offset_ = output.size();
  }

  void finish_field() {
    const std::size_t byte_count = output_.size() - offset_;
    if (byte_count < 0x80) {
      output_[offset_ - 1] = static_cast<char>(byte_count);
      return;
    }
    std::string size;
    append_varint(size, byte_count);
    output_.replace(offset_ - 1, 1, size);
  }

 private:
  std::string& output_;
  std::size_t offset_ = 0;
};

struct WireField {
  std::uint64_t tag = 0;
  std::uint64_t value = 0;  // Of a varint.
  std::string_view bytes;   // Of any other type.

  std::int64_t get_signed_value() const {
    return static_cast<std::int64_t>(value >> 1 ^ (0 - (value & 1)));
  }
};

// Removes one field from the front of `input`. Throws Error if it is malformed.
inline WireField consume_wire_field(std::string_view& input) {
  WireField field{consume_varint(input)};
  const auto type = static_cast<WireType>(field.tag & 7);
  if (type == WireType::bytes) {
    field.bytes = consume_field(input);
  } else if (type == WireType::varint) {
    field.value = consume_varint(input);
  } else {
    const std::size_t size = type == WireType::fixed64 ? 8 : 4;
    if ((type != WireType::fixed64 && type != WireType::fixed32) || size > input.size())
      throw_truncated_field();
    field.bytes = input.substr(0, size);
    input.remove_prefix(size);
  }
  return field;
}

}  // namespace interlock::kv
