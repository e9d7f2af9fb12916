#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// As may_fail(), but it looks inside the subqueries of `plan`. False for a lookup by a unique key
// or a count, which therefore need not run if their result is discarded.
bool may_fail_in_plan(const LogicalPlan& plan, const Expression& expression);

}  // namespace interlock::sql
