// Window functions, and the methods of ExpressionBinder for them.

#include <algorithm>
#include <array>

#include "base/stack_guard.h"
#include "sql/bind/column_origins.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/window.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/window_frame.h"

namespace interlock::sql {
namespace {

using Kind = logical::WindowFunctionKind;

struct WindowFunctionInfo {
  std::string_view name;
  Kind kind;
  std::size_t min_argument_count;
  std::size_t max_argument_count;
  TypeId result_type;  // `unknown` stands for the type of the first argument.
};

constexpr auto window_functions = std::to_array<WindowFunctionInfo>({
    {"row_number", Kind::row_number, 0, 0, TypeId::bigint},
    {"rank", Kind::rank, 0, 0, TypeId::bigint},
    {"dense_rank", Kind::dense_rank, 0, 0, TypeId::bigint},
    {"percent_rank", Kind::percent_rank, 0, 0, TypeId::double_precision},
    {"cume_dist", Kind::cume_dist, 0, 0, TypeId::double_precision},
    {"ntile", Kind::ntile, 1, 1, TypeId::integer},
    {"lag", Kind::lag, 1, 3, TypeId::unknown},
    {"lead", Kind::lead, 1, 3, TypeId::unknown},
    {"first_value", Kind::first_value, 1, 1, TypeId::unknown},
    {"last_value", Kind::last_value, 1, 1, TypeId::unknown},
    {"nth_value", Kind::nth_value, 2, 2, TypeId::unknown},
});

const WindowFunctionInfo* find_window_function(std::string_view name) {
  const auto info = std::ranges::find(window_functions, name, &WindowFunctionInfo::name);
  return info == window_functions.end() ? nullptr : &*info;
}

// Converts `arguments` to the types that the function takes, and returns the type of its result.
Type resolve_arguments(ExpressionBinder& binder, const WindowFunctionInfo& info,
                       std::vector<Expression>& arguments) {
  std::vector<TypeId> types;
  types.reserve(arguments.size());
  for (const Expression& argument : arguments) types.push_back(argument.type.id);
  const auto convert_argument = [&](std::size_t index, Type type) {
    if (index >= arguments.size()) return;
    if (!can_cast(types[index], type.id, CastContext::implicit)) {
      throw_undefined_function(info.name, types);
    }
    arguments[index] =
        binder.cast_expression(std::move(arguments[index]), type, CastContext::implicit);
  };
  if (arguments.size() < info.min_argument_count || arguments.size() > info.max_argument_count) {
    throw_undefined_function(info.name, types);
  }
  if (info.result_type != TypeId::unknown) {
    convert_argument(0, TypeId::integer);
    return info.result_type;
  }
  const Type type = find_common_type(
      std::array{arguments[0].type, arguments[arguments.size() == 3 ? 2 : 0].type}, info.name);
  convert_argument(0, type);
  convert_argument(1, TypeId::integer);
  convert_argument(2, type);
  return type;
}

const PgQuery__WindowDef& get_named_window(NodeList windows, std::string_view name) {
  const auto has_name = [&](const Node* node) { return node->window_def->name == name; };
  const auto count = std::ranges::count_if(windows, has_name);
  if (count == 1) return *(*std::ranges::find_if(windows, has_name))->window_def;
  if (count == 0) throw_error(error_code::undefined_object, "window \"{}\" does not exist", name);
  throw_error(error_code::windowing_error, "window \"{}\" is already defined", name);
}

bool have_same_window(const BindContext& context, const WindowCall& left, const WindowCall& right) {
  const auto are_equivalent = std::bind_front(&BindContext::are_equivalent, &context);
  return std::ranges::equal(left.partition_keys, right.partition_keys, are_equivalent) &&
         std::ranges::equal(left.order_keys, right.order_keys, are_equivalent) &&
         std::ranges::equal(left.order, right.order, [](SortKey first, SortKey second) {
           return first.is_descending == second.is_descending &&
                  first.is_nulls_first == second.is_nulls_first;
         });
}

}  // namespace

bool is_window_function(std::string_view name) { return find_window_function(name) != nullptr; }

void WindowCall::list_expressions(std::vector<Expression*>& expressions) {
  for (std::vector<Expression>* list : {&function.arguments, &partition_keys, &order_keys}) {
    for (Expression& expression : *list) expressions.push_back(&expression);
  }
  if (function.aggregate) expressions.push_back(&function.aggregate->argument);
}

Expression ExpressionBinder::bind_window_call(std::string_view name,
                                              const PgQuery__FuncCall& call) {
  if (clause_.window_calls == nullptr) {
    throw_error(error_code::windowing_error, "window functions are not allowed in {}",
                clause_.name);
  }
  refuse_if(call.agg_distinct != 0 || call.n_agg_order != 0,
            "DISTINCT or ORDER BY in a window function's arguments");
  ExpressionBinder binder(context_, scope_,
                          {.name = "a window function call",
                           .allows_subqueries = true,
                           .aggregation = clause_.aggregation,
                           .named_windows = clause_.named_windows});
  WindowCall window_call;
  logical::WindowFunction& function = window_call.function;
  AggregatePlan plan;
  if (is_aggregate_function(name)) {
    plan = binder.bind_aggregate_call(name, call);
    function.aggregate = plan.aggregate;
    window_call.type = function.aggregate->type;
  } else if (const WindowFunctionInfo* info = find_window_function(name)) {
    refuse_if(call.agg_filter != nullptr, "FILTER for a window function that is no aggregate");
    function.kind = info->kind;
    function.arguments = binder.bind_list({call.args, call.n_args});
    window_call.type = resolve_arguments(binder, *info, function.arguments);
  } else {
    make_call(name, binder.bind_list({call.args, call.n_args}));
    throw_error(error_code::wrong_object_type,
                "OVER specified, but {} is not a window function nor an aggregate function", name);
  }
  binder.bind_window_definition(is_set(call.over->name)
                                    ? get_named_window(clause_.named_windows, call.over->name)
                                    : *call.over,
                                window_call);

  std::vector<WindowCall>& calls = *clause_.window_calls;
  check_target_count(calls.size());
  // DISTINCT needs a call in ORDER BY to be the same column as the one in the select list.
  const auto is_equal = [&](const WindowCall& other) {
    function.result = other.function.result;
    return function == other.function && have_same_window(context_, window_call, other);
  };
  // The results lag(a::int) and lag(a) may differ in their domain.
  auto equal_call = std::ranges::find_if(calls, [&](const WindowCall& other) {
    return is_equal(other) &&
           std::ranges::equal(function.arguments, other.function.arguments, have_same_marks);
  });
  if (equal_call == calls.end() && clause_.name != "SELECT")
    equal_call = std::ranges::find_if(calls, is_equal);
  if (equal_call != calls.end() && std::ranges::none_of(function.arguments, is_volatile) &&
      !(function.aggregate && is_volatile(function.aggregate->argument))) {
    return plan.make_result(make_column(function.result, window_call.type));
  }
  Expression result = context_.allocate_column(window_call.type);
  function.result = result.index;
  calls.push_back(std::move(window_call));
  return plan.make_result(std::move(result));
}

void ExpressionBinder::bind_window_definition(const PgQuery__WindowDef& definition,
                                              WindowCall& call) {
  check_stack_depth();
  if (is_set(definition.refname)) {
    // A window can refer only to one that is defined before it.
    NodeList& windows = clause_.named_windows;
    windows = {windows.begin(), std::ranges::find(windows, &definition, &Node::window_def)};
    const PgQuery__WindowDef& base = get_named_window(windows, definition.refname);
    bind_window_definition(base, call);
    if (definition.n_partition_clause != 0 ||
        (base.frame_options & frame_option::explicit_frame) != 0 ||
        (definition.n_order_clause != 0 && !call.order.empty())) {
      throw_error(error_code::windowing_error,
                  "cannot override the PARTITION BY, ORDER BY or frame clause of window \"{}\"",
                  definition.refname);
    }
  }
  for (const Node* key : NodeList(definition.partition_clause, definition.n_partition_clause)) {
    call.partition_keys.push_back(bind_value(*key));
  }
  for (const Node* item : NodeList(definition.order_clause, definition.n_order_clause)) {
    call.order.push_back(bind_sort_direction(*item->sort_by, call.order_keys.size()));
    call.order_keys.push_back(bind_value(*item->sort_by->node));
  }
  const std::uint32_t options = call.function.frame_options = definition.frame_options;
  if ((options & frame_option::groups) != 0 && call.order.empty()) {
    throw_error(error_code::windowing_error, "GROUPS mode requires an ORDER BY clause");
  }
  if (definition.start_offset != nullptr) {
    call.function.start_offset = bind_frame_offset(*definition.start_offset, call);
  }
  if (definition.end_offset != nullptr) {
    call.function.end_offset = bind_frame_offset(*definition.end_offset, call);
  }
}

Expression ExpressionBinder::bind_frame_offset(const Node& node, const WindowCall& call) {
  ExpressionBinder binder(context_, scope_, {"a window frame", true});
  if ((call.function.frame_options & frame_option::range) == 0) return binder.bind_row_count(node);
  if (call.order.size() != 1) {
    throw_error(error_code::windowing_error,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  }
  Expression offset = binder.bind_invariant(node);
  const Type key_type = call.order_keys.front().type;
  const TypeCategory category = get_type_info(key_type.id).category;
  Type type = category == TypeCategory::number ? key_type.id : TypeId::interval;
  if (key_type.is_integer()) type = TypeId::bigint;
  if (key_type.id == TypeId::real) type = TypeId::double_precision;
  if (!can_cast(offset.type.id, type.id, CastContext::implicit) ||
      (category != TypeCategory::number && category != TypeCategory::datetime &&
       category != TypeCategory::timespan)) {
    throw_unsupported(fmt::format("RANGE with column type {} and offset type {}",
                                  format_type(key_type), format_type(offset.type)));
  }
  return cast_expression(std::move(offset), type, CastContext::implicit);
}

LogicalNode compute_windows(BindContext& context, LogicalNode input,
                            std::vector<WindowCall> calls) {
  while (!calls.empty()) {
    context.budget.count_statement();
    WindowCall first = calls.front();
    const auto others = std::ranges::stable_partition(
        calls, [&](const WindowCall& call) { return !have_same_window(context, call, first); });
    logical::Window window{context.project_values(input, first.partition_keys), first.order};
    const ColumnIds order_columns = context.project_values(input, first.order_keys);
    for (SortKey& key : window.order) key.column = order_columns[key.column];
    if (!first.order.empty()) window.order_type = first.order_keys.front().type;
    for (WindowCall& call : others) window.functions.push_back(std::move(call.function));
    calls.erase(others.begin(), others.end());

    logical::Sort sort;
    for (const ColumnId column : window.partition_columns) sort.keys.push_back({column});
    sort.keys.insert(sort.keys.end(), window.order.begin(), window.order.end());
    if (!sort.keys.empty()) input = make_logical_node(std::move(sort), std::move(input));
    input = make_logical_node(std::move(window), std::move(input));
  }
  return input;
}

}  // namespace interlock::sql
