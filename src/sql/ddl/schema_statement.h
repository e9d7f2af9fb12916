#pragma once

#include <memory>

#include "sql/parse/nodes.h"
#include "sql/plan/statement.h"

namespace interlock::sql {

// Returns null unless `parsed` is CREATE, ALTER, DROP or TRUNCATE of a table, an index or a
// routine. Names are resolved when the statement executes. Throws Error.
std::shared_ptr<const Statement> prepare_schema_statement(const ParsedStatement& parsed,
                                                          const PrepareEnvironment& environment);

class SchemaContext;

Task<> execute_schema_statement(SchemaContext& context);

}  // namespace interlock::sql
