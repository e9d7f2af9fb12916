#include "sql/rewrite/join_graph.h"

#include <algorithm>
#include <iterator>

#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

using logical::JoinKind;

// True if `expression` is NULL whenever all of `columns` are.
bool is_null_with(const Expression& expression, const ColumnSet& columns) {
  const auto is_null = [&](const Expression& operand) { return is_null_with(operand, columns); };
  switch (expression.kind) {
    case ExpressionKind::column:
      return columns.contains(expression.index);
    case ExpressionKind::call:
      return expression.function->is_strict && std::ranges::any_of(expression.arguments, is_null);
    case ExpressionKind::cast:
    case ExpressionKind::logical_not:
    case ExpressionKind::in_list:
      return is_null(expression.arguments.front());
    default:
      return expression.kind >= ExpressionKind::equal &&
             expression.kind <= ExpressionKind::greater_or_equal &&
             std::ranges::any_of(expression.arguments, is_null);
  }
}

// True if `condition` cannot be true when all of `columns` are NULL.
bool rejects_nulls(const Expression& condition, const ColumnSet& columns) {
  const auto rejects = [&](const Expression& operand) { return rejects_nulls(operand, columns); };
  const std::vector<Expression>& operands = condition.arguments;
  if (condition.kind == ExpressionKind::logical_and) return std::ranges::any_of(operands, rejects);
  if (condition.kind == ExpressionKind::logical_or) return std::ranges::all_of(operands, rejects);
  if (condition.kind == ExpressionKind::logical_not &&
      operands.front().kind == ExpressionKind::is_null) {
    return is_null_with(operands.front().arguments.front(), columns);
  }
  return is_null_with(condition, columns);
}

bool rejects_null_rows(const Conditions& conditions, const LogicalNode& input) {
  const ColumnSet columns = get_output_set(input);
  return std::ranges::any_of(
      conditions, [&](const Expression& condition) { return rejects_nulls(condition, columns); });
}

void simplify_outer_join(LogicalNode& node, const Conditions& conditions) {
  JoinKind& kind = node.get_if<logical::Join>()->kind;
  if (kind == JoinKind::full) {
    const bool needs_left_row = rejects_null_rows(conditions, node.inputs[0]);
    if (!needs_left_row && !rejects_null_rows(conditions, node.inputs[1])) return;
    if (!needs_left_row) std::swap(node.inputs[0], node.inputs[1]);
    kind = JoinKind::left;
  }
  if (kind == JoinKind::left && rejects_null_rows(conditions, node.inputs[1])) {
    kind = JoinKind::inner;
  }
}

// The condition that compares a column with values that no row determines, by that column.
using Constants = absl::flat_hash_map<ColumnId, Expression>;

void add_constants(const Conditions& conditions, Constants& constants) {
  for (const Expression& condition : conditions) {
    const bool is_list =
        condition.kind == ExpressionKind::in_list || condition.kind == ExpressionKind::in_array;
    if ((condition.kind != ExpressionKind::equal && !is_list) || is_volatile(condition) ||
        count_nodes(condition) > max_inlined_node_count) {
      continue;
    }
    const auto has_column = [](const Expression& operand) {
      return contains_kind(operand, ExpressionKind::column);
    };
    const auto operand = std::ranges::find_if(condition.arguments, has_column);
    if (std::ranges::count_if(condition.arguments, has_column) == 1 &&
        operand->kind == ExpressionKind::column &&
        (!is_list || operand == condition.arguments.begin())) {
      constants.try_emplace(operand->index, condition);
    }
  }
}

// Adds what holds for each row of `node`.
void add_constants(const LogicalNode& node, Constants& constants) {
  if (const auto* filter = node.get_if<logical::Filter>()) {
    add_constants(filter->conditions, constants);
  } else if (const auto* join = node.get_if<logical::Join>()) {
    if (join->kind == JoinKind::full) return;
    if (join->kind == JoinKind::inner) add_constants(node.inputs[1], constants);
  } else if (node.get_if<logical::Project>() == nullptr &&
             node.get_if<logical::Sort>() == nullptr && node.get_if<logical::Limit>() == nullptr) {
    return;
  }
  add_constants(node.inputs.front(), constants);
}

