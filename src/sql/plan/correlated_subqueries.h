#pragma once

#include <vector>

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Appends to each row of `input` the value of each of `subqueries`. A subquery runs once for each
// row, and the runs for thousands of rows share their rounds.
PlanPointer add_correlated_subqueries(PlanPointer input,
                                      std::vector<CorrelatedSubquery> subqueries);

}  // namespace interlock::sql
