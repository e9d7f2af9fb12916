#pragma once

#include "sql/ddl/schema_context.h"

// Access control for DDL. It looks at the rows that a statement changes, so that no command can
// forget a check. The functions throw Error (42501).
namespace interlock::sql {

// False for a statement that only a superuser may run, because it changes rows that have no owner.
bool is_checked_by_ownership(const Node& statement);

// Call it first, so that no command can read the rows of a table before its change is refused.
void check_statement_permitted(const SchemaContext& context);

// Checks the tables, views and routines of `change`. Call it before the change is extended to
// dependent objects, which may belong to anyone.
void check_change_permitted(const SchemaContext& context, const CatalogChange& change);

// Checks the sequences of the complete `change`, and adds the access rows of the objects that it
// creates or drops.
void update_access(SchemaContext& context, CatalogChange& change);

}  // namespace interlock::sql
