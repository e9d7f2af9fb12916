#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// A correlated subquery, a lateral query and a recursive term run many times. As in PostgreSQL, a
// volatile WITH query or function in FROM inside them runs only once if it uses no outer row. Moves
// each such source to a With node at the top of its statement.
void hoist_invariant_sources(LogicalPlan& plan);

}  // namespace interlock::sql
