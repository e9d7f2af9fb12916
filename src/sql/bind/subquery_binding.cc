// The methods of ExpressionBinder that produce an ExpressionKind::subquery.

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <span>
#include <string_view>

#include "base/ascii.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/bind/query_binder.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/deparser.h"
#include "sql/parse/relation_name.h"

namespace interlock::sql {
namespace {

// True if `name` is a regclass value, or a literal that parse_bound_text() has resolved.
bool is_bound_name(const BindContext& context, const Expression& name) {
  if (name.kind == ExpressionKind::cast && name.arguments[0].type.id == TypeId::regclass)
    return true;
  if (context.stored_bindings == nullptr || name.kind != ExpressionKind::constant ||
      name.type.id != TypeId::text || name.value.is_null())
    return false;
  // Text from before cluster version 4 has no bindings for its literals.
  return !context.stored_bindings->is_complete ||
         std::ranges::any_of(context.stored_bindings->relations, [&](const auto& relation) {
           return context.catalog.format_qualified_name(relation.second.current_name) ==
                  name.value.get_string();
         });
}

// Returns false only if the call of the session function `name` is the same for every search path.
bool may_use_search_path(std::string_view name, std::span<const Expression> arguments) {
  if (name == "current_schema" || name == "current_schemas") return true;
  if (arguments.empty() || name == "pg_sleep" || name == "pg_notify" ||
      name.starts_with("pg_advisory_") || name.starts_with("pg_try_advisory_"))
    return false;
  const Expression& argument = arguments.front();
  if (argument.kind != ExpressionKind::constant || argument.type.id != TypeId::text ||
      argument.value.is_null())
    return true;
  if (name == "current_setting")
    return equals_ignoring_case(argument.value.get_string(), "search_path");
  if (!takes_relation_name(name)) return true;
  try {
    return parse_qualified_name(argument.value.get_string()).first.empty();
  } catch (const Error&) {
    return true;  // Its evaluation reports that.
  }
}

}  // namespace

BoundQuery ExpressionBinder::bind_nested_query(const Node& node) {
  context_.outer_scopes.push_back({&scope_, clause_, context_.get_plan().frame_size});
  const absl::Cleanup leave_scope = [&] { context_.outer_scopes.pop_back(); };
  return bind_query(context_, *node.select_stmt);
}

Expression ExpressionBinder::bind_sublink(const PgQuery__SubLink& link) {
  if (context_.variables != nullptr) ++context_.variables->bound_subquery_count;
  ++context_.subquery_depth;
  BoundQuery query = bind_nested_query(*link.subselect);
  --context_.subquery_depth;
  Expression result;
  switch (link.sub_link_type) {
    case PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK:
      result = add_subquery({.use = SubqueryUse::exists, .query = std::move(query.node)},
                            TypeId::boolean);
      break;
    case PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK:
      finish_subquery(query, 1);
      result = make_scalar_subquery(std::move(query.node), std::move(query.outputs.front()));
      break;
    case PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK:
    case PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK:
      result = bind_quantified_subquery(link, std::move(query));
      break;
    default:
      result = make_array_subquery(std::move(query));
  }
  // Only these clauses match expressions with those of GROUP BY, ORDER BY and DISTINCT.
  if (clause_.aggregation != nullptr || clause_.name == "GROUP BY") {
    context_.shared->subquery_texts[context_.get_plan().subqueries.size() - 1] =
        encode_tree(link.base);
  }
  return result;
}

void ExpressionBinder::finish_subquery(BoundQuery& query, std::size_t column_count) {
  if (query.outputs.size() != column_count) {
    throw_error(error_code::syntax_error, "subquery has too {} columns: {} instead of {}",
                query.outputs.size() > column_count ? "many" : "few", query.outputs.size(),
                column_count);
  }
  compute_outputs(context_, query);
}

// x op ALL (query) is NOT (NOT (x op value) for ANY row).
Expression ExpressionBinder::bind_quantified_subquery(const PgQuery__SubLink& link,
                                                      BoundQuery query) {
  const std::string_view name =
      link.n_oper_name == 0 ? "=" : get_object_name({link.oper_name, link.n_oper_name});
  std::vector<Expression> operands = bind_fields(*link.testexpr);
  finish_subquery(query, operands.size());
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK) {
    return add_any_subquery(name, false, std::move(operands), std::move(query));
  }
  return make_not(add_any_subquery(name == "<>" ? "=" : name, name != "<>", std::move(operands),
                                   std::move(query)));
}

