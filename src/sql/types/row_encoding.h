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

void append_varint(std::string& output, std::uint64_t value);
std::uint64_t consume_varint(std::string_view& input);

// A byte string with its size.
void append_bytes(std::string& output, std::string_view bytes);
std::string_view consume_bytes(std::string_view& input);

void append_value(std::string& output, const Value& value);
void consume_value(std::string_view& input, Value& value);
void skip_value(std::string_view& input);

// A row with its number of values.
void append_row(std::string& output, std::span<const Value> row);
void consume_row(std::string_view& input, Row& row);

}  // namespace interlock::sql
