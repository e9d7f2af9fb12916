#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// A write computes all its rows before it stores one, but a VOLATILE routine, such as a BEFORE
// trigger, must see the rows that its statement has written so far. This sets the WriteMode of each
// write whose routines could tell the difference, and Modify::verifies_rows.
void write_row_by_row(LogicalPlan& plan);

}  // namespace interlock::sql
