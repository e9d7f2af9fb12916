#pragma once

#include <string>

#include "sql/parse/nodes.h"

namespace interlock::sql {

// Returns the text of the constant or word `node`. Throws Error for any other node.
std::string get_option_text(const PgQuery__Node& node);
// Returns the value in SET name = value.
std::string get_assigned_text(const PgQuery__VariableSetStmt& statement);

}  // namespace interlock::sql
