#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// Brings conditions into forms that select keys and join inputs: NOT moves inward, and what all
// alternatives of an OR share moves out of it. A strict operator with a NULL literal becomes NULL.
void simplify_expressions(LogicalPlan& plan);
// For an expression that a statement evaluates outside a plan. As in a plan, its casts then follow
// IntervalStyle.
Expression simplify_expression(Expression expression);

// Makes min() and max() of an indexed column read only the first row in that order.
void limit_extreme_aggregates(LogicalPlan& plan);

}  // namespace interlock::sql
