#pragma once

#include <string>
#include <string_view>

#include "sql/types/type.h"
#include "sql/types/value.h"

// PostgreSQL's binary format.
namespace interlock::sql {

// Validates UTF-8 and applies the modifier of `type` as an assignment does. Throws Error.
Value parse_binary(std::string_view bytes, Type type);
[[noreturn]] void throw_invalid_binary(TypeId type);

// `value` must not be NULL.
void append_binary(std::string& output, const Value& value, Type type);

}  // namespace interlock::sql
