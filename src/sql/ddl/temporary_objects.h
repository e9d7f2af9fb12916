#pragma once

#include <memory>

#include "sql/ddl/schema_context.h"

// The rules for temporary objects; see sql/catalog/temporary_objects.h. They throw Error.
namespace interlock::sql {

// Refuses `change` if it connects a temporary object with a permanent one in a way that would not
// outlive the session, or that needs another site.
void check_temporary_objects(const Catalog& catalog, const CatalogChange& change);

bool uses_temporary_relation(const NameBindings& bindings);

bool has_commit_actions(const Catalog& catalog);
// These return an internal statement, or null if there is nothing to do. The first applies the
// ON COMMIT clauses, and the second drops every temporary object.
std::shared_ptr<const Statement> prepare_commit_actions(PrepareEnvironment environment,
                                                        bool has_written);
std::shared_ptr<const Statement> prepare_temporary_discard(PrepareEnvironment environment);

}  // namespace interlock::sql
