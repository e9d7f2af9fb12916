#include "sql/execute/cutoff_plan.h"

#include <algorithm>
#include <ranges>

#include "sql/execute/plan_compiler.h"

namespace interlock::sql {
namespace {

// True if it matters which rows the tree computes, apart from its result.
bool has_row_effects(const LogicalPlan& plan, const LogicalNode& node) {
  const TreeSummary summary = summarize_tree(plan, node);
  const auto has_volatile_query = [&](std::uint32_t index) {
    return has_volatile_expression(plan.subqueries[index].query);
  };
  const auto has_locking_clause = [](const logical::Scan* scan) {
    return scan->is_for_update || scan->is_for_share || scan->lock_wait != LockWait::wait;
  };
  return has_volatile_expression(node) ||
         std::ranges::any_of(summary.subqueries, has_volatile_query) ||
         std::ranges::any_of(summary.scans, has_locking_clause);
}

}  // namespace

CutoffPlan plan_cutoff(const LogicalPlan& plan, const LogicalNode& sort, ColumnId bound_column) {
  CutoffPlan result;
  if (has_row_effects(plan, sort)) return result;
  const std::vector<SortKey>& keys = sort.get_if<logical::Sort>()->keys;
  ColumnSet used_columns;
  for (const SortKey& key : keys) used_columns.insert(key.column);
  const auto is_used = [&](ColumnId column) { return used_columns.contains(column); };
  std::vector<ComputedColumn> key_columns;  // From the top down.
  for (const LogicalNode* node = sort.inputs.data();; node = node->inputs.data()) {
    if (const auto* project = node->get_if<logical::Project>()) {
      for (const ComputedColumn& column : project->columns | std::views::reverse) {
        if (!is_used(column.id)) continue;
        if (has_subquery(column.value)) return result;
        add_used_columns(column.value, used_columns);
        key_columns.push_back(column);
      }
    } else if (const auto* join = node->get_if<logical::Join>()) {
      if (join->kind == logical::JoinKind::full ||
          std::ranges::any_of(get_output_columns(node->inputs[1]), is_used)) {
        return result;
      }
      result.joins.push_back(node);
      result.cutoff = std::make_shared<const SortCutoff>(
          SortCutoff{keys, {key_columns.rbegin(), key_columns.rend()}, bound_column});
    } else if (node->get_if<logical::Filter>() == nullptr) {
      return result;
    }
  }
}

}  // namespace interlock::sql
