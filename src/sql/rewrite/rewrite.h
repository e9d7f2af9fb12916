#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// Turns the binder's plan into an equivalent one that is cheaper to run, and in which no read
// depends on when the statement's own writes happen.
void rewrite_plan(LogicalPlan& plan);

}  // namespace interlock::sql
