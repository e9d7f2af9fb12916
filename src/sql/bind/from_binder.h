#pragma once

#include <optional>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/bound_statement.h"
#include "sql/bind/scope.h"

namespace interlock::sql {

struct FromClause {
  std::optional<FromItem> item;
  Scope scope;
};

// Binds a FROM list as one tree of joins. Subqueries in its expressions are added to `subqueries`.
// Only if `allows_writes` may its sole item be a function that writes. Throws Error.
FromClause bind_from(BindContext& context, NodeList items, std::vector<Subquery>& subqueries,
                     bool allows_writes);

// Applies a FOR UPDATE or FOR SHARE clause to the tables of `from`. Throws Error.
void apply_locking_clause(BindContext& context, const PgQuery__LockingClause& clause,
                          FromClause& from);

// Calls `visitor` for each item of `item` that is not a join, from left to right.
void visit_leaves(FromItem& item, absl::FunctionRef<void(FromItem&)> visitor);

}  // namespace interlock::sql
