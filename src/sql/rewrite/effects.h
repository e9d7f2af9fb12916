#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "sql/logical/node_builder.h"

namespace interlock::sql {

// Visits the ExpressionKind::subquery nodes in the expressions of `node` itself.
void visit_subquery_expressions(LogicalNode& node, absl::FunctionRef<void(Expression&)> visitor);

// Calls `visitor` with a temporary node whose only expression is `subquery.result`.
void visit_result(Subquery& subquery, absl::FunctionRef<void(LogicalNode&)> visitor);

// Visits the nodes of the tree, and the nodes and the result of each subquery that it uses.
void visit_tree_and_subqueries(LogicalPlan& plan, LogicalNode& node,
                               absl::FunctionRef<void(LogicalNode&)> visitor);

// Returns the table that `node` itself writes, or nullptr.
const TableColumns* find_written_table(const LogicalNode& node);

// Returns WriteMode::batch if `node` is no write.
logical::WriteMode get_write_mode(const LogicalNode& node);

// Visits the nodes of one statement, parents first: not those in the bodies of its routines, nor
// its AFTER triggers.
template <typename Node, typename Visitor>
void visit_statement_nodes(Node& node, const Visitor& visitor) {
  visitor(node);
  if (node.template get_if<logical::Call>() != nullptr) return;
  for (Node& input : node.inputs) {
    visit_statement_nodes(input, visitor);
    if (node.template get_if<logical::Triggers>() != nullptr) break;
  }
}

using WriteCounts = absl::flat_hash_map<std::uint64_t, int>;  // Of nodes, by Table::id.
using TableIds = absl::flat_hash_set<std::uint64_t>;

// True if `write` may delete a row, or change one of its `columns`.
bool may_remove_values(const LogicalNode& write, std::span<const std::uint32_t> columns);

// Returns the tables that the actions of foreign keys may write because of `write`.
TableIds find_action_tables(const LogicalPlan& plan, const LogicalNode& write);

// What running a tree involves, with its subqueries and routines.
struct Effects {
  // True if two runs may differ or leave different states, given that no other write intervenes.
  bool is_volatile() const { return calls_volatile_function || !write_counts.empty(); }

  TableIds read_tables;
  // With the foreign key actions of its routines. Those of the tree's own writes follow all that
  // their statement reads.
  WriteCounts write_counts;
  bool calls_volatile_function = false;  // A built-in or session function.
  bool reads_settings = false;
  bool changes_settings = false;
  bool reads_sequence_state = false;  // It calls currval() or lastval().
  ColumnSet parameters;
  ColumnSet referenced_common_tables;  // Those that are defined outside the tree.
};

Effects find_effects(LogicalPlan& plan, LogicalNode& node);

// True if the plan reads or writes a table, other than in the late statements of its routines.
bool uses_table(LogicalPlan& plan, LogicalNode& root);

}  // namespace interlock::sql
