// The methods of ExpressionBinder for the syntax of arrays, and for functions that return sets.

#include <algorithm>
#include <limits>

#include "sql/bind/expression_binder.h"
#include "sql/bind/from_binder.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

bool is_array_constructor(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR;
}

const PgQuery__AIndices& get_indices(const Node& node) {
  refuse_if(node.node_case != PG_QUERY__NODE__NODE_A_INDICES, "a field of a composite value");
  return *node.a_indices;
}

void check_subscriptable(Type type) {
  if (type.is_array()) return;
  throw_error(error_code::datatype_mismatch,
              "cannot subscript type {} because it does not support subscripting",
              format_type(type.id));
}

}  // namespace

Expression ExpressionBinder::bind_quantified_array(std::string_view name, bool is_all,
                                                   const Node& operand, const Node& array) {
  Expression bound_operand = bind_expression(operand);
  Expression bound_array = bind_expression(array);
  if (bound_array.type.id == TypeId::unknown) {
    const Type element_type =
        make_call(name, bound_operand, make_constant({}, TypeId::unknown)).arguments.back().type;
    bound_array = cast_expression(std::move(bound_array), get_array_type(element_type.id),
                                  CastContext::implicit);
  }
  if (!bound_array.type.is_array()) {
    throw_error(error_code::wrong_object_type, "op ANY/ALL (array) requires array on right side");
  }
  Expression result;
  if (name != (is_all ? "<>" : "=")) {
    result =
        share_values(make_list(std::move(bound_array)), [&](const std::vector<Expression>& shared) {
          Expression test = add_any_subquery(name, is_all, {bound_operand},
                                             make_set_query(make_call("unnest", shared)));
          return make_case(
              {make_is_null(shared.front()), make_constant({}, TypeId::boolean), std::move(test)});
        });
  } else if (is_array_constructor(array) && !bound_array.arguments.front().type.is_array()) {
    result = make_in_list(std::move(bound_operand), std::move(bound_array.arguments));
  } else {
    // These two forms can select keys. Both sides are converted as for a comparison with one
    // element.
    result = make_call("=", std::move(bound_operand),
                       make_column(0, get_element_type(bound_array.type.id)));
    result.kind = ExpressionKind::in_array;
    result.arguments[1] =
        cast_expression(std::move(bound_array), get_array_type(result.arguments[1].type.id),
                        CastContext::explicit_cast);
  }
  return is_all ? make_not(std::move(result)) : result;
}

Expression ExpressionBinder::bind_array_constructor(const Node& node, Type array_type) {
  const bool has_type = array_type.is_array();
  std::vector<Expression> items;
  for (const Node* item : NodeList(node.a_array_expr->elements, node.a_array_expr->n_elements)) {
    Expression value = is_array_constructor(*item) ? bind_array_constructor(*item, array_type)
                                                   : bind_expression(*item);
    if (has_type) {
      const Type type = value.type.is_array() ? array_type : array_type.get_element();
      value = cast_expression(std::move(value), type, CastContext::explicit_cast);
    }
    items.push_back(std::move(value));
  }
  if (!items.empty()) return make_array_constructor(std::move(items));
  if (!has_type)
    throw Error(error_code::indeterminate_datatype, "cannot determine type of empty array");
  return make_constant(make_array({}), array_type);
}

Expression ExpressionBinder::bind_subscript(const Node& node) {
  Expression subscript = bind_expression(node);
  if (!can_cast(subscript.type.id, TypeId::integer, CastContext::assignment)) {
    throw Error(error_code::datatype_mismatch, "array subscript must have type integer");
  }
  return cast_expression(std::move(subscript), TypeId::integer, CastContext::assignment);
}

