#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// PostgreSQL's text and binary formats of arrays. `type` is the array's.
namespace interlock::sql {

// These throw Error.
Value parse_text_array(std::string_view text, Type type, const Environment& environment);
Value parse_binary_array(std::string_view bytes, Type type);

void append_text_array(std::string& output, const Array& array, Type type,
                       const TimeZone& time_zone);
void append_binary_array(std::string& output, const Array& array, Type type);

// Returns the bounds as in "[0:2][1:3]".
std::string format_dimensions(const Array& array);
// Appends the elements, separated by commas, with each dimension between the two `brackets`.
void append_nested_elements(std::string& output, const Array& array, std::string_view brackets,
                            absl::FunctionRef<void(const Value&)> append_element);

// `array` must not be NULL.
void visit_elements(const Value& array, absl::FunctionRef<void(Value)> visitor);

}  // namespace interlock::sql
