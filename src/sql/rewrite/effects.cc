#include "sql/rewrite/effects.h"

#include <algorithm>

#include "sql/bind/system_objects.h"
#include "sql/expression/builtin_function.h"
#include "sql/logical/referential_action.h"

namespace interlock::sql {
namespace {

void add_action_tables(const Catalog& catalog, std::uint64_t parent_id, TableIds& tables) {
  for (const auto& [name, child] : catalog.get_tables()) {
    for (const ForeignKey& key : child->foreign_keys) {
      if (key.parent_id == parent_id && (has_action(key, true) || has_action(key, false)) &&
          tables.insert(child->id).second) {
        add_action_tables(catalog, child->id, tables);
      }
    }
  }
}

void add_late_effects(const Catalog& catalog, bool may_write, Effects& effects) {
  effects.reads_settings = effects.changes_settings = effects.reads_sequence_state = true;
  for (const auto& [name, table] : catalog.get_tables()) {
    effects.read_tables.insert(table->id);
    if (may_write) ++effects.write_counts[table->id];
  }
}

}  // namespace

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

logical::WriteMode get_write_mode(const LogicalNode& node) {
  if (const auto* insert = node.get_if<logical::Insert>()) return insert->mode;
  const auto* modify = node.get_if<logical::Modify>();
  return modify != nullptr ? modify->mode : logical::WriteMode::batch;
}

bool may_remove_values(const LogicalNode& write, std::span<const std::uint32_t> columns) {
  const auto* modify = write.get_if<logical::Modify>();
  const std::vector<Assignment>& assignments =
      modify != nullptr ? modify->assignments : write.get_if<logical::Insert>()->assignments;
  return std::ranges::any_of(columns, [&](std::uint32_t column) {
    if (assignments.empty()) return modify != nullptr;
    return std::ranges::count(assignments, column, &Assignment::column) != 0 ||
           find_written_table(write)->table->columns[column].generated_value.has_value();
  });
}

TableIds find_action_tables(const LogicalPlan& plan, const LogicalNode& write) {
  TableIds tables;
  const TableColumns* target = find_written_table(write);
  if (target != nullptr && may_remove_values(write, target->table->referenced_columns))
    add_action_tables(*plan.catalog, target->table->id, tables);
  return tables;
}

bool uses_table(LogicalPlan& plan, LogicalNode& root) {
  bool is_found = false;
  visit_tree_and_subqueries(plan, root, [&](const LogicalNode& node) {
    is_found |= node.get_if<logical::Scan>() != nullptr || find_written_table(node) != nullptr;
  });
  return is_found;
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
      effects.reads_settings |= function->is_stable;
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
      effects.reads_settings |= plan.scope_changes != nullptr;
      effects.calls_volatile_function |=
          call->procedure && procedure::has_side_effects(*call->procedure);
      if (is_late_call(member)) add_late_effects(*plan.catalog, call->is_volatile, effects);
      for (const LogicalNode& statement : member.inputs) {
        visit_statement_nodes(statement, [&](const LogicalNode& write) {
          for (const std::uint64_t id : find_action_tables(plan, write)) ++effects.write_counts[id];
        });
      }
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
