#include "sql/expression/expression.h"

#include <iterator>

#include "base/error.h"
#include "kv/query_meter.h"
#include "proto/catalog.pb.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/enum_type.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

bool contains_node(const Expression& expression, absl::FunctionRef<bool(const Expression&)> test) {
  bool is_found = false;
  visit_nodes(expression, [&](const Expression& node) { is_found = is_found || test(node); });
  return is_found;
}

// Unlike compare_values(), it tells 1.0 from 1.00.
std::string encode_value(const Value& value) {
  std::string encoded;
  append_value(encoded, value);
  return encoded;
}

// The time zone affects timestamptz, and text such as 'today' names the current time.
bool cast_uses_environment(TypeId from, TypeId to) {
  from = get_scalar_type(from);
  to = get_scalar_type(to);
  return from != to && (from == TypeId::timestamptz || to == TypeId::timestamptz ||
                        (get_type_info(to).category == TypeCategory::datetime &&
                         get_type_info(from).category != TypeCategory::datetime));
}

void append_conjuncts(const Expression& expression, std::vector<const Expression*>& conjuncts) {
  if (expression.kind != ExpressionKind::logical_and) return conjuncts.push_back(&expression);
  for (const Expression& operand : expression.arguments) append_conjuncts(operand, conjuncts);
}

bool has_valid_arity(const Expression& node) {
  const std::size_t count = node.arguments.size();
  switch (node.kind) {
    case ExpressionKind::constant:
    case ExpressionKind::column:
    case ExpressionKind::parameter:
    case ExpressionKind::bound_value:
      return count == 0;
    case ExpressionKind::checked_let:
      return count == 3;
    case ExpressionKind::call:
      return node.function->accepts_argument_count(count);
    case ExpressionKind::cast:
    case ExpressionKind::logical_not:
    case ExpressionKind::is_null:
      return count == 1;
    case ExpressionKind::logical_and:
    case ExpressionKind::logical_or:
    case ExpressionKind::coalesce:
    case ExpressionKind::subquery:
      return true;
    case ExpressionKind::in_array:
      return count == 2;
    case ExpressionKind::case_when:
      return count % 2 == 1;
    case ExpressionKind::in_list:
      return count > 0;
    default:
      return count == 2 && node.kind <= ExpressionKind::is_distinct;
  }
}

}  // namespace

bool Expression::operator==(const Expression& other) const {
  kv::QueryMeter::count_value();
  return kind == other.kind && type == other.type && index == other.index &&
         function == other.function && arguments == other.arguments &&
         encode_value(value) == encode_value(other.value);
}

void visit_nodes(const Expression& expression, absl::FunctionRef<void(const Expression&)> visitor) {
  kv::QueryMeter::count_value();
  for (const Expression& argument : expression.arguments) visit_nodes(argument, visitor);
  visitor(expression);
}

void rewrite_nodes(Expression& expression, absl::FunctionRef<void(Expression&)> rewriter) {
  kv::QueryMeter::count_value();
  for (Expression& argument : expression.arguments) rewrite_nodes(argument, rewriter);
  rewriter(expression);
}

bool contains_kind(const Expression& expression, ExpressionKind kind) {
  return contains_node(expression, [&](const Expression& node) { return node.kind == kind; });
}

bool is_volatile(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    if (node.kind == ExpressionKind::subquery) return node.value.is_true();
    if (node.kind == ExpressionKind::bound_value) return true;
    return node.function != nullptr && node.function->volatility == Volatility::per_call;
  });
}

bool reads_clock(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    return node.function != nullptr && node.function->volatility == Volatility::clock;
  });
}

bool is_declared_volatile(const Expression& expression) {
  return is_volatile(expression) || contains_node(expression, [](const Expression& node) {
           return node.kind == ExpressionKind::subquery && !node.value.is_null();
         });
}

bool may_fail(const Expression& value) {
  const bool is_computation =
      value.kind == ExpressionKind::cast || value.kind == ExpressionKind::call;
  return value.kind == ExpressionKind::subquery || (is_computation && !value.arguments.empty()) ||
         std::ranges::any_of(value.arguments, may_fail);
}

