#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/type.h"
#include "sql/types/value.h"

// PostgreSQL's templates for numbers, such as "FM999,990.00", with the symbols of the C locale.
namespace interlock::sql {

// to_char(). Throws Error, with 0A000 for a template field that is not supported.
// `type` is numeric, real or double precision.
std::string format_with_template(const Value& number, TypeId type, std::string_view format);

// `number` is from 1 to 3,999.
std::string format_roman_numeral(std::int64_t number);
// Returns "st", "nd", "rd" or "th" for `digits`, in the case of `model`, or nothing if that is
// empty.
std::string format_ordinal_suffix(std::string_view digits, std::string_view model);

}  // namespace interlock::sql
