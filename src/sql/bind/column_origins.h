#pragma once

#include <string>
#include <vector>

#include "sql/bind/bind_context.h"

namespace interlock::sql {

// Returns the origin of each of `query.outputs`, by PostgreSQL's rules. Call it before the plan is
// rewritten.
std::vector<ColumnOrigin> trace_column_origins(const BindContext& context, const BoundQuery& query);

// Returns `value`, the result of a cast, in a form whose origin has the domain `domain_name`, which
// is empty for any other type. For PlanUnderConstruction::cast_domains.
Expression mark_cast(const BindContext& context, Expression value, const std::string& domain_name);

}  // namespace interlock::sql
