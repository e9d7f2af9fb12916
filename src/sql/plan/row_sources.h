#pragma once

#include <optional>

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

// The nodes that produce rows without reading a table.
namespace interlock::sql {

PlanPointer plan_values(BoundValues values);
PlanPointer plan_array_elements(BoundArrayElements elements);
PlanPointer plan_series(BoundSeries series);
PlanPointer plan_virtual_table(const VirtualTable& table);
PlanPointer plan_session_call(BoundSessionCall call);
// Splits the statement's parameters into rows of `column_count` values, for COPY FROM.
PlanPointer plan_parameter_rows(std::size_t column_count);

// Evaluates a series of integers. It is empty if an argument is NULL. Throws Error.
Series evaluate_series(const BoundSeries& series, const Execution& execution);

}  // namespace interlock::sql