// Copying such an expression at every level would take exponential time.
bool has_nested_subquery(const LogicalPlan& plan, const Expression& expression) {
  bool is_found = false;
  visit_nodes(expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::subquery) return;
    visit_tree(plan.subqueries[node.index].query, [&](const LogicalNode& member) {
      visit_expressions(member, [&](const Expression& root) { is_found |= has_subquery(root); });
    });
  });
  return is_found;
}

// Applies `constants` to the other side of each equality between columns in `conditions`.
void propagate_constants(const LogicalPlan& plan, Conditions& conditions, Constants& constants) {
  add_constants(conditions, constants);
  for (std::size_t previous_size = 0; previous_size != conditions.size();) {
    previous_size = conditions.size();
    for (std::size_t index = 0; index < 2 * previous_size; ++index) {
      const Expression& equality = conditions[index / 2];
      if (equality.kind != ExpressionKind::equal) continue;
      const Expression& source = equality.arguments[index % 2];
      const Expression& target = equality.arguments[1 - index % 2];
      if (source.kind != ExpressionKind::column || target.kind != ExpressionKind::column ||
          !constants.contains(source.index) || constants.contains(target.index) ||
          has_nested_subquery(plan, constants.at(source.index))) {
        continue;
      }
      Expression derived = constants.at(source.index);
      replace_columns(derived, {{source.index, target}});
      constants.emplace(target.index, derived);
      conditions.push_back(std::move(derived));
    }
  }
}

}  // namespace

bool is_reorderable(const LogicalNode& node) {
  const auto* join = node.get_if<logical::Join>();
  const auto* filter = node.get_if<logical::Filter>();
  // A volatile condition is evaluated for the rows of the place where it was written.
  if (filter != nullptr) return std::ranges::none_of(filter->conditions, is_volatile);
  return join != nullptr && join->kind != JoinKind::full;
}

void add_to_graph(LogicalNode node, JoinGraph& graph) {
  auto* join = node.get_if<logical::Join>();
  if (join != nullptr) simplify_outer_join(node, graph.conditions);
  if (!is_reorderable(node)) return graph.inputs.push_back({std::move(node)});
  if (join != nullptr && join->kind != JoinKind::inner) {
    add_to_graph(std::move(node.inputs[0]), graph);
    return graph.inputs.push_back(
        {std::move(node.inputs[1]), join->kind, std::move(join->conditions)});
  }
  // The conditions that were written deeper are evaluated first.
  Conditions& conditions =
      join != nullptr ? join->conditions : node.get_if<logical::Filter>()->conditions;
  graph.conditions.insert(graph.conditions.begin(), std::move_iterator(conditions.begin()),
                          std::move_iterator(conditions.end()));
  for (LogicalNode& input : node.inputs) add_to_graph(std::move(input), graph);
}

void derive_constants(const LogicalPlan& plan, JoinGraph& graph) {
  Constants constants;
  for (const JoinInput& input : graph.inputs) {
    if (input.kind == JoinKind::inner) add_constants(input.node, constants);
  }
  propagate_constants(plan, graph.conditions, constants);
  for (JoinInput& input : graph.inputs) {
    if (input.kind == JoinKind::inner) continue;
    Constants matched = constants;
    propagate_constants(plan, input.conditions, matched);
    // In the rows of a left join, such a column is NULL or that value. An equality rejects NULL.
    for (const ColumnId id : get_output_columns(input.node)) {
      if (matched.contains(id)) constants.try_emplace(id, matched.at(id));
    }
  }
}

}  // namespace interlock::sql
