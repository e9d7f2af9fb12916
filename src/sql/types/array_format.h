#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// Arrays have one dimension, and are only input: the right operand of = ANY and <> ALL. The Value
// of an array is a string of its elements in the encoding of row_encoding.h. `type` is the array's.
namespace interlock::sql {

// These read PostgreSQL's formats, and throw Error.
Value parse_text_array(std::string_view text, TypeId type, const Environment& environment);
Value parse_binary_array(std::string_view bytes, TypeId type);

// `array` must not be NULL.
void visit_elements(const Value& array, absl::FunctionRef<void(Value)> visitor);

}  // namespace interlock::sql
