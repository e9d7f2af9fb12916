#pragma once

#include <span>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/bound_statement.h"
#include "sql/bind/expression_binder.h"

namespace interlock::sql {

struct QueryOptions {
  // The query is a subquery. PostgreSQL may run one any number of times, so it must not call a
  // function that writes.
  bool is_nested = false;
  // The types that result columns of unknown type take. Without one, they are text.
  std::span<const Type> expected_types;
};

// Binds SELECT or VALUES. Throws Error.
BoundStatement bind_query(BindContext& context, const PgQuery__SelectStmt& node,
                          QueryOptions options = {});

// True if `node` is a VALUES list with no other clause.
bool is_plain_values(const PgQuery__SelectStmt& node);

// Binds a select list or a RETURNING list, appending to `outputs` and `columns`. Throws Error.
void bind_targets(ExpressionBinder& binder, const Scope& scope, NodeList targets,
                  std::span<const Type> expected_types, std::vector<Expression>& outputs,
                  std::vector<ResultColumn>& columns);

}  // namespace interlock::sql
