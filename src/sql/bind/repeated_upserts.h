#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// ON CONFLICT DO UPDATE must fail on a row that its own statement has written. A site knows only
// the rows of the INSERT itself, so this makes the gateway compare each proposed key with the rows
// that the statement's WITH queries have written.
void detect_repeated_upserts(LogicalPlan& plan, LogicalNode& statement);

}  // namespace interlock::sql
