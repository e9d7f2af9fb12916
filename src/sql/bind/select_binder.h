#pragma once

#include "sql/bind/bind_context.h"
#include "sql/bind/expression_binder.h"

// Every function throws Error.
namespace interlock::sql {

// Binds one SELECT, apart from its WITH clause.
BoundQuery bind_select(BindContext& context, const PgQuery__SelectStmt& node);

// Applies ORDER BY, LIMIT and OFFSET of `node` to `query`, which is its VALUES or set operation.
BoundQuery bind_result_clauses(BindContext& context, const PgQuery__SelectStmt& node,
                               BoundQuery query);

// Binds a select list or a RETURNING list, as the outputs and names of `query`.
void bind_targets(ExpressionBinder& binder, NodeList targets, BoundQuery& query);

}  // namespace interlock::sql
