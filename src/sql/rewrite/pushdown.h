#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// Moves conditions and limits as close to the scans as they can go. On the way it turns subqueries
// into joins, and orders the joins.
void push_conditions_and_limits(LogicalPlan& plan);

}  // namespace interlock::sql
