#pragma once

#include <memory>
#include <vector>

#include "sql/logical/logical_plan.h"
#include "sql/operators/sort_cutoff.h"

namespace interlock::sql {

// Where a site filters rows for a Sort with a limit. Empty if it does not.
struct CutoffPlan {
  std::shared_ptr<const SortCutoff> cutoff;
  // The joins between the Sort and the filter, which takes the left input of the last.
  std::vector<const LogicalNode*> joins;
};

CutoffPlan plan_cutoff(const LogicalPlan& plan, const LogicalNode& sort, ColumnId bound_column);

}  // namespace interlock::sql
