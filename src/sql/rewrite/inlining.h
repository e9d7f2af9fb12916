#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// Replaces each call of a routine whose body is one expression with that expression, and turns a
// SELECT that only calls a routine into the logical::Call.
void inline_routines(LogicalPlan& plan);

// Replaces the only reference to a WITH query with that query, so that conditions can reach it.
void inline_common_tables(LogicalPlan& plan);

}  // namespace interlock::sql
