#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace interlock::sql {

// Each context allows the casts of those before it.
enum class CastContext { implicit, assignment, explicit_cast };

bool can_cast(TypeId from, TypeId to, CastContext context);
// True if the cast formats intervals as text. cast_value() ignores IntervalStyle.
bool is_interval_output(Type from, Type to);

// Requires can_cast(). Only an explicit cast truncates a string that is too long. Throws Error.
Value cast_value(const Value& value, Type from, Type to, CastContext context,
                 const Environment& environment);

// Fits `value`, which is of `type` already, to the length, precision or scale of `type`.
Value apply_modifier(Value value, Type type, CastContext context);

// Returns the type to which `construct` (such as "CASE" or "VALUES") converts its inputs: text if
// all are unknown. Throws Error if there is none.
Type find_common_type(std::span<const Type> types, std::string_view construct);

struct IntegerRange {
  std::int64_t min;
  std::int64_t max;
};

// `id` is smallint, integer or bigint.
IntegerRange get_integer_range(TypeId id);
[[noreturn]] void throw_out_of_range(TypeId id);

// Returns the nearest value of type real. Throws Error if that overflows or underflows.
double round_to_real(double value);

}  // namespace interlock::sql
