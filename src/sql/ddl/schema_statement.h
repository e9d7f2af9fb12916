#pragma once

#include <memory>

#include "sql/plan/statement.h"

namespace interlock::sql {

// Returns null unless `parsed` is CREATE, ALTER, DROP or TRUNCATE of a table, an index or a
// routine. Names are resolved when the statement executes. Throws Error.
std::shared_ptr<const Statement> prepare_schema_statement(const ParsedStatement& parsed,
                                                          const PrepareEnvironment& environment);

}  // namespace interlock::sql
