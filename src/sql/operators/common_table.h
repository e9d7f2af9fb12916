#pragma once

#include <memory>
#include <vector>

#include "sql/operators/operator.h"

// The operators of WITH. The logical nodes of the same names define their results.
namespace interlock::sql {

struct CommonTablePlan {
  OperatorPointer query;  // Null for the working table of a recursion.
  ColumnIds columns;
  bool is_referenced = false;
  // The query may never end, and gives the same rows on each run. So a reference that may stop
  // early computes only some rows, and runs it again for more.
  bool allows_partial_runs = false;
  bool has_side_effects = false;
  bool is_streaming_write = false;  // It is eager and incremental.
  // A coroutine can compute one row at a time. It does so for a reference that may stop early, and
  // if `is_incremental` for every reference.
  bool allows_suspension = false;
  bool is_incremental = false;
  // The subqueries that read it, whose cached results end with its rows.
  std::vector<std::uint32_t> subqueries;
};

using CommonTablePointer = std::shared_ptr<const CommonTablePlan>;

OperatorPointer make_with(OperatorPointer body, CommonTablePointer table, bool is_eager);
OperatorPointer make_recursion(OperatorPointer first_input, OperatorPointer second_input,
                               logical::Recursion recursion, CommonTablePointer working_table);
// `table` must outlive the operator.
OperatorPointer make_table_reference(const CommonTablePlan& table, ColumnIds columns,
                                     bool may_stop_early);

}  // namespace interlock::sql
