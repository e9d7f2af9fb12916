#pragma once

#include <string_view>

#include "sql/expression/expression.h"
#include "sql/types/environment.h"

// The hidden uuid key of a table without a primary key. The statement's time and a counter keep
// rows in insertion order, and random bits separate sessions.
namespace interlock::sql {

inline constexpr std::string_view row_id_function_name = "interlock_generate_row_id";

Value generate_row_id(Environment& environment);
bool is_row_id_generator(const Expression& expression);
// Returns the least or the greatest id that the current statement can generate.
Value get_row_id_bound(const Environment& environment, bool is_upper);

}  // namespace interlock::sql
