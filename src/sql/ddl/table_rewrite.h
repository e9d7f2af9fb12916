#pragma once

#include "sql/ddl/table_editor.h"

namespace interlock::sql {

// Applies an edit that has needs_rewrite, by copying every row to new key spaces in the statement's
// transaction. Throws Error.
Task<> rewrite_table(SchemaContext& context, TableEdit edit);

}  // namespace interlock::sql
