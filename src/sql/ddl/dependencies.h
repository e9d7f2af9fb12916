#pragma once

#include "sql/catalog/catalog.h"
#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// Adds to `change` what it implies for the routines and views that depend on the changed objects:
// they follow a renamed table, and CASCADE drops them with an object that they use. Without
// CASCADE, throws dependent_objects_still_exist.
void update_dependents(SchemaContext& context, CatalogChange& change);

// True if the statement `node` drops dependent objects too.
bool has_cascade(const Node& node);

// Reports that `dependent` goes with `dropped`, or throws if the statement has no CASCADE.
void report_cascade(SchemaContext& context, std::string_view dependent, std::string_view dropped);

}  // namespace interlock::sql
