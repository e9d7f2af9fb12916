#pragma once

#include <optional>

#include "sql/logical/logical_plan.h"
#include "sql/operators/operator.h"

// A cursor must make all its reads before its transaction writes, but must have side effects only
// for the rows that are fetched. So a *buffer* between the reads and the side effects takes the
// remaining rows when StatementContext::must_finish_reads() becomes true.
namespace interlock::sql {

// True if `value` reads a table, a system table or a common table.
bool reads_rows(const LogicalPlan& plan, const Expression& value);

// Returns the lowest Project with side effects that can be above the buffer, or null. Its columns
// that reads_rows() belong below the buffer, and use none of its other columns.
const LogicalNode* find_lazy_projection(const LogicalPlan& plan);

// Keeps `columns` of the rows of `input`, and no more rows than `row_bound` has (see Demand).
OperatorPointer add_cursor_buffer(OperatorPointer input, ColumnIds columns,
                                  std::optional<ColumnId> row_bound);

}  // namespace interlock::sql