// A comparison with the only row of a query is one with ANY row of a query that always has one: the
// original row, or NULLs. In that form it can become a join, and select keys.
Expression ExpressionBinder::compare_with_subquery(std::string_view name, const Node& row,
                                                   const Node& link) {
  std::vector<Expression> fields = bind_fields(row);
  BoundQuery query = bind_nested_query(*link.sub_link->subselect);
  finish_subquery(query, fields.size());
  const Expression row_count = context_.allocate_column(TypeId::bigint);
  logical::Group group{.aggregates = {make_aggregate("count", {})}, .results = {row_count.index}};
  for (Expression& output : query.outputs) {
    group.aggregates.push_back(
        {.kind = AggregateKind::min, .argument = output, .type = output.type});
    output = context_.allocate_column(output.type);
    group.results.push_back(output.index);
  }
  // This scalar subquery has as many rows as the query, and so fails if there are several.
  const Expression one = make_constant(Value(1), TypeId::bigint);
  const Expression cardinality_check =
      make_scalar_subquery(make_logical_node(logical::Series{context_.get_plan().allocate_columns(),
                                                             one, row_count, one}),
                           one);
  query.node =
      make_filter(make_logical_node(std::move(group), std::move(query.node)),
                  {make_is_distinct(cardinality_check, make_constant(Value(0), TypeId::bigint))});
  return add_any_subquery(name, false, std::move(fields), std::move(query));
}

Expression ExpressionBinder::add_any_subquery(std::string_view name, bool is_negated,
                                              std::vector<Expression> operands, BoundQuery query) {
  Subquery subquery{.use = SubqueryUse::any, .query = std::move(query.node)};
  std::vector<Expression> parameters;
  for (std::size_t index = 0; index < operands.size(); ++index) {
    Expression& operand = operands[index];
    if (operand.type.id == TypeId::unknown) {
      const Type type = make_call(name, operand, query.outputs[index]).arguments.front().type;
      operand = cast_expression(std::move(operand), type, CastContext::implicit);
    }
    subquery.inputs.push_back(context_.get_plan().allocate_columns());
    parameters.push_back(make_parameter(subquery.inputs.back(), operand.type));
  }
  subquery.operand_count = operands.size();
  subquery.result = make_condition(
      compare_rows(name, std::move(parameters), std::move(query.outputs)), "ANY or ALL");
  if (is_negated) subquery.result = make_not(std::move(subquery.result));
  return add_subquery(std::move(subquery), TypeId::boolean, std::move(operands));
}

Expression ExpressionBinder::make_scalar_subquery(LogicalNode query, Expression result) {
  const Type type = result.type;
  return add_subquery({.query = std::move(query), .result = std::move(result)}, type);
}

Expression ExpressionBinder::add_call(BoundQuery call) {
  auto& operation = *call.node.get_if<logical::Call>();
  const std::string name = operation.routine->name;
  Subquery subquery{.result = call.outputs.front(), .is_call = true};
  std::vector<Expression> arguments;
  for (ComputedColumn& argument : operation.arguments) {
    subquery.inputs.push_back(context_.get_plan().allocate_columns());
    arguments.push_back(
        std::exchange(argument.value, make_parameter(subquery.inputs.back(), argument.value.type)));
  }
  subquery.query = std::move(call.node);
  Expression result =
      add_subquery(std::move(subquery), call.outputs.front().type, std::move(arguments));
  context_.shared->subquery_texts[result.index] = name;
  return result;
}

