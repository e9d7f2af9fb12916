#include "sql/rewrite/inlining.h"

#include <algorithm>

#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/logical/scope_changes.h"
#include "sql/logical/tree_summary.h"
#include "sql/parse/nodes.h"
#include "sql/rewrite/effects.h"
#include "sql/rewrite/invariant_sources.h"

namespace interlock::sql {
namespace {

// Returns the column of `node` if it is a SELECT of one expression without FROM, otherwise nullptr.
ComputedColumn* find_single_expression(LogicalNode& node) {
  auto* project = node.get_if<logical::Project>();
  const bool is_single =
      project != nullptr && project->columns.size() == 1 && is_single_row(node.inputs.front());
  return is_single ? &project->columns.front() : nullptr;
}

logical::Call* find_call(LogicalPlan& plan, const Expression& expression) {
  if (expression.kind != ExpressionKind::subquery) return nullptr;
  Subquery& subquery = plan.subqueries[expression.index];
  return subquery.is_call ? subquery.query.get_if<logical::Call>() : nullptr;
}

void inline_call(LogicalPlan& plan, Expression& expression) {
  const logical::Call* call = find_call(plan, expression);
  if (call == nullptr || !call->returns_rows || call->procedure) return;
  std::vector<LogicalNode>& body = plan.subqueries[expression.index].query.inputs;
  const ComputedColumn* result = body.size() == 1 ? find_single_expression(body.front()) : nullptr;
  // A subquery reads the parameters of its routine directly.
  if (result == nullptr || contains_kind(result->value, ExpressionKind::subquery) ||
      count_nodes(result->value) > max_inlined_node_count) {
    return;
  }
  // Only a statement that runs has its names and privileges verified after a scope change.
  if (const auto& assumptions = call->statements.front().assumptions;
      plan.scope_changes &&
      (!assumptions->privileges.empty() ||
       std::ranges::count(assumptions->names, NameKind::type, &ResolvedName::kind) != 0)) {
    return;
  }
  ColumnValues arguments;
  for (std::size_t index = 0; index < call->arguments.size(); ++index) {
    const ColumnId id = call->arguments[index].id;
    const Expression& argument = arguments[id] = expression.arguments[index];
    std::size_t use_count = 0;
    visit_nodes(result->value, [&](const Expression& node) {
      if (node.kind == ExpressionKind::parameter && node.index == id) ++use_count;
    });
    if (use_count > 1 &&
        (is_volatile(argument) || contains_kind(argument, ExpressionKind::subquery))) {
      return;
    }
    if (use_count * count_nodes(argument) > max_inlined_node_count) return;
  }
  expression = result->value;
  replace_columns(expression, arguments);
}

// The executor runs a Call without suspending an expression, so COMMIT can join its last round.
void expose_call(LogicalPlan& plan, LogicalNode& statement) {
  ComputedColumn* column = find_single_expression(statement);
  logical::Call* call = column != nullptr ? find_call(plan, column->value) : nullptr;
  if (call == nullptr) return;
  for (std::size_t index = 0; index < call->arguments.size(); ++index) {
    call->arguments[index].value = std::move(column->value.arguments[index]);
  }
  Subquery subquery = std::exchange(plan.subqueries[column->value.index], {});
  column->value = std::move(subquery.result);
  statement.inputs.front() = std::move(subquery.query);
}

// True if `node` reads `reference` exactly once, row by row, and a Limit may stop it early.
bool is_limited_source(const LogicalNode& node, const LogicalNode& reference, bool is_limited) {
  if (&node == &reference) return is_limited;
  const bool is_limit = node.get_if<logical::Limit>() != nullptr;
  return (is_limit || node.get_if<logical::Project>() != nullptr ||
          node.get_if<logical::Filter>() != nullptr) &&
         is_limited_source(node.inputs.front(), reference, is_limited || is_limit);
}

// True if a Limit reads `reference` through a Filter whose scalar subqueries can be probed before
// the WITH query of `node` has the side effects of a row. Inlined, it then computes no unneeded row
// and takes no round for each. See GatewayCompiler::probe_before_side_effects().
bool has_early_probe(LogicalPlan& plan, LogicalNode& node, const LogicalNode& reference) {
  LogicalNode& query = node.inputs[0];
  const auto* project = query.get_if<logical::Project>();
  if (project == nullptr || !is_limited_source(node.inputs[1], reference, false) ||
      !summarize_tree(plan, query).has_side_effects ||
      summarize_tree(plan, query.inputs[0]).has_side_effects ||
      !find_effects(plan, query).write_counts.empty()) {
    return false;
  }
  bool can_probe = true;
  const LogicalNode* parent = &node.inputs[1];
  for (; parent->inputs.data() != &reference; parent = parent->inputs.data()) {
    visit_expressions(*parent, [&](const Expression& root) { can_probe &= !has_subquery(root); });
  }
  const auto* filter = parent->get_if<logical::Filter>();
  if (filter == nullptr || std::ranges::none_of(filter->conditions, has_subquery)) return false;
  ColumnSet used_columns;
  for (const Expression& condition : filter->conditions) {
    used_columns.merge(find_columns(condition));
    visit_nodes(condition, [&](const Expression& part) {
      can_probe &= part.kind != ExpressionKind::subquery ||
                   plan.subqueries[part.index].use == SubqueryUse::scalar;
    });
  }
  const ColumnIds& columns = reference.get_if<logical::TableReference>()->columns;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const auto computed = std::ranges::find(
        project->columns, node.get_if<logical::With>()->columns[index], &ComputedColumn::id);
    can_probe &= !used_columns.contains(columns[index]) || computed == project->columns.end() ||
                 (!is_volatile(computed->value) && !has_subquery(computed->value));
  }
  return can_probe;
}

// True if `node` reads `reference` exactly once, and writes each row before it reads the next.
bool is_row_by_row_source(const LogicalNode& node, const LogicalNode& reference) {
  bool is_below_write = false;
  const LogicalNode* source = &node;
  for (; !source->inputs.empty(); source = &source->inputs.front())
    is_below_write |= get_write_mode(*source) != logical::WriteMode::batch;
  return is_below_write && source == &reference;
}

// The joins of a WITH query that stays may read ahead, where PostgreSQL computes only the rows that
// are read. That differs if it calls a function that writes, and a Limit stops reading it.
void refuse_partial_reads_of_writes(LogicalPlan& plan, LogicalNode& node) {
  const auto* with = node.get_if<logical::With>();
  if (with == nullptr || with->is_eager || with->is_incremental ||
      find_effects(plan, node.inputs[0]).write_counts.empty()) {
    return;
  }
  visit_tree_and_subqueries(plan, node.inputs[1], [&](LogicalNode& member) {
    refuse_if(member.get_if<logical::Limit>() != nullptr &&
                  find_effects(plan, member).referenced_common_tables.contains(with->table_index),
              "LIMIT over a materialized WITH query that calls a function that writes");
  });
}

// `is_repeated` is true if `node` runs for each row of an outer query.
void inline_common_tables(LogicalPlan& plan, LogicalNode& node, bool is_repeated) {
  for (LogicalNode& input : node.inputs) {
    inline_common_tables(
        plan, input,
        node.get_if<logical::Call>() == nullptr && (is_repeated || repeats_input(node, input)));
  }
  auto* with = node.get_if<logical::With>();
  if (with == nullptr || with->is_eager) return;
  const auto is_reference = [&](const LogicalNode& member) {
    const auto* reference = member.get_if<logical::TableReference>();
    return reference != nullptr && reference->table_index == with->table_index;
  };
  std::size_t reference_count = 0;
  visit_tree_and_subqueries(plan, node.inputs[1], [&](const LogicalNode& member) {
    if (is_reference(member)) ++reference_count;
  });
  if (reference_count > 1 || (reference_count == 0 && with->is_materialized)) return;
  if (reference_count == 1) {
    // A subquery cannot see the columns of this tree, so a reference inside one stays.
    LogicalNode* reference = nullptr;
    visit_tree(node.inputs[1], [&](LogicalNode& member) {
      if (is_reference(member)) reference = &member;
    });
    if (reference == nullptr) return;
    const bool feeds_write = is_row_by_row_source(node.inputs[1], *reference);
    if (with->is_materialized && !feeds_write && !has_early_probe(plan, node, *reference)) return;
    bool is_fence = with->is_materialized || has_volatile_expression(node.inputs[0]);
    visit_tree(node.inputs[0], [&](LogicalNode& member) {
      if (member.get_if<logical::Project>() == nullptr) return;
      visit_expressions(member,
                        [&](const Expression& root) { is_fence |= is_declared_volatile(root); });
    });
    if (is_fence) {
      // As in PostgreSQL, only the rows that are read are computed. No condition passes a Limit.
      if (!feeds_write && !is_limited_source(node.inputs[1], *reference, false)) return;
      if (is_repeated && has_volatile_expression(node.inputs[0])) {
        with->is_incremental = summarize_tree(plan, node.inputs[0]).has_side_effects;
        return;  // See hoist_invariant_sources().
      }
      node.inputs[0] = make_logical_node(logical::Limit{}, std::move(node.inputs[0]));
    }
    const ColumnIds& columns = reference->get_if<logical::TableReference>()->columns;
    std::vector<ComputedColumn> copies;
    copies.reserve(columns.size());
    for (std::size_t index = 0; index < columns.size(); ++index) {
      copies.push_back({columns[index], make_column(with->columns[index], with->types[index])});
    }
    *reference = make_project(std::move(node.inputs[0]), std::move(copies));
  }
  node = LogicalNode(std::move(node.inputs[1]));
}

}  // namespace

void inline_routines(LogicalPlan& plan) {
  if (plan.subqueries.empty()) return;
  const auto inline_calls = [&](LogicalNode& node) {
    rewrite_expressions(node, [&](Expression& expression) { inline_call(plan, expression); });
    visit_tree(node, [&](LogicalNode& member) {
      if (member.get_if<logical::Call>() == nullptr) return;
      for (LogicalNode& statement : member.inputs) expose_call(plan, statement);
    });
  };
  // A subquery precedes those that contain it.
  for (Subquery& subquery : plan.subqueries) inline_calls(subquery.query);
  inline_calls(plan.root);
  expose_call(plan, plan.root);
}

void inline_common_tables(LogicalPlan& plan) {
  for (Subquery& subquery : plan.subqueries)
    inline_common_tables(plan, subquery.query, is_correlated(subquery));
  inline_common_tables(plan, plan.root, false);
  visit_tree_and_subqueries(plan, plan.root,
                            [&](LogicalNode& node) { refuse_partial_reads_of_writes(plan, node); });
}

}  // namespace interlock::sql
