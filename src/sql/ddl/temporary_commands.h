#pragma once

#include <memory>
#include <string_view>

#include "sql/parse/nodes.h"
#include "sql/plan/statement.h"

// The rules of DDL for sql/catalog/temporary_objects.h. These functions throw Error.
namespace interlock::sql {

CommitAction bind_commit_action(PgQuery__OnCommitAction action, std::string_view table_name);
bool uses_temporary_relation(const NameBindings& bindings);
// No permanent object may depend on a temporary one, and no foreign key may connect the two kinds.
void check_temporary_dependencies(const Table& table);
// Checks each object, and erases the invalidation rows of those that `change` drops or replaces.
void update_temporary_objects(const Catalog& catalog, CatalogChange& change);

bool has_commit_actions(const Catalog& catalog);
// These return an internal statement, or null if it would do nothing.
std::shared_ptr<const Statement> prepare_commit_actions(PrepareEnvironment environment,
                                                        bool has_written);
std::shared_ptr<const Statement> prepare_temporary_discard(PrepareEnvironment environment);

}  // namespace interlock::sql
