#include "sql/expression/evaluator.h"

#include <algorithm>
#include <array>
#include <compare>
#include <deque>
#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/array_format.h"
#include "sql/types/cast.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

template <std::size_t... indexes>
Value call_function(const Expression& call, const EvaluationContext& context) {
  [[maybe_unused]] const std::array<Operand, sizeof...(indexes)> operands = {
      Operand(call.arguments[indexes], context, call.function->has_size_charge)...};
  if ((operands[indexes]->is_null() || ...) && call.function->is_strict) return {};
  const std::array<const Value*, sizeof...(indexes)> arguments = {&*operands[indexes]...};
  return call.function->implementation(
      {arguments, call.arguments, call.type.id, context.environment});
}

Value call_with_many_arguments(const Expression& call, const EvaluationContext& context) {
  std::deque<Operand> operands;
  std::vector<const Value*> arguments;
  arguments.reserve(call.arguments.size());
  for (const Expression& argument : call.arguments)
    arguments.push_back(&*operands.emplace_back(argument, context));
  if (call.function->is_strict && std::ranges::any_of(arguments, &Value::is_null)) return {};
  return call.function->implementation(
      {arguments, call.arguments, call.type.id, context.environment});
}

Value evaluate_call(const Expression& call, const EvaluationContext& context) {
  switch (call.arguments.size()) {
    case 0:
      return call_function<>(call, context);
    case 1:
      return call_function<0>(call, context);
    case 2:
      return call_function<0, 1>(call, context);
    case 3:
      return call_function<0, 1, 2>(call, context);
    default:
      return call_with_many_arguments(call, context);
  }
}

Value evaluate_comparison(const Expression& comparison, const EvaluationContext& context) {
  const Operand left(comparison.arguments[0], context);
  const Operand right(comparison.arguments[1], context);
  if (comparison.kind != ExpressionKind::is_distinct && (left->is_null() || right->is_null())) {
    return {};
  }
  const bool are_integers = left->get_kind() == ValueKind::integer && !right->is_null();
  const std::strong_ordering order = are_integers ? left->get_integer() <=> right->get_integer()
                                                  : compare_values(*left, *right) <=> 0;
  switch (comparison.kind) {
    case ExpressionKind::equal:
      return Value(order == 0);
    case ExpressionKind::less:
      return Value(order < 0);
    case ExpressionKind::less_or_equal:
      return Value(order <= 0);
    case ExpressionKind::greater:
      return Value(order > 0);
    case ExpressionKind::greater_or_equal:
      return Value(order >= 0);
    default:
      return Value(order != 0);
  }
}

// AND if `deciding_value` is false, OR if it is true.
Value evaluate_connective(const Expression& connective, const EvaluationContext& context,
                          bool deciding_value) {
  bool has_null = false;
  for (const Expression& argument : connective.arguments) {
    const Value value = evaluate_expression(argument, context);
    if (value.is_null()) {
      has_null = true;
    } else if (value.is_true() == deciding_value) {
      return Value(deciding_value);
    }
  }
  return has_null ? Value() : Value(!deciding_value);
}

Value evaluate_case(const Expression& expression, const EvaluationContext& context) {
  const std::vector<Expression>& arguments = expression.arguments;
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    if (evaluate_expression(arguments[index], context).is_true()) {
      return evaluate_expression(arguments[index + 1], context);
    }
  }
  return evaluate_expression(arguments.back(), context);
}

Value evaluate_coalesce(const Expression& expression, const EvaluationContext& context) {
  for (const Expression& argument : expression.arguments) {
    if (Value value = evaluate_expression(argument, context); !value.is_null()) return value;
  }
  return {};
}

Value evaluate_checked_let(const Expression& expression, EvaluationContext context) {
  const Value value = evaluate_expression(expression.arguments[0], context);
  context.bound_value = &value;
  evaluate_expression(expression.arguments[1], context);
  return evaluate_expression(expression.arguments[2], context);
}

// The `index` of an in_list whose items are constants in ascending order.
constexpr std::uint32_t sorted_list_marker = 1;

bool is_less(const Value& left, const Value& right) { return compare_values(left, right) < 0; }

Value evaluate_in_list(const Expression& expression, const EvaluationContext& context) {
  const Operand operand(expression.arguments[0], context);
  if (operand->is_null()) return {};
  const auto items = std::span(expression.arguments).subspan(1);
  if (expression.index == sorted_list_marker) {
    if (std::ranges::binary_search(items, *operand, is_less, &Expression::value))
      return Value(true);
    return items.back().value.is_null() ? Value() : Value(false);
  }
  bool has_null = false;
  for (const Expression& argument : items) {
    const Operand element(argument, context);
    if (compare_values(*operand, *element) == 0) return Value(true);
    has_null = has_null || element->is_null();
  }
  return has_null ? Value() : Value(false);
}

Value evaluate_in_array(const Expression& expression, const EvaluationContext& context) {
  const Operand operand(expression.arguments[0], context);
  const Operand array(expression.arguments[1], context);
  if (array->is_null()) return {};
  bool is_found = false;
  bool has_null = false;
  visit_elements(*array, [&](const Value& element) {
    has_null = has_null || element.is_null() || operand->is_null();
    is_found = is_found || (!operand->is_null() && compare_values(*operand, element) == 0);
  });
  return has_null && !is_found ? Value() : Value(is_found);
}

