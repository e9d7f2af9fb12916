#include "sql/expression/expression_builder.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/cast.h"
#include "sql/types/datetime.h"
#include "sql/types/object_reference.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_argument_count = 100;

constexpr auto comparison_operators = std::to_array<std::pair<std::string_view, ExpressionKind>>({
    {"=", ExpressionKind::equal},
    {"<>", ExpressionKind::not_equal},
    {"<", ExpressionKind::less},
    {"<=", ExpressionKind::less_or_equal},
    {">", ExpressionKind::greater},
    {">=", ExpressionKind::greater_or_equal},
});

Expression make_node(ExpressionKind kind, Type type, std::vector<Expression> arguments) {
  return {.kind = kind, .type = type, .arguments = std::move(arguments)};
}

Expression make_call_node(const BuiltinFunction& function, Type type,
                          std::vector<Expression> arguments) {
  Expression call = make_node(ExpressionKind::call, type, std::move(arguments));
  call.function = &function;
  return call;
}

std::vector<TypeId> get_type_ids(std::span<const Expression> expressions) {
  std::vector<TypeId> ids;
  for (const Expression& expression : expressions) ids.push_back(expression.type.id);
  return ids;
}

bool is_string_or_unknown(Type type) {
  return type.id == TypeId::unknown || get_type_info(type.id).category == TypeCategory::string;
}

// Casts implicitly, unless the value would stay the same.
void convert_operand(Expression& operand, TypeId type) {
  const bool is_unchanged =
      operand.type.id == type || (operand.type.is_integer() && Type(type).is_integer()) ||
      (operand.type.id == TypeId::real && type == TypeId::double_precision) ||
      (operand.type.id != TypeId::unknown && operand.type.id != TypeId::character &&
       is_string_or_unknown(operand.type) && type == TypeId::text) ||
      (operand.type.id == TypeId::character && operand.type.has_modifier() && type == TypeId::text);
  if (!is_unchanged) operand = make_cast(std::move(operand), type, CastContext::implicit);
}

Type convert_to_common_type(std::span<Expression* const> operands, std::string_view construct) {
  std::vector<Type> types;
  for (const Expression* operand : operands) types.push_back(operand->type);
  const Type type = find_common_type(types, construct);
  for (Expression* operand : operands) {
    *operand = make_cast(std::move(*operand), type, CastContext::implicit);
  }
  return type;
}

Type convert_to_common_type(std::vector<Expression>& operands, std::string_view construct) {
  std::vector<Expression*> pointers;
  pointers.reserve(operands.size());
  for (Expression& operand : operands) pointers.push_back(&operand);
  return convert_to_common_type(pointers, construct);
}

// Returns the type in which `operator_name` compares the first of `operands` with the others.
TypeId find_comparison_type(std::string_view operator_name, std::span<const Expression> operands) {
  std::vector<TypeId> types = get_type_ids(operands);
  std::ranges::replace(types, TypeId::opaque_text, TypeId::text);
  const auto has_type = [&](TypeId type) { return std::ranges::count(types, type) != 0; };
  TypeId common = TypeId::unknown;
  for (TypeId type : types) {
    if (Type(type).is_object_reference()) type = TypeId::oid;
    if (common == TypeId::unknown || common == TypeId::varchar) {
      if (common != TypeId::unknown && type == TypeId::citext) type = TypeId::text;
      if (common != TypeId::unknown && !is_string_or_unknown(type)) {
        throw_undefined_function(operator_name, std::array{common, type});
      }
      if (type != TypeId::unknown) common = type;
    } else if (type == TypeId::text && common == TypeId::character) {
      common = type;
    } else if (!can_cast(type, common, CastContext::implicit)) {
      if (!can_cast(common, type, CastContext::implicit)) {
        throw_undefined_function(operator_name, std::array{common, type});
      }
      common = type;
    }
  }
  const bool is_equality = operator_name == "=" || operator_name == "<>";
  if (common == TypeId::json || common == TypeId::json_array || common == TypeId::void_type ||
      (common == TypeId::xid && !is_equality)) {
    throw_undefined_function(
        operator_name, get_type_ids(operands.first(std::min<std::size_t>(operands.size(), 2))));
  }
  // A conversion to name would truncate the other string.
  const bool has_text =
      has_type(TypeId::text) ||
      (has_type(TypeId::name) && (has_type(TypeId::varchar) || has_type(TypeId::character)));
  return common == TypeId::unknown || common == TypeId::varchar || has_text ? TypeId::text : common;
}

