#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/value.h"

// A compact encoding that needs no schema: a row is the concatenation of its values. Functions that
// consume input remove it from the front of the view, and throw Error if it is malformed.
namespace interlock::sql {

[[noreturn]] void throw_malformed_encoding();

inline std::string_view consume_prefix(std::string_view& input, std::size_t size) {
  if (size > input.size()) throw_malformed_encoding();
  const std::string_view prefix = input.substr(0, size);
  input.remove_prefix(size);
  return prefix;
}

inline unsigned char consume_byte(std::string_view& input) { return consume_prefix(input, 1)[0]; }

void append_varint(std::string& output, std::uint64_t value);
std::uint64_t consume_varint(std::string_view& input);

// A byte string with its size.
void append_bytes(std::string& output, std::string_view bytes);
std::string_view consume_bytes(std::string_view& input);

void append_value(std::string& output, const Value& value);
void consume_value(std::string_view& input, Value& value);
Value consume_value(std::string_view& input);
void skip_value(std::string_view& input);

// A row with its number of values.
void append_row(std::string& output, std::span<const Value> row);
void consume_row(std::string_view& input, Row& row);

}  // namespace interlock::sql
