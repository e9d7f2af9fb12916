#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/ddl/schema_context.h"
#include "sql/ddl/table_editor.h"

// The options of CREATE TABLE ... WITH and ALTER TABLE ... SET. These functions throw Error.
namespace interlock::sql {

// An option that the statement does not name is nullopt.
struct TableOptions {
  std::optional<std::string> site_column;  // Empty for RESET.
  std::optional<bool> is_mirrored;
  std::optional<bool> is_replicated;
};

// With `is_reset`, each named option has its default value.
TableOptions read_table_options(SchemaContext& context, NodeList options, bool is_reset = false);

// Accepts the clauses of an index that have no effect, and refuses the others.
void check_index_options(SchemaContext& context, NodeList options, const char* tablespace);

// Tells the client that `construct` only tunes PostgreSQL's storage or planner.
void report_no_effect(SchemaContext& context, std::string_view construct);

// The table must have its primary or hidden key.
void apply_table_options(TableEditor& editor, const TableOptions& options);

// Refuses options that exclude each other. Call it after the statement's last change of `table`.
void check_placement(const Table& table);

}  // namespace interlock::sql
