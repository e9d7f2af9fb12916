// The methods of ExpressionBinder for functions, aggregates and subqueries.

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/select_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {

Expression ExpressionBinder::bind_call(const PgQuery__FuncCall& call) {
  const std::string_view name = get_object_name({call.funcname, call.n_funcname});
  if (is_aggregate_function(name)) return bind_aggregate(name, call);
  check_plain_call(call);

  if (name == "generate_series") {
    refuse_if(clause_.series == nullptr || clause_.series->has_value(),
              "generate_series() outside FROM, other than once in a SELECT without FROM,");
    *clause_.series = bind_series(call);
    return make_column(0, (*clause_.series)->first.type);
  }
  if (!is_statement_level_function(context_, name, call.n_args)) {
    Expression result = make_call(name, bind_list({call.args, call.n_args}));
    context_.has_volatile_call |= is_volatile(result);
    return result;
  }

  const bool was_write = std::exchange(context_.is_write, false);
  const bool had_volatile_call = std::exchange(context_.has_volatile_call, false);
  BoundStatement query;
  auto references =
      context_.bind_inside(scope_, [&] { query = bind_function_call(context_, call); });
  refuse_if(context_.is_write && !clause_.is_evaluated_once,
            "calling a function that writes, other than as SELECT f(...) or in FROM,");
  refuse_if((context_.has_volatile_call || name == "set_config") && !clause_.is_evaluated_once,
            "calling this volatile function, other than as SELECT f(...) or in FROM,");
  refuse_if(clause_.name == "RETURNING" && std::holds_alternative<BoundRoutineCall>(query.body),
            "a SQL function in RETURNING");
  context_.is_write |= was_write;
  context_.has_volatile_call |= had_volatile_call;
  const auto* routine_call = std::get_if<BoundRoutineCall>(&query.body);
  refuse_if(query.columns.size() > 1 || (routine_call != nullptr && routine_call->returns_set),
            "calling a function that returns a set or several columns outside FROM");
  return add_subquery(SubqueryUse::scalar, std::move(query), std::move(references));
}

Expression ExpressionBinder::bind_aggregate(std::string_view name, const PgQuery__FuncCall& call) {
  refuse_if(call.over != nullptr, "a window function");
  refuse_if(call.n_agg_order != 0 || call.func_variadic != 0,
            "ORDER BY or VARIADIC in an aggregate");
  if (clause_.aggregates == nullptr) {
    throw_error(error_code::grouping_error, "aggregate functions are not allowed in {}",
                clause_.name);
  }
  if (call.n_args == 0 && call.agg_star == 0) {
    throw_error(error_code::wrong_object_type, "{}() needs an argument or *", name);
  }
  ExpressionBinder binder(context_, scope_,
                          {"an aggregate's argument", clause_.subqueries, clause_.correlated});
  const std::size_t previous_reference_count = context_.outer_reference_count;
  Aggregate aggregate =
      make_aggregate(name, binder.bind_list({call.args, call.n_args}), call.agg_distinct != 0);
  aggregate.argument = infer_parameters(std::move(aggregate.argument));
  if (call.agg_filter != nullptr) {
    const Expression null = make_constant({}, aggregate.argument.type);
    aggregate.argument =
        make_case({binder.bind_condition(*call.agg_filter), aggregate.argument, null});
  }
  // In SQL, such an aggregate belongs to the enclosing query.
  refuse_if(context_.outer_reference_count != previous_reference_count &&
                !contains_kind(aggregate.argument, ExpressionKind::column),
            "an aggregate over only the columns of an enclosing query");
  std::vector<Aggregate>& aggregates = *clause_.aggregates;
  check_target_count(aggregates.size());
  const std::size_t index = is_volatile(aggregate.argument)
                                ? aggregates.size()
                                : std::ranges::find(aggregates, aggregate) - aggregates.begin();
  if (index == aggregates.size()) aggregates.push_back(std::move(aggregate));
  return make_column(first_aggregate_column + index, aggregates[index].type);
}

BoundSeries ExpressionBinder::bind_series(const PgQuery__FuncCall& call) {
  if (call.n_args != 2 && call.n_args != 3) {
    throw_error(error_code::undefined_function, "generate_series() takes 2 or 3 arguments");
  }
  ExpressionBinder binder(context_, scope_,
                          {.name = "generate_series()", .subqueries = clause_.subqueries});
  std::vector<Expression> arguments = binder.bind_list({call.args, call.n_args});
  std::vector<Type> types = {arguments[0].type, arguments[1].type};
  if (call.n_args == 3 && arguments[2].type.is_integer()) types.push_back(arguments[2].type);
  Type type = find_common_type(types, "generate_series").id;
  if (type.id == TypeId::smallint) type = TypeId::integer;
  if (type.id == TypeId::date) type = TypeId::timestamptz;
  const bool is_temporal = get_type_info(type.id).category == TypeCategory::datetime;
  if (!type.is_integer() && !(is_temporal && call.n_args == 3)) {
    throw_unsupported(fmt::format("generate_series() over {}", format_type(type)));
  }
  if (call.n_args == 2) arguments.push_back(make_constant(Value(1), type));
  const auto cast_argument = [&](std::size_t index, Type argument_type) {
    return cast_expression(std::move(arguments[index]), argument_type, CastContext::implicit);
  };
  return {cast_argument(0, type), cast_argument(1, type),
          cast_argument(2, is_temporal ? TypeId::interval : type)};
}

Expression ExpressionBinder::bind_value_function(const PgQuery__SQLValueFunction& function) {
  std::string_view name;
  switch (function.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return make_call("current_date", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
      return make_call("now", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
      return make_call("localtimestamp", {});
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      name = "current_user";
      break;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      name = "session_user";
      break;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      name = "current_database";
      break;
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      name = "current_schema";
      break;
    default:
      throw_unsupported("CURRENT_TIME, LOCALTIME or a precision on CURRENT_TIMESTAMP");
  }
  const SessionFunction* session_function = context_.system_objects.find_function(name, 0);
  refuse_if(session_function == nullptr, name);
  return add_subquery(SubqueryUse::scalar,
                      {.body = BoundSessionCall{session_function},
                       .columns = {{std::string(name), session_function->result_type}}},
                      {});
}

Expression ExpressionBinder::bind_sublink(const PgQuery__SubLink& link) {
  BoundStatement query;
  auto references = context_.bind_inside(scope_, [&] {
    query = bind_query(context_, *link.subselect->select_stmt, {.is_nested = true});
  });
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    auto* select = std::get_if<BoundSelect>(&query.body);
    if (select != nullptr && !select->limit.count) {
      select->limit.count = make_constant(Value(1), TypeId::bigint);
    }
    return add_subquery(SubqueryUse::exists, std::move(query), std::move(references));
  }
  refuse_if(link.testexpr != nullptr && link.testexpr->node_case == PG_QUERY__NODE__NODE_ROW_EXPR,
            "comparing a row constructor with a subquery");
  if (query.columns.size() != 1) {
    throw_error(error_code::syntax_error, "subquery must return only one column");
  }
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    return add_subquery(SubqueryUse::scalar, std::move(query), std::move(references));
  }

  const std::string_view name =
      link.n_oper_name == 0 ? "=" : get_object_name({link.oper_name, link.n_oper_name});
  const bool is_in = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK && name == "=";
  const bool is_not_in = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK && name == "<>";
  refuse_if(!is_in && !is_not_in, "an ARRAY, ANY or ALL subquery, other than = ANY and <> ALL,");
  Expression test = add_subquery(SubqueryUse::value_list, std::move(query), std::move(references),
                                 bind_expression(*link.testexpr));
  return is_in ? std::move(test) : make_not(std::move(test));
}

Expression ExpressionBinder::add_subquery(SubqueryUse use, BoundStatement query,
                                          std::vector<OuterReference> outer_references,
                                          std::optional<Expression> operand) {
  const bool is_correlated = !outer_references.empty();
  if (is_correlated ? clause_.correlated == nullptr : clause_.subqueries == nullptr) {
    throw_unsupported(fmt::format("a {}subquery, session function or SQL function in {}",
                                  is_correlated ? "correlated " : "", clause_.name));
  }
  context_.budget.count_statement();
  const Type type = use == SubqueryUse::exists ? TypeId::boolean : query.columns.front().type;
  Subquery subquery{use, context_.allocate_slot(),
                    std::make_shared<BoundStatement>(std::move(query))};
  Expression value = make_parameter(subquery.slot, type);
  if (operand) value = infer_parameters(make_call("=", std::move(*operand), std::move(value)));
  if (!is_correlated) {
    clause_.subqueries->push_back(std::move(subquery));
    if (use == SubqueryUse::value_list) value.kind = ExpressionKind::in_list;
    return value;
  }

  refuse_if(contains_aggregate(value), "an aggregate IN a correlated subquery");
  auto& [first_column, subqueries] = *clause_.correlated;
  Expression column = make_column(first_column + subqueries.size(), value.type);
  subqueries.push_back({std::move(subquery), std::move(outer_references)});
  if (use == SubqueryUse::value_list) subqueries.back().test = std::move(value);
  return column;
}

}  // namespace interlock::sql
