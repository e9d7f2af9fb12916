#pragma once

#include <span>

#include "sql/session/session_functions.h"

namespace interlock::sql {

// has_table_privilege(), pg_has_role() and the like.
std::span<const SessionFunctionDefinition> get_privilege_functions();

}  // namespace interlock::sql
