#pragma once

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Plans UPDATE or DELETE.
PlanPointer plan_modification(BoundModification modification);

}  // namespace interlock::sql
