#include "sql/plan/clock_conditions.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <string_view>
#include <vector>

#include "sql/execute/plan_compiler.h"
#include "sql/expression/builtin_function.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

bool reads_start_time(const Expression& expression) {
  static constexpr std::array<std::string_view, 5> names = {
      "statement_timestamp", "transaction_timestamp", "now", "localtimestamp", "localtime"};
  bool is_found = false;
  visit_nodes(expression, [&](const Expression& node) {
    is_found |= node.function != nullptr && std::ranges::count(names, node.function->name) != 0;
  });
  return is_found;
}

// True if `value` reads the clock once, and only shifts, scales, rounds or converts it.
bool is_shifted_clock(const Expression& value) {
  if (value.function != nullptr && value.function->volatility == Volatility::clock) return true;
  if (std::ranges::count_if(value.arguments, reads_clock) != 1) return false;
  if (value.kind == ExpressionKind::call) {
    const std::string_view name = value.function->name;
    const Expression& first = value.arguments.front();
    const bool is_epoch = (name == "extract" || name == "date_part") &&
                          first.kind == ExpressionKind::constant && !first.value.is_null() &&
                          first.value.get_string() == "epoch";
    static constexpr auto monotonic_names = std::to_array<std::string_view>(
        {"+", "-", "*", "timezone", "date_trunc", "floor", "ceil", "ceiling"});
    const bool is_monotonic_in_first = name == "/" || name == "round" || name == "trunc" ||
                                       (name == "age" && value.arguments.size() == 2);
    if (!is_epoch && std::ranges::count(monotonic_names, name) == 0 &&
        !(is_monotonic_in_first && reads_clock(first))) {
      return false;
    }
  } else if (value.kind != ExpressionKind::cast) {
    return false;
  }
  return is_shifted_clock(*std::ranges::find_if(value.arguments, reads_clock));
}

// True if `condition` uses the clock only to test whether a time of the row has passed.
bool is_deadline_test(const logical::Scan& scan, const Expression& condition) {
  if (!reads_clock(condition)) return true;
  switch (condition.kind) {
    case ExpressionKind::logical_and:
    case ExpressionKind::logical_or:
    case ExpressionKind::logical_not:
      return std::ranges::all_of(condition.arguments, [&](const Expression& operand) {
        return is_deadline_test(scan, operand);
      });
    case ExpressionKind::is_distinct:  // IS TRUE and the like.
      return condition.arguments[1].kind == ExpressionKind::constant &&
             is_deadline_test(scan, condition.arguments[0]);
    case ExpressionKind::less:
    case ExpressionKind::less_or_equal:
    case ExpressionKind::greater:
    case ExpressionKind::greater_or_equal:
      return std::ranges::any_of(find_columns(condition),
                                 [&](ColumnId id) { return scan.contains(id); }) &&
             !reads_start_time(condition) &&
             std::ranges::count_if(condition.arguments, reads_clock) == 1 &&
             is_shifted_clock(*std::ranges::find_if(condition.arguments, reads_clock));
    default:
      return false;
  }
}

}  // namespace

ClockConditions::ClockConditions(const LogicalPlan& plan, ClusterVersion version)
    : version_(version) {
  add_query(plan.root);
  for (const Subquery& subquery : plan.subqueries) add_query(subquery.query);
}

void ClockConditions::add_query(const LogicalNode& query) {
  std::vector<ColumnId> scans;
  bool has_volatile_call = false;
  visit_statement_nodes(query, [&](const LogicalNode& node) {
    if (const auto* scan = node.get_if<logical::Scan>()) scans.push_back(scan->first_column);
    const auto* call = node.get_if<logical::Call>();
    if (call != nullptr || node.get_if<logical::Triggers>() != nullptr) {
      has_volatile_call |= call != nullptr && call->is_volatile;
      for (std::size_t index = call != nullptr ? 0 : 1; index < node.inputs.size(); ++index)
        add_query(node.inputs[index]);
    }
    visit_expressions(node, [&](const Expression& root) {
      visit_nodes(root, [&](const Expression& part) {
        has_volatile_call |= part.kind == ExpressionKind::subquery && part.value.is_true();
      });
    });
  });
  if (has_volatile_call) delayed_scans_.insert(scans.begin(), scans.end());
}

bool ClockConditions::needs_running_clock(const logical::Scan& scan,
                                          const Expression& condition) const {
  return reads_clock(condition) &&
         (delayed_scans_.contains(scan.first_column) || !is_deadline_test(scan, condition));
}

bool ClockConditions::is_gateway_condition(const logical::Scan& scan,
                                           const Expression& condition) const {
  return has_site_clock(scan) ? needs_running_clock(scan, condition) : reads_clock(condition);
}

bool ClockConditions::needs_gateway(const logical::Scan& scan, const Conditions& conditions) const {
  if (!has_site_clock(scan)) return std::ranges::any_of(conditions, reads_clock);
  return std::ranges::any_of(
             conditions,
             [&](const Expression& condition) { return needs_running_clock(scan, condition); }) &&
         !selects_single_row(scan, conditions);
}

}  // namespace interlock::sql