Expression ExpressionBinder::add_session_call(const SessionFunction& function,
                                              std::vector<Expression> arguments) {
  RoutineScope scope{context_.definer_role};
  if (function.name != "set_config") {
    if (may_use_search_path(function.name, arguments)) scope = context_.use_routine_scope();
  } else if (const auto index = context_.shared->scopes.add_change(context_.path_frame,
                                                                   arguments[0], arguments[1])) {
    arguments.push_back(make_constant(Value(*index), TypeId::bigint));
  }
  if (function.name == "pg_notify") context_.shared->has_routine_write = true;
  if (takes_relation_name(function.name)) {
    if (context_.has_sequence_access) {
      scope.sequence_check = SequenceCheck::none;
    } else if (is_bound_name(context_, arguments[0])) {
      scope.sequence_check = SequenceCheck::sequence;
    }
  } else if (context_.stored_bindings != nullptr && is_name_lookup(function)) {
    scope.sequence_check = SequenceCheck::sequence;
  }
  Subquery subquery{.use = SubqueryUse::session_function,
                    .function = context_.system_objects.bind_scope(function, scope),
                    .is_call = true};
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    subquery.inputs.push_back(context_.get_plan().allocate_columns());
  }
  Expression result = add_subquery(std::move(subquery), function.result_type, std::move(arguments));
  if (!function.is_stable) result.value = Value(true);
  context_.shared->subquery_texts[result.index] = function.name;
  return result;
}

Expression ExpressionBinder::share_values(
    std::vector<Expression> values, absl::FunctionRef<Expression(std::vector<Expression>)> build) {
  Subquery subquery{.query = make_single_row(), .is_call = true};
  std::vector<Expression> operands;
  for (Expression& value : values) {
    if (!is_volatile(value)) continue;
    subquery.inputs.push_back(context_.get_plan().allocate_columns());
    operands.push_back(std::exchange(value, make_parameter(subquery.inputs.back(), value.type)));
  }
  Expression result = build(std::move(values));
  if (operands.empty()) return result;
  const Type type = result.type;
  subquery.result = std::move(result);
  return add_subquery(std::move(subquery), type, std::move(operands));
}

Expression ExpressionBinder::add_subquery(Subquery subquery, Type type,
                                          std::vector<Expression> operands) {
  if (!clause_.allows_subqueries) {
    throw_unsupported(
        fmt::format("a subquery, session function or SQL function in {}", clause_.name));
  }
  context_.budget.count_statement();
  LogicalPlan& plan = context_.get_plan();
  ColumnSet defined_columns;
  visit_tree(subquery.query, [&](LogicalNode& node) {
    visit_defined_columns(node, [&](ColumnId id) { defined_columns.insert(id); });
  });
  Expression expression{.kind = ExpressionKind::subquery,
                        .type = type,
                        .index = static_cast<std::uint32_t>(plan.subqueries.size())};
  ColumnIds inputs;
  absl::flat_hash_map<ColumnId, ColumnId> inputs_by_column;
  const auto replace_outer_column = [&](Expression& node) {
    if (node.kind != ExpressionKind::column || defined_columns.contains(node.index)) return;
    const auto [entry, is_new] = inputs_by_column.try_emplace(node.index);
    if (is_new) {
      inputs.push_back(entry->second = plan.allocate_columns());
      expression.arguments.push_back(make_column(node.index, node.type));
    }
    node.kind = ExpressionKind::parameter;
    node.index = entry->second;
  };
  rewrite_expressions(subquery.query, replace_outer_column);
  rewrite_nodes(subquery.result, replace_outer_column);

  // As in PostgreSQL, a subquery that is not correlated runs once even if it is volatile.
  if (has_volatile_expression(subquery.query) || is_volatile(subquery.result)) {
    expression.value = Value(subquery.is_call || !inputs.empty());
  }
  subquery.inputs.insert(subquery.inputs.begin(), inputs.begin(), inputs.end());
  std::ranges::move(operands, std::back_inserter(expression.arguments));
  context_.budget.measure_subquery(expression.index, subquery);
  plan.subqueries.push_back(std::move(subquery));
  return expression;
}

}  // namespace interlock::sql
