#pragma once

#include <span>
#include <vector>

#include "sql/bind/bind_context.h"

// Queries, and what combines them: WITH and set operations. Every function throws Error.
namespace interlock::sql {

// Binds SELECT, VALUES or a set operation. Only a statement's top level may have a write in WITH.
BoundQuery bind_query(BindContext& context, const PgQuery__SelectStmt& node,
                      bool is_top_level = false);

// Returns bind_body(), which can refer to the queries of `clause`. `clause` may be nullptr.
BoundQuery bind_with_clause(BindContext& context, const PgQuery__WithClause* clause,
                            bool is_top_level, absl::FunctionRef<BoundQuery()> bind_body);
// Returns nullopt unless `relation` names a query of an enclosing WITH clause.
std::optional<BoundQuery> bind_common_table(BindContext& context,
                                            const PgQuery__RangeVar& relation);

// Combines the two sides of the set operation `node`.
BoundQuery combine_queries(BindContext& context, const PgQuery__SelectStmt& node, BoundQuery left,
                           BoundQuery right);

// True if `node` is a VALUES list with no other clause.
bool is_plain_values(const PgQuery__SelectStmt& node);
// True if `node` has ORDER BY, LIMIT, OFFSET or a locking clause.
bool has_result_clauses(const PgQuery__SelectStmt& node);

// Makes each of query.outputs a column of query.node, and returns the ids. An output of unknown
// type becomes text.
ColumnIds compute_outputs(BindContext& context, BoundQuery& query);
std::vector<ResultColumn> describe_outputs(const BoundQuery& query);

// Returns the type of the column `name` of a new table or view, whose query returns `output_type`.
// Throws Error for void.
Type get_column_type(std::string_view name, Type output_type);
// Renames the first outputs. `description` names the query in the error for too many names.
void rename_outputs(BoundQuery& query, NodeList names, std::string_view description);

}  // namespace interlock::sql
