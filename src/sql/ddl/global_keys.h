#pragma once

#include <memory>
#include <string>

#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// Global keys (sql/catalog/global_keys.h) in schema changes.

// Completes `change`: creates, updates and drops the entry tables of the keys that it changes.
void update_entry_tables(SchemaContext& context, CatalogChange& change);

// Inserts the entries of the existing rows. Throws Error.
Task<> fill_entry_table(SchemaContext& context, const Table& table, const Index& index);

// The INSERT that fill_entry_table() runs, and a catalog in which it can name the entry table.
// There, its columns are c0, c1 and so on.
struct EntryQuery {
  std::string text;
  std::string select_text;  // Its SELECT.
  std::string entry_table_name;
  std::shared_ptr<const Catalog> catalog;
};
EntryQuery make_entry_query(const Catalog& catalog, const Table& table, const Index& index);

}  // namespace interlock::sql