// An xid equals an integer that has the same low 32 bits. The columns that are xid in PostgreSQL,
// such as pg_stat_activity.backend_xid, are bigint.
void convert_transaction_ids(std::span<Expression> operands) {
  if (std::ranges::count(operands, Type(TypeId::xid), &Expression::type) == 0) return;
  for (Expression& operand : operands) {
    if (!operand.type.is_integer()) continue;
    operand = make_cast(make_cast(std::move(operand), TypeId::bigint, CastContext::implicit),
                        TypeId::xid, CastContext::explicit_cast);
  }
}

Expression make_comparison(ExpressionKind kind, std::string_view operator_name,
                           std::vector<Expression> operands) {
  convert_transaction_ids(operands);
  TypeId type = find_comparison_type(operator_name, operands);
  // PostgreSQL compares a real with another number as double precision, but not with a list.
  const auto is_real = [](Type each) {
    return each.id == TypeId::real || each.id == TypeId::unknown;
  };
  if (type == TypeId::real && operands.size() == 2 &&
      !std::ranges::all_of(operands, is_real, &Expression::type)) {
    type = TypeId::double_precision;
  }
  for (Expression& operand : operands) {
    convert_operand(operand, type);
    // Padding does not affect the result, and the nodes of cluster version 1 cannot decode it.
    if (operand.value.get_padding() != 0) operand.value = Value(operand.value.get_string());
  }
  return make_node(kind, TypeId::boolean, std::move(operands));
}

Expression make_logical(ExpressionKind kind, std::string_view name,
                        std::vector<Expression> operands) {
  for (Expression& operand : operands) operand = make_condition(std::move(operand), name);
  return make_node(kind, TypeId::boolean, std::move(operands));
}

// Returns nullopt if the result depends on the session, or is an error that only evaluation should
// report. An invalid literal is an error at once, as in PostgreSQL.
std::optional<Value> cast_constant(const Expression& constant, Type type, CastContext context) {
  const Environment environment;
  const Environment other_environment{.time_zone = absl::FixedTimeZone(3600),
                                      .transaction_timestamp = 2 * microseconds_per_day};
  const bool is_literal = constant.type.id == TypeId::unknown;
  // Two environments cannot prove that a conversion between local time and UTC is constant.
  if (!is_literal && !constant.value.is_null() && constant.type.id != type.id &&
      get_scalar_type(constant.type.id) == TypeId::timestamptz) {
    return std::nullopt;
  }
  if (!constant.value.is_null() && is_interval_output(constant.type, type)) return std::nullopt;
  try {
    Value value = cast_value(constant.value, constant.type, type, context, environment);
    const Value other = cast_value(constant.value, constant.type, type, context, other_environment);
    if (compare_values(value, other) == 0) return value;
  } catch (const Error& error) {
    if (is_literal && error.code != error_code::string_data_right_truncation) throw;
  }
  return std::nullopt;
}

// Combines `operands` with the associative binary `function`, as a tree of minimal depth.
Expression make_call_tree(const BuiltinFunction& function, Type type,
                          std::span<Expression> operands) {
  if (operands.size() == 1) return std::move(operands.front());
  const std::size_t half = operands.size() / 2;
  return make_call_node(function, type,
                        make_list(make_call_tree(function, type, operands.first(half)),
                                  make_call_tree(function, type, operands.subspan(half))));
}

Expression make_extreme(std::string_view name, std::vector<Expression> arguments) {
  const Type type = convert_to_common_type(arguments, name == "least" ? "LEAST" : "GREATEST");
  return make_call_tree(get_overloads(name).front(), type, arguments);
}

Expression make_nullif(std::vector<Expression> arguments) {
  const Type first_type = arguments[0].type;
  const TypeId second_type = get_encoded_type(arguments[1].type.id);
  if (first_type.id == TypeId::character &&
      (second_type == TypeId::text || second_type == TypeId::name)) {
    arguments[0] = make_cast(std::move(arguments[0]), TypeId::text, CastContext::implicit);
  }
  arguments = make_comparison(ExpressionKind::equal, "=", std::move(arguments)).arguments;
  const Type type = arguments[0].type.id == TypeId::varchar ? TypeId::text : arguments[0].type;
  Expression call = make_call_node(get_overloads("nullif").front(), type, std::move(arguments));
  // PostgreSQL compares dates and timestamps without a cast, so the first keeps its type.
  if (get_type_info(first_type.id).category != TypeCategory::datetime) return call;
  return make_cast(std::move(call), first_type, CastContext::assignment);
}

