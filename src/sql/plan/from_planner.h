#pragma once

#include <vector>

#include "sql/bind/bound_statement.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Plans the rows of `item` that satisfy `conditions`. A table's column is read only if `is_used`
// at its position; otherwise it is NULL.
PlanPointer plan_from(FromItem item, std::vector<Expression> conditions,
                      const std::vector<bool>& is_used);

}  // namespace interlock::sql
