#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// True if `subquery` is no call, and runs for each outer row.
bool is_correlated(const Subquery& subquery);
// True if `node` runs `input`, one of its inputs, for each row or iteration.
bool repeats_input(const LogicalNode& node, const LogicalNode& input);

// A correlated subquery, a lateral query and a recursive term run many times. As in PostgreSQL, a
// volatile WITH query or function in FROM inside them runs only once if it uses no outer row. Moves
// each such source to a With node at the top of its statement.
void hoist_invariant_sources(LogicalPlan& plan);

}  // namespace interlock::sql