// Converts a char to text with its trailing spaces, which pattern matching and concat() see.
Expression pad_character(Expression operand) {
  if (operand.type.id != TypeId::character) return operand;
  if (!operand.type.has_modifier())
    return make_call(padded_text_function_name, make_list(std::move(operand)));
  Expression length = make_constant(Value(operand.type.get_max_length()), TypeId::integer);
  return make_call("rpad", std::move(operand), std::move(length));
}

bool is_pattern_operator(std::string_view name) {
  return name.starts_with('~') || name.starts_with("!~");
}

// Returns the function that stands for `name`, whose first argument is a citext, and may replace
// `arguments` for it.
std::string resolve_caseless_call(std::string_view name, std::vector<Expression>& arguments) {
  if (is_pattern_operator(name)) return std::string(name) + (name.ends_with('*') ? "" : "*");
  // With text as its second argument, a function distinguishes cases in PostgreSQL too.
  if (arguments[1].type.id != TypeId::citext && arguments[1].type.id != TypeId::unknown)
    return std::string(name);
  if (name == "strpos") {
    for (Expression& argument : arguments)
      argument = make_call("lower", make_list(std::move(argument)));
  }
  static constexpr auto caseless_names = std::to_array<std::string_view>(
      {"regexp_match", "regexp_matches", "regexp_replace", "regexp_split_to_array",
       "regexp_split_to_table", "replace", "split_part", "translate"});
  if (std::ranges::count(caseless_names, name) == 0) return std::string(name);
  Error error(error_code::feature_not_supported,
              fmt::format("{}() of a citext is not supported", name));
  error.hint = "Cast the argument to text.";
  throw std::move(error);
}

// concat() uses the output format of each argument, and skips NULL.
Expression make_concat(std::vector<Expression> arguments) {
  const Expression empty = make_constant(Value(std::string()), TypeId::text);
  for (Expression& argument : arguments) {
    if (argument.type.id == TypeId::inet)
      argument = make_call("abbrev", make_list(std::move(argument)));
    // A boolean is "t" or "f": the first character of its cast.
    const Type type = argument.type.id == TypeId::boolean
                          ? make_type(TypeId::varchar, std::array{1})
                          : TypeId::text;
    Expression text =
        make_cast(pad_character(std::move(argument)), type, CastContext::explicit_cast);
    argument = make_coalesce(make_list(std::move(text), empty));
  }
  return make_cast(make_call_tree(get_overloads("||").front(), TypeId::text, arguments),
                   TypeId::text, CastContext::implicit);
}

// Returns the type that any_element stands for in a call of `function`.
Type find_polymorphic_type(const BuiltinFunction& function, std::span<const Expression> arguments) {
  std::vector<Type> types;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const Type type = arguments[index].type;
    const TypeId parameter_type = function.get_parameter_type(index);
    if (parameter_type == TypeId::any_element) types.push_back(type);
    // An untyped array counts too: its elements need not satisfy the modifier of the others.
    if (parameter_type == TypeId::any_array)
      types.push_back(type.is_array() ? type.get_element() : type);
  }
  const Type element_type = find_common_type(types, function.name);
  // No array has arrays as its elements. Only array_agg() makes a further dimension of them.
  if (element_type.is_array() && function.name != "finish_array_agg" &&
      (function.result_type == TypeId::any_array ||
       std::ranges::count(function.parameter_types, TypeId::any_array) != 0)) {
    throw_error(error_code::undefined_object, "could not find array type for data type {}",
                format_type(element_type.id));
  }
  return element_type;
}

Type substitute_type(TypeId type, Type element_type) {
  if (type == TypeId::any_array) return {get_array_type(element_type.id), element_type.modifier};
  return type == TypeId::any_element ? element_type : type;
}

