#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// Makes each scan that selects one value of a global key (sql/catalog/global_keys.h) ask the key's
// entry for the site of the row. It then needs at most two sites, instead of all. A list of values
// is looked up at the home site, which `home_site_function` returns unless it is null.
void route_by_global_keys(LogicalPlan& plan, const SessionFunction* home_site_function);

}  // namespace interlock::sql
