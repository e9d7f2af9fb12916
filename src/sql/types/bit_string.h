#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/cast.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// The value of a bit or a varbit is the string of its digits. These functions throw Error.
namespace interlock::sql {

// `text` has binary digits, which may follow "b", or hexadecimal ones after "x".
Value parse_bit_string(std::string_view text);
Value parse_binary_bit_string(std::string_view bytes);
void append_binary_bit_string(std::string& output, std::string_view digits);

// Applies the modifier of `type`.
Value fit_bit_string(std::string_view digits, Type type, CastContext context);
// Returns the last `length` bits of `value` in two's complement.
Value convert_integer_to_bits(std::int64_t value, std::size_t length);
std::int64_t convert_bits_to_integer(std::string_view digits, TypeId type);

}  // namespace interlock::sql