// Returns the function that `left || right` stands for, after converting a value beside a string.
std::string_view resolve_concatenation(Expression& left, Expression& right) {
  const auto is_array_or_unknown = [](Type type) {
    return type.is_array() || type.id == TypeId::unknown;
  };
  if (left.type.is_array()) return is_array_or_unknown(right.type) ? "array_cat" : "array_append";
  if (right.type.is_array()) return is_array_or_unknown(left.type) ? "array_cat" : "array_prepend";
  const TypeId other = (left.type.id == TypeId::unknown ? right : left).type.id;
  const bool has_own_operator =
      (other == TypeId::jsonb || other == TypeId::bytea || Type(other).is_bit_string()) &&
      (left.type.id == TypeId::unknown || right.type.id == TypeId::unknown);
  const auto is_text = [](Type type) {
    return is_string_or_unknown(type) || type.id == TypeId::citext;
  };
  if (!has_own_operator && (is_text(left.type) || is_text(right.type))) {
    for (Expression* operand : {&left, &right}) {
      *operand = make_cast(std::move(*operand), TypeId::text, CastContext::assignment);
    }
  }
  return "||";
}

}  // namespace

Expression make_constant(Value value, Type type) {
  return {.kind = ExpressionKind::constant, .type = type, .value = std::move(value)};
}

Expression make_column(std::uint32_t index, Type type) {
  return {ExpressionKind::column, type, index};
}

Expression make_parameter(std::uint32_t index, Type type) {
  return {ExpressionKind::parameter, type, index};
}

Expression make_cast(Expression operand, Type type, CastContext context) {
  if (operand.kind == ExpressionKind::parameter && operand.type.id == TypeId::unknown) {
    operand.type = type.id;
  }
  if (operand.type == type) return operand;
  if (!can_cast(operand.type.id, type.id, context)) {
    throw_error(error_code::cannot_coerce, "cannot cast type {} to {}",
                format_type(operand.type.id), format_type(type.id));
  }
  if (operand.kind == ExpressionKind::constant) {
    if (std::optional<Value> value = cast_constant(operand, type, context)) {
      return make_constant(std::move(*value), type);
    }
  }
  Expression cast = make_node(ExpressionKind::cast, type, make_list(std::move(operand)));
  cast.index = static_cast<std::uint32_t>(context);
  return cast;
}

Expression make_condition(Expression operand, std::string_view construct) {
  if (!can_cast(operand.type.id, TypeId::boolean, CastContext::assignment)) {
    throw_error(error_code::datatype_mismatch, "argument of {} must be type boolean, not type {}",
                construct, format_type(operand.type.id));
  }
  return make_cast(std::move(operand), TypeId::boolean, CastContext::assignment);
}

Expression make_call(std::string_view name, std::vector<Expression> arguments) {
  if (arguments.size() > max_argument_count && name != json_row_function_name) {
    throw_error(error_code::too_many_arguments, "cannot pass more than {} arguments to a function",
                max_argument_count);
  }
  std::string caseless_name;
  // An untyped operand takes the type of a citext pattern.
  if (arguments.size() >= 2 &&
      (arguments[0].type.id == TypeId::citext ||
       (arguments[0].type.id == TypeId::unknown && arguments[1].type.id == TypeId::citext)))
    name = caseless_name = resolve_caseless_call(name, arguments);
  if (arguments.size() == 2) {
    for (const auto& [operator_name, kind] : comparison_operators) {
      if (name == operator_name) return make_comparison(kind, name, std::move(arguments));
    }
    if (name == "nullif") return make_nullif(std::move(arguments));
    if (name == "to_char" &&
        (arguments[0].type.id == TypeId::integer || arguments[0].type.id == TypeId::real)) {
      // The number keeps its type, which decides how many digits are significant.
      const TypeId widest_type =
          arguments[0].type.is_integer() ? TypeId::bigint : TypeId::double_precision;
      Expression call = make_call(name, make_column(0, widest_type), std::move(arguments[1]));
      call.arguments[0] = std::move(arguments[0]);
      return call;
    }
    if (is_pattern_operator(name)) arguments[0] = pad_character(std::move(arguments[0]));
    if (name == "||") name = resolve_concatenation(arguments[0], arguments[1]);
  }
  if (name == "pg_typeof" && arguments.size() == 1) {
    const Type type = arguments[0].type.id;
    return make_constant(make_object_reference(type.get_oid(), format_type(type)), TypeId::regtype);
  }
  if (name == "octet_length" && arguments.size() == 1)
    arguments[0] = pad_character(std::move(arguments[0]));
  // A type's name can be called as a cast, as in date(created_at).
  if (const std::optional<TypeId> type =
          arguments.size() == 1 ? find_type_by_name(name) : std::nullopt;
      type && can_cast(arguments[0].type.id, *type, CastContext::explicit_cast)) {
    Expression cast = make_cast(std::move(arguments[0]), *type, CastContext::explicit_cast);
    cast.origin_mark = origin_mark::base_type_cast;
    return cast;
  }
  if (!arguments.empty()) {
    if (name == "concat") return make_concat(std::move(arguments));
    if (name == "greatest" || name == "least") {
      return make_extreme(name, std::move(arguments));
    }
  }
  const BuiltinFunction& function = resolve_function(name, get_type_ids(arguments));
  const Type element_type = find_polymorphic_type(function, arguments);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const TypeId parameter_type = function.get_parameter_type(index);
    if (element_type == Type(TypeId::character) &&
        (parameter_type == TypeId::any_array || parameter_type == TypeId::any_element)) {
      // The result has no length, so the cast moves the padding into the values.
      arguments[index] =
          make_cast(std::move(arguments[index]), substitute_type(parameter_type, element_type),
                    CastContext::implicit);
    } else if (parameter_type != TypeId::any) {
      convert_operand(arguments[index], substitute_type(parameter_type, element_type).id);
    } else if (arguments[index].type.id == TypeId::unknown) {
      convert_operand(arguments[index], TypeId::text);
    }
  }
  return make_call_node(function, substitute_type(function.result_type, element_type),
                        std::move(arguments));
}

