#pragma once

#include "sql/bind/bound_statement.h"
#include "sql/bind/from_binder.h"

namespace interlock::sql {

// Rewrites the outputs and the HAVING condition of `select` to refer to its group keys and
// aggregates. A column of a table whose primary key is grouped becomes a group key too. Throws
// Error for any other ungrouped column.
void resolve_grouping(BoundSelect& select, FromClause& from);

}  // namespace interlock::sql
