#pragma once

#include <string_view>

namespace interlock::sql {

// Throws Error if `query` exceeds a limit of sql/parse/parser.h. libpg_query overflows the stack on
// deep trees, so this runs before it.
void check_complexity(std::string_view query);

}  // namespace interlock::sql
