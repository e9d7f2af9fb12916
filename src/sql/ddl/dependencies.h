#pragma once

#include "sql/catalog/catalog.h"
#include "sql/ddl/schema_context.h"

namespace interlock::sql {

// Stores the session's time zone and time in the new `bindings`, and marks them as complete if the
// cluster's version allows.
void record_environment(SchemaContext& context, NameBindings& bindings);

// Returns `routine` with the bindings that an earlier release did not store, as far as its names
// still resolve.
Routine complete_routine(SchemaContext& context, Routine routine);

// Adds to `change` what it implies for the routines, views and defaults that depend on the changed
// objects: they follow a renamed relation, and CASCADE drops them with an object that they use.
// Without CASCADE, throws dependent_objects_still_exist.
void update_dependents(SchemaContext& context, CatalogChange& change);

// True if the statement `node` drops dependent objects too.
bool has_cascade(const Node& node);

// Reports that `dependent` goes with `dropped`, or throws if the statement has no CASCADE.
void report_cascade(SchemaContext& context, std::string_view dependent, std::string_view dropped);

}  // namespace interlock::sql
