#include "sql/plan/program_builder.h"

#include "sql/expression/expression_builder.h"
#include "sql/plan/gateway_operators.h"

namespace interlock::sql {
namespace {

// Nested subqueries that each use a column twice would double the size at every level.
constexpr std::size_t max_copied_node_count = 2000;

}  // namespace

void FlatPipeline::add_node(const LogicalNode& node) {
  if (const auto* filter = node.get_if<logical::Filter>()) {
    add_node(node.inputs[0]);
    for (const Expression& condition : filter->conditions) conditions_.push_back(expand(condition));
  } else if (const auto* project = node.get_if<logical::Project>()) {
    add_node(node.inputs[0]);
    for (const auto& [id, value] : project->columns) {
      is_valid_ &= !is_declared_volatile(value) || !contains_kind(value, ExpressionKind::subquery);
      is_valid_ &= !reads_clock(value);
      Expression expanded = expand(value);
      definitions_.emplace(id, std::move(expanded));
    }
  } else {
    source_ = &node;
  }
}

Expression FlatPipeline::expand(Expression expression) {
  const bool is_only_column = expression.kind == ExpressionKind::column;
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind != ExpressionKind::column || !is_valid_) return;
    const auto definition = definitions_.find(node.index);
    if (definition == definitions_.end()) return;
    const Expression& value = definition->second;
    if (is_volatile(value)) is_valid_ = expanded_volatile_columns_.insert(node.index).second;
    if (!is_only_column) {
      visit_nodes(value,
                  [&](const Expression& part) { copied_node_count_ += part.arguments.size(); });
    }
    is_valid_ &= copied_node_count_ <= max_copied_node_count;
    node = value;
  });
  return expression;
}

bool SubqueryExtractor::can_extract(const Expression& expression,
                                    absl::FunctionRef<bool(ColumnId)> is_row_column, Policy policy,
                                    bool is_conditional) const {
  if (expression.kind == ExpressionKind::subquery) {
    if (std::ranges::any_of(find_columns(expression), is_row_column)) return false;
    if (is_volatile(expression)) return policy == Policy::certain && !is_conditional;
    // Such as current_user, which cannot fail.
    const bool is_harmless = expression.arguments.empty() &&
                             compiler_.get_plan().subqueries[expression.index].function != nullptr;
    return !is_conditional || is_harmless || policy == Policy::forced;
  }
  // PostgreSQL promises no order for the operands of AND and OR, but keeps it without a table.
  const bool has_branches =
      expression.kind == ExpressionKind::case_when || expression.kind == ExpressionKind::coalesce ||
      (policy == Policy::certain && (expression.kind == ExpressionKind::logical_and ||
                                     expression.kind == ExpressionKind::logical_or));
  for (const Expression& argument : expression.arguments) {
    if (!can_extract(argument, is_row_column, policy, is_conditional)) return false;
    is_conditional |= has_branches;
  }
  return true;
}

void SubqueryExtractor::replace_subqueries(Expression& expression, bool is_guarded) {
  if (expression.kind != ExpressionKind::subquery) {
    for (Expression& argument : expression.arguments) replace_subqueries(argument, is_guarded);
    return;
  }
  if (is_guarded) {
    auto entry = std::ranges::find_if(
        guarded_subqueries_, [&](const auto& other) { return other.first.value == expression; });
    if (entry == guarded_subqueries_.end()) {
      entry = guarded_subqueries_.insert(
          entry, {{compiler_.allocate_column(), expression}, compiler_.allocate_column()});
    }
    const Expression value = make_parameter(entry->first.id, expression.type);
    const Expression error = make_parameter(entry->second, TypeId::text);
    expression = make_guarded_value(value, error);
    return;
  }
  auto entry = std::ranges::find(subqueries_, expression, &ComputedColumn::value);
  if (entry == subqueries_.end()) {
    entry = subqueries_.insert(entry, {compiler_.allocate_column(), expression});
  }
  expression = make_parameter(entry->id, expression.type);
}

bool SubqueryExtractor::extract(Expression& expression,
                                absl::FunctionRef<bool(ColumnId)> is_row_column, Policy policy) {
  if (!can_extract(expression, is_row_column, policy, false)) return false;
  replace_subqueries(expression, false);
  return true;
}

bool SubqueryExtractor::extract_guarded(Expression& expression,
                                        absl::FunctionRef<bool(ColumnId)> is_row_column) {
  if (!can_extract(expression, is_row_column, Policy::forced, false)) return false;
  replace_subqueries(expression, true);
  return true;
}

OperatorPointer SubqueryExtractor::add_subqueries(OperatorPointer input,
                                                  std::optional<Continuation> input_work) {
  for (auto& [value, error] : guarded_subqueries_)
    input = make_guarded_subquery(std::move(input), std::move(value), error);
  return add_leading_subqueries(std::move(input), std::move(subqueries_), input_work);
}

}  // namespace interlock::sql
