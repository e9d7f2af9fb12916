#include "sql/plan/statement_scope.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include "sql/logical/tree_summary.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

const LogicalNode& find_main_query(const LogicalNode& statement) {
  const LogicalNode* query = &statement;
  for (const LogicalNode* node = query;; node = &node->inputs.back()) {
    if (const auto* with = node->get_if<logical::With>()) {
      if (with->is_eager) query = &node->inputs.back();
    } else if (node->get_if<logical::Project>() == nullptr &&
               node->get_if<logical::Limit>() == nullptr) {
      return *query;
    }
  }
}

}  // namespace

std::vector<std::uint32_t> StatementScope::list_recorded_indexes(const LogicalNode& write) const {
  const auto* modify = write.get_if<logical::Modify>();
  if (modify != nullptr && modify->assignments.empty()) return {};
  std::set<std::uint32_t> positions;
  for (const LogicalNode* other : list_other_writes(write)) {
    const auto* insert = other->get_if<logical::Insert>();
    if (insert == nullptr) {
      positions.insert(0);
    } else if (insert->conflict_action == ConflictAction::do_update) {
      positions.insert(insert->conflict_index_positions.begin(),
                       insert->conflict_index_positions.end());
    }
  }
  return {positions.begin(), positions.end()};
}

std::vector<const LogicalNode*> StatementScope::list_other_writes(const LogicalNode& write) const {
  std::vector<const LogicalNode*> others = writes;
  std::erase_if(others, [&](const LogicalNode* other) {
    return other == &write ||
           find_written_table(*other)->table->id != find_written_table(write)->table->id;
  });
  return others;
}

std::optional<StatementScope> find_statement_scope(const LogicalPlan& plan,
                                                   const LogicalNode& statement) {
  StatementScope scope;
  std::vector<const LogicalNode*>& writes = scope.writes;
  TableIds action_tables;
  bool has_after_trigger = false;
  bool has_foreign_key = false;
  visit_statement_nodes(statement, [&](const LogicalNode& node) {
    has_after_trigger |= node.get_if<logical::Triggers>() != nullptr;
    const TableColumns* target = find_written_table(node);
    if (target == nullptr) return;
    writes.push_back(&node);
    action_tables.merge(find_action_tables(plan, node));
    has_foreign_key |=
        !target->table->foreign_keys.empty() || !target->table->referenced_columns.empty();
    scope.has_row_by_row_write |= get_write_mode(node) != logical::WriteMode::batch;
  });
  if (writes.empty()) return std::nullopt;

  absl::flat_hash_set<const LogicalNode*> early_nodes;  // They precede every write.
  if (writes.size() == 1 && !scope.has_row_by_row_write)
    visit_statement_nodes(*writes.front(),
                          [&](const LogicalNode& node) { early_nodes.insert(&node); });
  bool reads_action_table = false;
  bool has_volatile_read = false;
  const auto add_tree = [&](const LogicalNode& tree) {
    const TreeSummary summary = summarize_tree(plan, tree);
    scope.has_routine_write |= summary.has_write;
    has_volatile_read |= !summary.scans.empty() && has_volatile_expression(tree);
    reads_action_table |= std::ranges::any_of(summary.scans, [&](const logical::Scan* scan) {
      return action_tables.contains(scan->table->id);
    });
  };
  visit_statement_nodes(statement, [&](const LogicalNode& node) {
    if (early_nodes.contains(&node)) return;
    if (node.get_if<logical::Scan>() != nullptr || node.get_if<logical::Call>() != nullptr)
      return add_tree(node);
    visit_expressions(node, [&](const Expression& expression) {
      if (has_subquery(expression)) add_tree({logical::Filter{{expression}}});
    });
  });

  // A routine must not see the WITH queries that run after the main query.
  const bool may_see_later_write =
      writes.size() > 1 && (has_volatile_read || scope.has_routine_write);
  if (has_after_trigger || scope.has_row_by_row_write || reads_action_table ||
      may_see_later_write || (has_foreign_key && scope.has_routine_write)) {
    scope.materialized_query = &find_main_query(statement);
  } else if (writes.size() == 1) {
    return std::nullopt;
  }
  return scope;
}

}  // namespace interlock::sql
