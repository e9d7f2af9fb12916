#pragma once

#include "sql/logical/logical_plan.h"

// Which of a statement's own writes its reads see. As in PostgreSQL they see none, except inside a
// VOLATILE routine, each of whose statements sees all earlier writes.
namespace interlock::sql {

// VOLATILE is the default for a routine. Clears the flag of each subquery that has no effect and
// reads no table that its statement writes meanwhile, so that it can run once and select keys.
void infer_volatility(LogicalPlan& plan);

// True if `node` is a Call whose last statement computes each row only when the caller takes it. As
// in PostgreSQL, that is a set-returning SQL function outside FROM that ends with a plain query.
bool is_incremental_call(const LogicalNode& node);

// Sets the statement_index of each scan that might follow a write of its table: one of its own
// statement or, if the client's statement has none, one beside its cursor. The last statement of an
// incremental call with side effects can also follow the writes of its callers.
void assign_statement_indexes(LogicalPlan& plan);

}  // namespace interlock::sql
