#pragma once

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Plans the subqueries of `statement`, which share rounds, followed by its body.
PlanPointer plan_with_subqueries(BoundStatement statement);

// Returns the value of a scalar or EXISTS subquery that returned `rows`. Throws Error.
Value take_subquery_value(SubqueryUse use, std::span<Row> rows);

}  // namespace interlock::sql
