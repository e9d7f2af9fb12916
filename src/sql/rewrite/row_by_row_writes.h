#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// A write computes all its rows before it stores one, but a VOLATILE routine must see the rows that
// its statement has written so far. If one that computes the rows or RETURNING reads the written
// table, or if RETURNING calls currval(), the write becomes a lateral join that writes one row at a
// time.
void write_row_by_row(LogicalPlan& plan);

}  // namespace interlock::sql
