#include "sql/rewrite/decorrelation.h"

#include <algorithm>

#include "sql/expression/expression_builder.h"
#include "sql/logical/tree_summary.h"
#include "sql/rewrite/estimation.h"

namespace interlock::sql {
namespace {

using logical::JoinKind;

// Moves the conditions that use `outer_columns` from the top of the tree to `pulled`.
void pull_up_conditions(LogicalNode& node, const ColumnSet& outer_columns, Conditions& pulled) {
  const auto pull_up = [&](Conditions& conditions) {
    std::erase_if(conditions, [&](const Expression& condition) {
      if (!uses_any(condition, outer_columns)) return false;
      pulled.push_back(condition);
      return true;
    });
  };
  auto* filter = node.get_if<logical::Filter>();
  auto* join = node.get_if<logical::Join>();
  if (filter == nullptr && node.get_if<logical::Project>() == nullptr &&
      (join == nullptr || join->kind == JoinKind::full)) {
    return;
  }
  pull_up_conditions(node.inputs[0], outer_columns, pulled);
  if (join != nullptr && join->kind == JoinKind::inner) {
    pull_up_conditions(node.inputs[1], outer_columns, pulled);
    pull_up(join->conditions);
  }
  if (filter == nullptr) return;
  pull_up(filter->conditions);
  if (filter->conditions.empty()) node = LogicalNode(std::move(node.inputs[0]));
}

// Hashing a join of several tables reads them whole, while a correlated run can use an index.
bool benefits_from_correlation(const LogicalNode& node, const Conditions& conditions) {
  std::vector<const Expression*> pointers;
  for (const Expression& condition : conditions) pointers.push_back(&condition);
  bool has_search = false;
  visit_tree(node, [&](const LogicalNode& member) {
    has_search |= member.get_if<logical::Scan>() != nullptr &&
                  estimate_node(member, pointers).cost < estimate_node(member).cost;
  });
  return has_search && find_scan(node) == nullptr;
}

std::optional<JoinInput> convert_subquery(const Subquery& subquery, const Expression& test,
                                          bool is_negated) {
  // NOT IN is not an anti join: it is NULL if the subquery returns a NULL.
  if ((subquery.use != SubqueryUse::exists && (subquery.use != SubqueryUse::any || is_negated)) ||
      is_volatile(test) || !contains_kind(test, ExpressionKind::column) ||
      has_volatile_expression(subquery.query)) {
    return std::nullopt;
  }
  ColumnValues arguments;
  for (std::size_t index = 0; index < subquery.inputs.size(); ++index) {
    arguments[subquery.inputs[index]] = test.arguments[index];
  }
  JoinInput input{subquery.query, is_negated ? JoinKind::anti : JoinKind::semi};
  // A subquery inside it runs again only if its arguments change, so they may become columns.
  visit_tree(input.node, [&](LogicalNode& node) {
    visit_expressions(node, [&](Expression& root) { replace_columns(root, arguments); });
  });
  pull_up_conditions(input.node, find_free_columns(input.node), input.conditions);
  if (!find_free_columns(input.node).empty() ||
      benefits_from_correlation(input.node, input.conditions)) {
    return std::nullopt;
  }
  if (subquery.use == SubqueryUse::any) {
    Expression result = subquery.result;
    replace_columns(result, arguments);
    append_conjuncts(std::move(result), input.conditions);
  }
  return input;
}

// Returns the side of the equality `condition` that alone uses `columns`, and uses nothing else.
Expression* find_key(Expression& condition, const ColumnSet& columns) {
  for (std::size_t side = 0; condition.kind == ExpressionKind::equal && side < 2; ++side) {
    Expression& key = condition.arguments[side];
    if (std::ranges::includes(columns, find_columns(key)) &&
        !uses_any(condition.arguments[1 - side], columns)) {
      return &key;
    }
  }
  return nullptr;
}

bool should_drive_join(const LogicalPlan& plan, const JoinGraph& graph,
                       const JoinInput& semi_input) {
  // With SKIP LOCKED any lookup is better than a scan, which would wait for the skipped rows.
  const bool skips_rows = std::ranges::count(summarize_tree(plan, semi_input.node).scans,
                                             LockWait::skip, &logical::Scan::lock_wait) != 0;
  const double key_count = skips_rows ? 1 : estimate_node(semi_input.node).row_count;
  return std::ranges::any_of(graph.inputs, [&](const JoinInput& input) {
    const logical::Scan* scan = find_scan(input.node);
    if (input.kind != JoinKind::inner || scan == nullptr) return false;
    std::vector<const Expression*> conditions;
    for (const Expression& condition : semi_input.conditions) conditions.push_back(&condition);
    return key_count * estimate_node(input.node, conditions).cost < estimate_node(input.node).cost;
  });
}

}  // namespace

void convert_subqueries_to_joins(LogicalPlan& plan, std::span<const int> reference_counts,
                                 JoinGraph& graph) {
  std::erase_if(graph.conditions, [&](const Expression& condition) {
    const bool is_negated = condition.kind == ExpressionKind::logical_not;
    const Expression& test = is_negated ? condition.arguments.front() : condition;
    if (test.kind != ExpressionKind::subquery || reference_counts[test.index] != 1) return false;
    std::optional<JoinInput> input =
        convert_subquery(plan.subqueries[test.index], test, is_negated);
    if (!input) return false;
    graph.inputs.push_back(std::move(*input));
    plan.subqueries[test.index] = {};
    return true;
  });
}

void convert_semi_joins(LogicalPlan& plan, JoinGraph& graph) {
  for (JoinInput& input : graph.inputs) {
    if (input.kind != JoinKind::semi || !should_drive_join(plan, graph, input)) continue;
    const ColumnSet columns = get_output_set(input.node);
    Conditions conditions = input.conditions;
    logical::Group group;
    for (Expression& condition : conditions) {
      Expression* key = find_key(condition, columns);
      if (key == nullptr) break;
      const Expression column = make_column(plan.allocate_columns(), key->type);
      group.keys.push_back({column.index, std::exchange(*key, column)});
    }
    // A Group without keys has a row even if its input has none.
    if (group.keys.empty() || group.keys.size() != conditions.size()) continue;
    std::ranges::move(conditions, std::back_inserter(graph.conditions));
    input = {make_logical_node(std::move(group), std::move(input.node))};
  }
}

}  // namespace interlock::sql
