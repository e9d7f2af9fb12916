#pragma once

#include "sql/ddl/schema_context.h"
#include "sql/ddl/table_editor.h"

// Applying a TableEdit to a table that may have rows. The tasks throw Error.
namespace interlock::sql {

// Changes the catalog, validates the rows and fills new indexes, all in the statement's
// transaction. The table is unavailable until that ends.
Task<> apply_table_edit(SchemaContext& context, TableEdit edit);

// For an edit that adds one index, and at most NOT NULL on its columns. If the statement is a whole
// transaction, the index is built online, by many short transactions, and removed again on failure.
Task<> apply_index_addition(SchemaContext& context, TableEdit edit);

}  // namespace interlock::sql
