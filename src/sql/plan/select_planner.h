#pragma once

#include <cstddef>

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// The plan returns the first `column_count` outputs of `select`.
PlanPointer plan_select(BoundSelect select, std::size_t column_count);

}  // namespace interlock::sql
