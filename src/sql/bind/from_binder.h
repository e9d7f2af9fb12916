#pragma once

#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/scope.h"

// Every function throws Error.
namespace interlock::sql {

struct FromClause {
  LogicalNode node;
  Scope scope;
};

// Binds a FROM list as one tree of joins. An empty list has one row.
FromClause bind_from(BindContext& context, NodeList items);

// Applies a FOR UPDATE or FOR SHARE clause to the scans in `node`, whose names are in `scope`.
void apply_locking_clause(BindContext& context, const PgQuery__LockingClause& clause,
                          const Scope& scope, LogicalNode& node);

// Returns the first rows of all `inputs` as one row, then their second rows and so on, with NULL
// for those that have ended. If `ordinality` is set, it receives the column of row numbers.
LogicalNode zip_rows(BindContext& context, std::vector<LogicalNode> inputs,
                     Expression* ordinality = nullptr);

}  // namespace interlock::sql
