#pragma once

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// The statements of the routine's body share rounds, as those of a batch do.
PlanPointer plan_routine_call(BoundRoutineCall call);

}  // namespace interlock::sql
