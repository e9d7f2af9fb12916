#pragma once

#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// A DO block that changes the schema, as migrations use to make a change conditional. It cannot be
// planned in advance, so each statement is prepared when it is reached. It has no variables or
// loops.

// True if `node` is such a block.
bool is_schema_block(const Node& node);

// Executes the statement of `context`. Throws Error.
Task<> run_schema_block(SchemaContext& context);

}  // namespace interlock::sql
