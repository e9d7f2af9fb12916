#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>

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

using WriteCounts = absl::flat_hash_map<std::uint64_t, int>;  // Of nodes, by Table::id.

// What running a tree involves, with its subqueries and routines.
struct Effects {
  // True if two runs may differ or leave different states, given that no other write intervenes.
  bool is_volatile() const { return calls_volatile_function || !write_counts.empty(); }

  absl::flat_hash_set<std::uint64_t> read_tables;  // By Table::id.
  WriteCounts write_counts;
  bool calls_volatile_function = false;  // A built-in or session function.
  bool reads_settings = false;
  bool changes_settings = false;
  bool reads_sequence_state = false;  // It calls currval() or lastval().
  ColumnSet parameters;
  ColumnSet referenced_common_tables;  // Those that are defined outside the tree.
};

Effects find_effects(LogicalPlan& plan, LogicalNode& node);

}  // namespace interlock::sql