Expression make_array_constructor(std::vector<Expression> items) {
  const Type item_type = convert_to_common_type(items, "ARRAY");
  const BuiltinFunction& function = get_overloads(array_constructor_name).front();
  return make_call_node(function, {get_array_type(item_type.id), item_type.modifier},
                        std::move(items));
}

bool is_set_returning(const Expression& expression) {
  return expression.kind == ExpressionKind::call && !expression.function->set_columns.empty();
}

std::vector<std::pair<std::string_view, Type>> list_set_columns(const Expression& call) {
  std::vector<std::pair<std::string_view, Type>> columns;
  for (const auto& [name, type] : call.function->set_columns) {
    if (type == TypeId::any_element) {
      // Each cell of a row comes from the argument at the same position.
      for (const Expression& argument : call.arguments) {
        if (!argument.type.is_array()) throw_undefined_function(name, get_type_ids(call.arguments));
        columns.emplace_back(name, argument.type.get_element());
      }
    } else {
      columns.emplace_back(name, type);
    }
  }
  return columns;
}

Expression make_call(std::string_view name, Expression left, Expression right) {
  return make_call(name, make_list(std::move(left), std::move(right)));
}

bool is_builtin_function(std::string_view name) {
  return name == "concat" || name == "date" || name == "pg_typeof" ||
         (!get_overloads(name).empty() && find_function_extension(name).empty());
}

Expression make_and(std::vector<Expression> operands) {
  return make_logical(ExpressionKind::logical_and, "AND", std::move(operands));
}

Expression make_or(std::vector<Expression> operands) {
  return make_logical(ExpressionKind::logical_or, "OR", std::move(operands));
}

Expression make_not(Expression operand) {
  return make_logical(ExpressionKind::logical_not, "NOT", make_list(std::move(operand)));
}

Expression make_is_null(Expression operand) {
  return make_node(ExpressionKind::is_null, TypeId::boolean, make_list(std::move(operand)));
}

Expression make_is_distinct(Expression left, Expression right) {
  return make_comparison(ExpressionKind::is_distinct, "=",
                         make_list(std::move(left), std::move(right)));
}

Expression make_case(std::vector<Expression> arguments) {
  std::vector<Expression*> results = {&arguments.back()};
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    arguments[index] = make_condition(std::move(arguments[index]), "CASE/WHEN");
    results.push_back(&arguments[index + 1]);
  }
  const Type type = convert_to_common_type(results, "CASE");
  return make_node(ExpressionKind::case_when, type, std::move(arguments));
}

Expression make_coalesce(std::vector<Expression> arguments) {
  const Type type = convert_to_common_type(arguments, "COALESCE");
  return make_node(ExpressionKind::coalesce, type, std::move(arguments));
}

Expression make_in_list(Expression operand, std::vector<Expression> list) {
  list.insert(list.begin(), std::move(operand));
  return make_comparison(ExpressionKind::in_list, "=", std::move(list));
}

}  // namespace interlock::sql
