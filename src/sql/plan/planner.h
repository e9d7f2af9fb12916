#pragma once

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

PlanPointer plan_statement(BoundStatement statement);

}  // namespace interlock::sql
