#include "sql/bind/subquery_errors.h"

#include <algorithm>

#include "sql/execute/plan_compiler.h"
#include "sql/logical/node_builder.h"

namespace interlock::sql {
namespace {

bool has_at_most_one_row(const LogicalNode& node) {
  if (const auto* group = node.get_if<logical::Group>()) return group->keys.empty();
  if (const auto* limit = node.get_if<logical::Limit>();
      limit != nullptr && limit->count && limit->tie_columns.empty() &&
      limit->count->kind == ExpressionKind::constant && !limit->count->value.is_null() &&
      limit->count->value.get_integer() == 1) {
    return true;
  }
  if (node.inputs.size() != 1) return is_single_row(node);
  const auto* filter = node.get_if<logical::Filter>();
  const auto* scan = node.inputs[0].get_if<logical::Scan>();
  if (filter == nullptr || scan == nullptr) return has_at_most_one_row(node.inputs[0]);
  return std::ranges::none_of(filter->conditions, has_subquery) &&
         selects_single_row(*scan, filter->conditions);
}

// Does not consider the node's expressions.
bool is_plain_read(const LogicalNode& node) {
  if (const auto* scan = node.get_if<logical::Scan>())
    return !scan->is_for_update && !scan->is_for_share;
  return node.get_if<logical::Values>() != nullptr || node.get_if<logical::Filter>() != nullptr ||
         node.get_if<logical::Project>() != nullptr || node.get_if<logical::Join>() != nullptr ||
         node.get_if<logical::Group>() != nullptr || node.get_if<logical::Sort>() != nullptr ||
         node.get_if<logical::Limit>() != nullptr;
}

}  // namespace

bool may_fail_in_plan(const LogicalPlan& plan, const Expression& expression) {
  if (std::ranges::any_of(expression.arguments, [&](const Expression& argument) {
        return may_fail_in_plan(plan, argument);
      })) {
    return true;
  }
  if (expression.kind != ExpressionKind::subquery) {
    return (expression.kind == ExpressionKind::call || expression.kind == ExpressionKind::cast) &&
           may_fail(expression);
  }
  const Subquery& subquery = plan.subqueries[expression.index];
  if (subquery.is_call || subquery.use == SubqueryUse::session_function) return true;
  bool can_fail = may_fail_in_plan(plan, subquery.result);
  visit_tree(subquery.query, [&](const LogicalNode& node) {
    can_fail = can_fail || !is_plain_read(node);
    visit_expressions(node, [&](const Expression& value) {
      can_fail = can_fail || may_fail_in_plan(plan, value);
    });
  });
  return can_fail || (subquery.use == SubqueryUse::scalar && !has_at_most_one_row(subquery.query));
}

}  // namespace interlock::sql
