#pragma once

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Plans the subqueries of `statement`, which share rounds, followed by its body.
PlanPointer plan_with_subqueries(BoundStatement statement);

}  // namespace interlock::sql
