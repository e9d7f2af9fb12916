// The methods of ExpressionBinder for = ANY (array) and unnest(), the only uses of arrays.

#include "sql/bind/expression_binder.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

bool is_cast(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST; }

bool is_array_constructor(const Node& node) {
  return is_cast(node) ? is_array_constructor(*node.type_cast->arg)
                       : node.node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR;
}

// True for a literal, a parameter or a cast of them: the value is known before any row is read.
bool is_input(const Node& node) {
  return is_cast(node) ? is_input(*node.type_cast->arg)
                       : node.node_case == PG_QUERY__NODE__NODE_A_CONST ||
                             node.node_case == PG_QUERY__NODE__NODE_PARAM_REF;
}

[[noreturn]] void throw_not_array() {
  throw_error(error_code::wrong_object_type, "op ANY/ALL (array) requires array on right side");
}

TypeId bind_cast_array_type(const Node& cast) {
  if (cast.type_cast->type_name->n_array_bounds == 0) throw_not_array();
  return bind_array_type(*cast.type_cast->type_name);
}

}  // namespace

Expression ExpressionBinder::bind_array_test(const Node& operand, const Node& array) {
  Expression bound_operand = bind_expression(operand);
  if (is_array_constructor(array)) {
    std::vector<Expression> items = bind_array_items(array);
    if (items.empty()) return make_constant(Value(false), TypeId::boolean);
    return make_in_list(std::move(bound_operand), std::move(items));
  }

  Expression bound_array = bind_array_or_scalar(array);
  if (bound_array.type.id == TypeId::unknown && is_input(array)) {
    const TypeId type = bound_operand.type.id;
    const bool is_text = type == TypeId::unknown || type == TypeId::varchar;
    bound_array =
        cast_expression(std::move(bound_array), get_array_type(is_text ? TypeId::text : type),
                        CastContext::implicit);
  }
  if (!bound_array.type.is_array()) throw_not_array();
  // Both sides are converted as for a comparison with one element.
  Expression test = make_call("=", std::move(bound_operand),
                              make_column(0, get_element_type(bound_array.type.id)));
  test.kind = ExpressionKind::in_array;
  test.arguments[1] =
      cast_expression(std::move(bound_array), get_array_type(test.arguments[1].type.id),
                      CastContext::explicit_cast);
  return test;
}

BoundQuery ExpressionBinder::bind_unnest(const PgQuery__FuncCall& call) {
  const Node& argument = *call.args[0];
  if (is_array_constructor(argument)) {
    std::vector<Expression> items = bind_array_items(argument);
    if (items.empty() && !is_cast(argument)) throw_unsupported("an empty ARRAY without a type");
    std::vector<Type> types;
    if (is_cast(argument)) types.emplace_back(get_element_type(bind_cast_array_type(argument)));
    for (const Expression& item : items) types.push_back(item.type);
    const Expression column = context_.allocate_column(find_common_type(types, "ARRAY"));
    logical::Values values{{column.index}};
    for (Expression& item : items) {
      values.rows.push_back({cast_expression(std::move(item), column.type, CastContext::implicit)});
    }
    return {make_logical_node(std::move(values)), {column}, {"unnest"}};
  }
  Expression array = bind_array_or_scalar(argument);
  if (!array.type.is_array()) throw_undefined_function("unnest", {&array.type.id, 1});
  const Expression column = context_.allocate_column(get_element_type(array.type.id));
  return {make_logical_node(logical::Unnest{column.index, std::move(array)}), {column}, {"unnest"}};
}

std::vector<Expression> ExpressionBinder::bind_array_items(const Node& array) {
  if (!is_cast(array)) {
    return bind_list({array.a_array_expr->elements, array.a_array_expr->n_elements});
  }
  const TypeId element_type = get_element_type(bind_cast_array_type(array));
  std::vector<Expression> items = bind_array_items(*array.type_cast->arg);
  for (Expression& item : items) {
    item = cast_expression(std::move(item), element_type, CastContext::explicit_cast);
  }
  return items;
}

Expression ExpressionBinder::bind_array_or_scalar(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_PARAM_REF) {
    return bind_parameter(std::int64_t{node.param_ref->number} - 1);
  }
  if (!is_cast(node) || node.type_cast->type_name->n_array_bounds == 0) {
    return bind_expression(node);
  }
  const TypeId type = bind_cast_array_type(node);
  const Node& operand = *node.type_cast->arg;
  refuse_if(!is_input(operand), "a cast to an array type, except of a literal or a parameter,");
  return cast_expression(bind_array_or_scalar(operand), type, CastContext::explicit_cast);
}

}  // namespace interlock::sql
