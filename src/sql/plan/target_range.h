#pragma once

#include "sql/logical/logical_plan.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

// Makes `root`, a bound UPDATE or DELETE without WITH, change only the rows of `range`. Throws
// Error if it has another table, or may move a row out of the range.
void restrict_target(LogicalNode& root, const TargetRange& range);

}  // namespace interlock::sql
