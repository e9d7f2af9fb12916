#pragma once

#include <functional>

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

using RowCountEstimator = std::function<double(const Table&)>;

// Turns the binder's plan into an equivalent one that is cheaper to run, and in which no read
// depends on when the statement's own writes happen. `estimate_row_count` may be empty.
void rewrite_plan(LogicalPlan& plan, const RowCountEstimator& estimate_row_count);

}  // namespace interlock::sql
