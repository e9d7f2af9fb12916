#include "sql/rewrite/effects.h"

#include "sql/bind/system_objects.h"
#include "sql/expression/builtin_function.h"

namespace interlock::sql {

void visit_subquery_expressions(LogicalNode& node, absl::FunctionRef<void(Expression&)> visitor) {
  visit_expressions(node, [&](Expression& root) {
    rewrite_nodes(root, [&](Expression& expression) {
      if (expression.kind == ExpressionKind::subquery) visitor(expression);
    });
  });
}

void visit_tree_and_subqueries(LogicalPlan& plan, LogicalNode& node,
                               absl::FunctionRef<void(LogicalNode&)> visitor) {
  absl::flat_hash_set<std::uint32_t> seen;
  std::vector<std::uint32_t> pending;
  const auto visit_member = [&](LogicalNode& member) {
    visitor(member);
    visit_subquery_expressions(member, [&](const Expression& expression) {
      if (seen.insert(expression.index).second) pending.push_back(expression.index);
    });
  };
  visit_tree(node, visit_member);
  while (!pending.empty()) {
    Subquery& subquery = plan.subqueries[pending.back()];
    pending.pop_back();
    visit_tree(subquery.query, visit_member);
    visit_result(subquery, visit_member);
  }
}

void visit_result(Subquery& subquery, absl::FunctionRef<void(LogicalNode&)> visitor) {
  LogicalNode node{logical::Filter{}};
  Conditions& conditions = node.get_if<logical::Filter>()->conditions;
  conditions.push_back(std::move(subquery.result));
  visitor(node);
  subquery.result = std::move(conditions.front());
}

const TableColumns* find_written_table(const LogicalNode& node) {
  if (const auto* insert = node.get_if<logical::Insert>()) return insert;
  return node.get_if<logical::Modify>();
}

Effects find_effects(LogicalPlan& plan, LogicalNode& node) {
  Effects effects;
  ColumnSet defined_common_tables;
  const auto add_expression = [&](const Expression& expression) {
    if (expression.kind == ExpressionKind::parameter) effects.parameters.insert(expression.index);
    if (expression.kind == ExpressionKind::subquery) {
      const SessionFunction* function = plan.subqueries[expression.index].function;
      if (function == nullptr) return;
      effects.calls_volatile_function |= !function->is_stable;
      effects.reads_settings |= function->name == "current_setting";
      effects.changes_settings |= function->name == "set_config";
      effects.reads_sequence_state |= function->name == "currval" || function->name == "lastval";
    } else if (expression.function != nullptr) {
      effects.calls_volatile_function |= expression.function->volatility >= Volatility::clock;
    }
  };
  visit_tree_and_subqueries(plan, node, [&](const LogicalNode& member) {
    visit_expressions(member, [&](const Expression& root) { visit_nodes(root, add_expression); });
    if (const auto* scan = member.get_if<logical::Scan>()) {
      effects.read_tables.insert(scan->table->id);
    } else if (const TableColumns* target = find_written_table(member)) {
      ++effects.write_counts[target->table->id];
    } else if (const auto* call = member.get_if<logical::Call>()) {
      effects.calls_volatile_function |=
          call->procedure && procedure::has_side_effects(*call->procedure);
    } else if (const auto* reference = member.get_if<logical::TableReference>()) {
      effects.referenced_common_tables.insert(reference->table_index);
    } else if (const auto* with = member.get_if<logical::With>()) {
      defined_common_tables.insert(with->table_index);
    } else if (const auto* recursion = member.get_if<logical::Recursion>()) {
      defined_common_tables.insert(recursion->table_index);
    }
  });
  for (const std::uint32_t index : defined_common_tables) {
    effects.referenced_common_tables.erase(index);
  }
  return effects;
}

}  // namespace interlock::sql
