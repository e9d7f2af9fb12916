#pragma once

#include <memory>

#include "sql/parse/nodes.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

// True for the statements that interlock.dml_mode applies to: UPDATE, DELETE, and an INSERT whose
// FROM clause starts with a name.
bool can_partition(const Node& node);

// Returns a statement that runs `parsed` as a job (partitioned_write_job.h).
// `description` is that of its ordinary plan. It must be a whole transaction, which is never
// repeated once the job may exist. Throws Error.
std::shared_ptr<const Statement> prepare_partitioned_write(ParsedStatement parsed,
                                                           const StatementDescription& description,
                                                           PrepareEnvironment environment);

}  // namespace interlock::sql
