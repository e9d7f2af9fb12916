#pragma once

#include <span>

#include "base/task.h"
#include "sql/parse/parser.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace interlock::sql {

class Session;

// Returns the arguments of EXECUTE as values of `types`, which outlive the task. Throws Error.
Task<Row> evaluate_arguments(Session& session, const PgQuery__ExecuteStmt& execute,
                             std::span<const Type> types);

}  // namespace interlock::sql
