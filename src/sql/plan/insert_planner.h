#pragma once

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

PlanPointer plan_insert(BoundInsert insert);
// Inserts the rows of `source` instead of those of `insert.source`.
PlanPointer plan_insert(BoundInsert insert, PlanPointer source);

}  // namespace interlock::sql
