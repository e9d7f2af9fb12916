#pragma once

#include "sql/ddl/table_editor.h"

// These throw Error.
namespace interlock::sql {

IndexDefinition bind_index(TableEditor& editor, const PgQuery__IndexStmt& node);
IndexDefinition bind_exclusion(TableEditor& editor, const PgQuery__Constraint& constraint);

// Checks the types of an exclusion constraint, and that rows of different sites cannot conflict.
void check_exclusion(const Catalog& catalog, const Table& table, const Index& index);
// True if `index` is an exclusion constraint that needs the extension btree_gist.
bool needs_btree_gist(const Table& table, const Index& index);

}  // namespace interlock::sql
