#pragma once

#include "sql/logical/logical_plan.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

// Makes `root`, a bound UPDATE or DELETE without WITH, change only the rows of `range`. An INSERT
// reads only those from the first table of its query. Throws Error if it has another table, or if
// the runs for all ranges could have another effect than one run.
// `plan` has its subqueries.
void restrict_target(const Catalog& catalog, LogicalPlan& plan, LogicalNode& root,
                     const TargetRange& range);

}  // namespace interlock::sql
