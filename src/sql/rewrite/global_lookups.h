#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// Makes each scan that selects one value of a global key (sql/catalog/global_keys.h) ask the key's
// entry for the site of the row. It then needs at most two sites, instead of all.
void route_by_global_keys(LogicalPlan& plan);

}  // namespace interlock::sql
