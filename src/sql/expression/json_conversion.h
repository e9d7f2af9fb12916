#pragma once

#include <string>
#include <string_view>

#include "sql/expression/builtin_function.h"
#include "sql/types/json.h"

// Conversions between JSON text and the values of a call.
namespace interlock::sql {

// The argument is a json or a jsonb.
JsonView get_json_argument(const Call& call, std::size_t index);
// `type` is json or jsonb, and `text` is valid JSON. Throws Error.
Value make_json_value(std::string text, TypeId type);

// Appends `value`, which may be NULL, as to_json() does.
void append_as_json(std::string& output, const Value& value, Type type,
                    const Environment& environment);
// Appends `value` as the key of an object. Throws Error unless it is a scalar other than NULL.
void append_as_json_key(std::string& output, const Value& value, Type type,
                        const Environment& environment);

}  // namespace interlock::sql
