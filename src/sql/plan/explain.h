#pragma once

#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Returns a plan whose rows are the lines that describe `plan`. It runs `plan` without sending any
// operation, so the description is that of the code that executes.
PlanPointer plan_explanation(PlanPointer plan);

}  // namespace interlock::sql