Expression ExpressionBinder::bind_subscripts(const PgQuery__AIndirection& indirection) {
  const NodeList subscripts(indirection.indirection, indirection.n_indirection);
  if (subscripts.size() == 1 && subscripts[0]->node_case == PG_QUERY__NODE__NODE_STRING &&
      indirection.arg->node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
      get_column_name(*indirection.arg) != "_pg_expandarray") {
    return bind_result_field(*indirection.arg->func_call, get_string(*subscripts[0]));
  }
  if (subscripts.size() == 1 && subscripts[0]->node_case == PG_QUERY__NODE__NODE_STRING &&
      (get_string(*subscripts[0]) == "x" || get_string(*subscripts[0]) == "n")) {
    Expression record = bind_expression(*indirection.arg);
    refuse_if(record.type.id != TypeId::numbered_element, "a field of a composite value");
    return make_call(
        array_subscript_name, std::move(record),
        make_constant(Value(get_string(*subscripts[0]) == "x" ? 1 : 2), TypeId::integer));
  }
  const bool is_slice = std::ranges::any_of(
      subscripts, [](const Node* node) { return get_indices(*node).is_slice != 0; });
  Expression container = bind_expression(*indirection.arg);
  if (container.type.id == TypeId::jsonb && !is_slice) {
    std::vector<Expression> path;
    for (const Node* node : subscripts)
      path.push_back(cast_expression(bind_expression(*node->a_indices->uidx), TypeId::text,
                                     CastContext::assignment));
    return make_call("#>", std::move(container), make_array_constructor(std::move(path)));
  }
  if (container.type.id == TypeId::name && !is_slice && subscripts.size() == 1) {
    const Expression one = make_constant(Value(1), TypeId::integer);
    Expression position = make_call("+", bind_subscript(*subscripts[0]->a_indices->uidx), one);
    return make_cast(make_call("substring", {std::move(container), std::move(position), one}),
                     TypeId::single_byte_char, CastContext::explicit_cast);
  }
  check_subscriptable(container.type);
  check_array_size(0, subscripts.size());
  std::vector<Expression> arguments = make_list(std::move(container));
  const auto add_bound = [&](const Node* bound, std::int32_t default_value) {
    arguments.push_back(bound != nullptr ? bind_subscript(*bound)
                                         : make_constant(Value(default_value), TypeId::integer));
  };
  using Limits = std::numeric_limits<std::int32_t>;
  for (const Node* node : subscripts) {
    // Beside a slice, [n] means [1:n].
    const PgQuery__AIndices& indices = get_indices(*node);
    if (is_slice) add_bound(indices.lidx, indices.is_slice != 0 ? Limits::min() : 1);
    add_bound(indices.uidx, Limits::max());
  }
  return make_call(is_slice ? array_slice_name : array_subscript_name, std::move(arguments));
}

Expression ExpressionBinder::bind_element_assignment(Expression array, NodeList subscripts,
                                                     Expression value) {
  refuse_if(array.type.id == TypeId::jsonb, "assigning to a subscript of jsonb");
  check_subscriptable(array.type);
  check_expression_depth(array);  // Each assignment to one array encloses the previous one.
  const Column element{.name = "array element", .type = array.type.get_element()};
  std::vector<Expression> arguments = make_list(std::move(array));
  for (const Node* node : subscripts) {
    refuse_if(get_indices(*node).is_slice != 0, "assigning to a slice of an array");
    arguments.push_back(bind_subscript(*node->a_indices->uidx));
  }
  arguments.insert(arguments.begin() + 1, cast_for_column(std::move(value), element));
  return infer_parameters(make_call(array_assignment_name, std::move(arguments)));
}

// The rows are numbered, because an aggregate need not see them in the query's order.
Expression ExpressionBinder::make_array_subquery(BoundQuery query) {
  finish_subquery(query, 1);
  Expression row_number;
  std::vector<LogicalNode> inputs;
  inputs.push_back(std::move(query.node));
  LogicalNode numbered_rows = zip_rows(context_, std::move(inputs), &row_number);
  const AggregatePlan plan = plan_aggregate({"array_agg", query.outputs, {row_number}, {{}}});
  const Expression records = context_.allocate_column(plan.aggregate.type);
  const Expression array = plan.make_result(records);
  return make_scalar_subquery(
      make_logical_node(logical::Group{.aggregates = {plan.aggregate}, .results = {records.index}},
                        std::move(numbered_rows)),
      make_coalesce({array, make_constant(make_array({}), array.type)}));
}

BoundQuery ExpressionBinder::make_set_query(Expression call) {
  BoundQuery query;
  logical::Unnest unnest;
  for (const auto& [name, type] : list_set_columns(call)) {
    query.outputs.push_back(context_.allocate_column(type));
    query.names.emplace_back(name);
    unnest.columns.push_back(query.outputs.back().index);
  }
  unnest.array = infer_parameters(std::move(call));
  query.node = make_logical_node(std::move(unnest));
  return query;
}

}  // namespace interlock::sql
