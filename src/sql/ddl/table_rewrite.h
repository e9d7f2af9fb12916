#pragma once

#include "sql/ddl/table_editor.h"

namespace interlock::sql {

// Applies an edit that has needs_rewrite, by copying every row to new key spaces in the statement's
// transaction. Throws Error.
Task<> rewrite_table(SchemaContext& context, TableEdit edit);

// Returns a table without constraints that has the rows of `original` at `site`. It has a new id,
// and a name that starts with `prefix`.
Table make_source_table(const Catalog& catalog, const Table& original, SiteId site,
                        std::string_view prefix, Environment& environment);

}  // namespace interlock::sql