bool uses_environment(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    if (node.kind == ExpressionKind::cast) {
      return cast_uses_environment(node.arguments[0].type.id, node.type.id);
    }
    return node.function != nullptr && node.function->volatility != Volatility::immutable;
  });
}

std::vector<const Expression*> split_conjuncts(const Expression& expression) {
  std::vector<const Expression*> conjuncts;
  append_conjuncts(expression, conjuncts);
  return conjuncts;
}

ExpressionKind commute_comparison(ExpressionKind kind) {
  switch (kind) {
    case ExpressionKind::less:
      return ExpressionKind::greater;
    case ExpressionKind::less_or_equal:
      return ExpressionKind::greater_or_equal;
    case ExpressionKind::greater:
      return ExpressionKind::less;
    case ExpressionKind::greater_or_equal:
      return ExpressionKind::less_or_equal;
    default:
      return kind;
  }
}

void encode_type(Type type, proto::Type& encoded) {
  encoded.set_oid(Type(get_encoded_type(type.id)).get_oid());
  encoded.set_modifier(type.modifier);
  if (!type.is_user_defined()) return;
  const auto definition = get_enum_type(type.id);
  proto::EnumType& encoded_definition = *encoded.mutable_enum_type();
  encoded_definition.set_name(definition->name);
  encoded_definition.set_oid(definition->oid);
  encoded_definition.mutable_labels()->Add(definition->labels.begin(), definition->labels.end());
  encoded_definition.mutable_values()->Add(definition->values.begin(), definition->values.end());
}

Type decode_type(const proto::Type& encoded) {
  if (encoded.has_enum_type()) {
    const proto::EnumType& definition = encoded.enum_type();
    if (definition.labels_size() != definition.values_size()) throw_malformed_encoding();
    const TypeId id = intern_enum_type({definition.name(),
                                        definition.oid(),
                                        {definition.labels().begin(), definition.labels().end()},
                                        {definition.values().begin(), definition.values().end()}});
    return encoded.oid() == definition.oid() ? id : get_array_type(id);
  }
  const std::optional<TypeId> id = find_type_by_oid(encoded.oid());
  if (!id) throw_error(error_code::data_corrupted, "unknown type {}", encoded.oid());
  return {*id, encoded.modifier()};
}

void encode_expression(const Expression& expression, proto::Expression& encoded) {
  visit_nodes(expression, [&](const Expression& node) {
    proto::ExpressionNode& encoded_node = *encoded.add_nodes();
    encoded_node.set_kind(static_cast<std::uint32_t>(node.kind));
    encode_type(node.type, *encoded_node.mutable_type());
    encoded_node.set_index(node.index);
    if (!node.value.is_null()) encoded_node.set_value(encode_value(node.value));
    if (node.function != nullptr) encoded_node.set_function(node.function->get_signature());
    encoded_node.set_argument_count(node.arguments.size());
  });
}

Expression decode_expression(const proto::Expression& encoded) {
  std::vector<Expression> stack;
  for (const proto::ExpressionNode& encoded_node : encoded.nodes()) {
    Expression node{static_cast<ExpressionKind>(encoded_node.kind()),
                    decode_type(encoded_node.type()), encoded_node.index()};
    if (std::string_view value = encoded_node.value(); !value.empty()) {
      consume_value(value, node.value);
    }
    if (node.kind == ExpressionKind::call) {
      node.function = find_function_by_signature(encoded_node.function());
      if (node.function == nullptr) {
        throw_error(error_code::undefined_function, "function {} does not exist",
                    encoded_node.function());
      }
    }
    if (encoded_node.argument_count() > stack.size()) throw_malformed_encoding();
    const auto first_argument = stack.end() - encoded_node.argument_count();
    node.arguments.assign(std::move_iterator(first_argument), std::move_iterator(stack.end()));
    stack.erase(first_argument, stack.end());
    if (!has_valid_arity(node)) throw_malformed_encoding();
    stack.push_back(std::move(node));
  }
  if (stack.size() != 1) throw_malformed_encoding();
  return std::move(stack.front());
}

}  // namespace interlock::sql
