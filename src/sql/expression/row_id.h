#pragma once

#include <cstdint>
#include <string_view>

#include "sql/expression/expression.h"
#include "sql/types/environment.h"

// The hidden uuid key of a table without a primary key. The ids of one execution or one operation
// are a run: the statement's time, the number of the run in its session, and a suffix that counts
// from a random start. So rows are in insertion order, and the range that a bulk insert locks has
// no id of another session, even of one whose statement began in the same microsecond.
namespace interlock::sql {

inline constexpr std::string_view row_id_function_name = "interlock_generate_row_id";

void begin_row_id_run(Environment& environment, std::uint64_t random_bits);
Value generate_row_id(Environment& environment);
bool is_row_id_generator(const Expression& expression);
// Returns the id at `index` in the run of the operation that is encoded with `environment` next.
Value predict_site_row_id(Environment environment, std::uint64_t index);

}  // namespace interlock::sql
