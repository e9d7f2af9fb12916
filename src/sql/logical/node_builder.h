#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <utility>
#include <vector>

#include "sql/logical/logical_plan.h"

// Builds, inspects and edits logical trees. No function looks inside a Subquery.
namespace interlock::sql {

using Conditions = std::vector<Expression>;
using ColumnSet = absl::btree_set<ColumnId>;
using ColumnValues = absl::flat_hash_map<ColumnId, Expression>;

template <typename Operation, typename... Inputs>
LogicalNode make_logical_node(Operation operation, Inputs... inputs) {
  LogicalNode node{std::move(operation)};
  (node.inputs.push_back(std::move(inputs)), ...);
  return node;
}

// Returns the input of a SELECT without FROM.
LogicalNode make_single_row();
bool is_single_row(const LogicalNode& node);
LogicalNode make_join(logical::JoinKind kind, LogicalNode left, LogicalNode right,
                      Conditions conditions = {});

// These add no node for an empty list, and extend `input` if it is of the same kind.
LogicalNode make_filter(LogicalNode input, Conditions conditions);
LogicalNode make_project(LogicalNode input, std::vector<ComputedColumn> columns);

// Returns `input` below a Limit that keeps it from running unless `conditions` hold. They must not
// use its columns.
LogicalNode make_gate(LogicalNode input, Conditions conditions);

// Appends the operands of nested ANDs to `conjuncts`.
void append_conjuncts(Expression condition, Conditions& conjuncts);

// Visits `node` and the nodes below it, parents first.
void visit_tree(LogicalNode& node, absl::FunctionRef<void(LogicalNode&)> visitor);
void visit_tree(const LogicalNode& node, absl::FunctionRef<void(const LogicalNode&)> visitor);
// Calls rewrite_nodes() for every expression of the tree.
void rewrite_expressions(LogicalNode& node, absl::FunctionRef<void(Expression&)> rewriter);

inline bool has_subquery(const Expression& expression) {
  return contains_kind(expression, ExpressionKind::subquery);
}
// True if the tree has a volatile expression or calls a volatile routine.
bool has_volatile_expression(const LogicalNode& node);

// Parameters do not count as columns.
ColumnSet find_columns(const Expression& expression);
bool uses_any(const Expression& expression, const ColumnSet& columns);
ColumnSet get_output_set(const LogicalNode& node);
// Returns the columns that the tree uses and does not define: those of an enclosing query.
ColumnSet find_free_columns(const LogicalNode& node);
// A rewrite copies no expression with more nodes, so that nested copies stay small and shallow.
inline constexpr std::size_t max_inlined_node_count = 100;
std::size_t count_nodes(const Expression& expression);
int compute_depth(const Expression& expression);
// Makes `expression` use the columns from `first_column` in place of those of `table`.
void move_columns(Expression& expression, const TableColumns& table, ColumnId first_column);
// Replaces each column or parameter of `expression` that has an entry in `values`.
void replace_columns(Expression& expression, const ColumnValues& values);

}  // namespace interlock::sql