// Replaces a constant array that is not empty with a list, which can be sorted.
void expand_array(Expression& in_array) {
  std::vector<Expression> items;
  const Expression& array = in_array.arguments[1];
  if (array.kind != ExpressionKind::constant || array.value.is_null()) return;
  visit_elements(array.value, [&](Value element) {
    items.push_back({.type = in_array.arguments[0].type, .value = std::move(element)});
  });
  if (items.empty()) return;
  items.insert(items.begin(), std::move(in_array.arguments[0]));
  in_array.kind = ExpressionKind::in_list;
  in_array.arguments = std::move(items);
}

Value evaluate_unary(const Expression& expression, const EvaluationContext& context) {
  const Expression& argument = expression.arguments[0];
  const Operand operand(argument, context);
  if (expression.kind == ExpressionKind::is_null) return Value(operand->is_null());
  if (operand->is_null()) return {};
  if (expression.kind == ExpressionKind::logical_not) return Value(!operand->is_true());
  const bool is_exact =
      argument.type.is_integer() && (expression.type.id == TypeId::bigint ||
                                     (expression.type.id == TypeId::integer &&
                                      std::in_range<std::int32_t>(operand->get_integer())));
  if (is_exact) return Value(operand->get_integer());
  return cast_value(*operand, argument.type, expression.type,
                    static_cast<CastContext>(expression.index), context.environment);
}

}  // namespace

// Estimates the cost of one use of `value`. A function that is not linear in the sizes of its
// arguments charges the rest itself.
kv::Work Operand::estimate_work(const Value& value) {
  constexpr kv::Work wide_numeric_work{50'000};
  if (value.get_kind() >= ValueKind::string) {
    return scalar_work + string_work_per_byte * value.get_heap_bytes();
  }
  const bool is_wide =
      value.get_kind() == ValueKind::numeric && !value.get_numeric().get_coefficient();
  return is_wide ? wide_numeric_work : scalar_work;
}

Value evaluate_expression(const Expression& expression, const EvaluationContext& context) {
  switch (expression.kind) {
    case ExpressionKind::constant:
      return expression.value;
    case ExpressionKind::column:
      return context.columns[expression.index];
    case ExpressionKind::parameter:
      return context.parameters[expression.index];
    case ExpressionKind::call:
      return evaluate_call(expression, context);
    case ExpressionKind::cast:
    case ExpressionKind::logical_not:
    case ExpressionKind::is_null:
      return evaluate_unary(expression, context);
    case ExpressionKind::logical_and:
      return evaluate_connective(expression, context, false);
    case ExpressionKind::logical_or:
      return evaluate_connective(expression, context, true);
    case ExpressionKind::case_when:
      return evaluate_case(expression, context);
    case ExpressionKind::coalesce:
      return evaluate_coalesce(expression, context);
    case ExpressionKind::in_list:
      return evaluate_in_list(expression, context);
    case ExpressionKind::in_array:
      return evaluate_in_array(expression, context);
    case ExpressionKind::subquery:
      return context.subqueries->evaluate_subquery(expression, context);
    case ExpressionKind::checked_let:
      return evaluate_checked_let(expression, context);
    case ExpressionKind::bound_value:
      if (context.bound_value == nullptr) throw_malformed_encoding();
      return *context.bound_value;
    default:
      return evaluate_comparison(expression, context);
  }
}

bool evaluate_condition(const Expression& condition, const EvaluationContext& context) {
  if (condition.kind != ExpressionKind::logical_and)
    return evaluate_expression(condition, context).is_true();
  // As in PostgreSQL, a conjunct that is NULL also keeps the later ones from failing.
  return std::ranges::all_of(condition.arguments, [&](const Expression& conjunct) {
    return evaluate_condition(conjunct, context);
  });
}

void fold_constants(Expression& expression, const EvaluationContext& context) {
  rewrite_nodes(expression, [&](Expression& node) {
    const auto is_constant = [](const Expression& argument) {
      return argument.kind == ExpressionKind::constant;
    };
    if (node.kind == ExpressionKind::in_array) expand_array(node);
    if (node.kind == ExpressionKind::in_list && node.arguments.size() > 1 &&
        node.index != sorted_list_marker) {
      const auto items = std::span(node.arguments).subspan(1);
      if (std::ranges::all_of(items, is_constant)) {
        std::ranges::sort(items, is_less, &Expression::value);
        node.index = sorted_list_marker;
      }
    }
    if (is_constant(node) || node.kind == ExpressionKind::column ||
        node.kind == ExpressionKind::subquery ||
        !std::ranges::all_of(node.arguments, is_constant) || is_volatile(node) ||
        reads_clock(node)) {
      return;
    }
    try {
      node = {.type = node.type, .value = evaluate_expression(node, context)};
    } catch (const Error&) {
      return;
    }
  });
}

}  // namespace interlock::sql
