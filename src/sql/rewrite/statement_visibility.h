#pragma once

#include "sql/logical/logical_plan.h"

// Which of a statement's own writes its reads see. In PostgreSQL they see none, except inside a
// VOLATILE routine, each of whose statements sees all earlier writes. The executor shows every read
// all earlier writes, so these rewrites close the gap.
namespace interlock::sql {

// VOLATILE is the default for a routine. Clears the flag of each subquery that has no effect and
// reads no table that its statement writes meanwhile, so that it can run once and select keys.
void infer_volatility(LogicalPlan& plan);

// Moves each read that might follow a write of its table to the start of its statement.
void hoist_reads_before_writes(LogicalPlan& plan);

}  // namespace interlock::sql
