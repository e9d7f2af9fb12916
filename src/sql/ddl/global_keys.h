#pragma once

#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// Global keys (sql/catalog/global_keys.h) in schema changes.

// Completes `change`: creates, updates and drops the entry tables of the keys that it changes.
void update_entry_tables(SchemaContext& context, CatalogChange& change);

// Inserts the entries of the existing rows. Throws Error.
Task<> fill_entry_table(SchemaContext& context, const Table& table, const Index& index);

}  // namespace interlock::sql
