// The methods of ExpressionBinder for aggregates and GROUPING().

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/bind/grouping.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {

Expression ExpressionBinder::bind_aggregate(std::string_view name, const PgQuery__FuncCall& call) {
  // An argument may contain an aggregate of an enclosing query, but none of its own.
  AggregatePlan plan =
      ExpressionBinder(context_, scope_, {"an aggregate's argument", clause_.allows_subqueries})
          .bind_aggregate_call(name, call);
  const Aggregate& aggregate = plan.aggregate;
  Aggregation& aggregation = find_aggregation({&aggregate.argument, 1}, "aggregate functions");
  if (aggregation.is_used_by(aggregate.argument)) {
    throw_error(error_code::grouping_error, "aggregate function calls cannot be nested");
  }
  std::vector<Aggregate>& aggregates = aggregation.aggregates;
  check_target_count(aggregates.size());
  const std::size_t index = is_volatile(aggregate.argument)
                                ? aggregates.size()
                                : std::ranges::find(aggregates, aggregate) - aggregates.begin();
  if (index == aggregates.size()) {
    aggregates.push_back(aggregate);
    aggregation.results.push_back(context_.get_plan().allocate_columns());
  }
  return plan.make_result(make_column(aggregation.results[index], aggregate.type));
}

AggregatePlan ExpressionBinder::bind_aggregate_call(std::string_view name,
                                                    const PgQuery__FuncCall& call) {
  refuse_if(call.func_variadic != 0, "VARIADIC in an aggregate");
  if (call.n_args == 0 && call.agg_star == 0 && call.agg_within_group == 0) {
    throw_error(error_code::wrong_object_type, "{}() needs an argument or *", name);
  }
  AggregateCall bound_call{.name = name,
                           .arguments = bind_call_arguments(name, call),
                           .is_within_group = call.agg_within_group != 0,
                           .is_distinct = call.agg_distinct != 0};
  for (const Node* item : NodeList(call.agg_order, call.n_agg_order)) {
    bound_call.order.push_back(bind_sort_direction(*item->sort_by, bound_call.order.size()));
    bound_call.order_values.push_back(bind_value(*item->sort_by->node));
  }
  AggregatePlan plan = plan_aggregate(std::move(bound_call));
  Aggregate& aggregate = plan.aggregate;
  aggregate.argument = infer_parameters(std::move(aggregate.argument));
  if (call.agg_filter != nullptr) {
    const Expression null = make_constant({}, aggregate.argument.type);
    aggregate.argument = make_case({bind_condition(*call.agg_filter), aggregate.argument, null});
  }
  return plan;
}

Expression ExpressionBinder::bind_grouping_function(const PgQuery__GroupingFunc& function) {
  constexpr std::size_t max_argument_count = 31;
  if (function.n_args > max_argument_count) {
    throw_error(error_code::too_many_arguments, "GROUPING must have at most {} arguments",
                max_argument_count);
  }
  std::vector<Expression> arguments = bind_list({function.args, function.n_args});
  Aggregation& aggregation = find_aggregation(arguments, "grouping operations");
  for (const GroupingCall& call : aggregation.grouping_calls) {
    if (call.arguments == arguments) return make_column(call.result, TypeId::integer);
  }
  Expression result = context_.allocate_column(TypeId::integer);
  aggregation.grouping_calls.push_back({result.index, std::move(arguments)});
  return result;
}

Aggregation& ExpressionBinder::find_aggregation(std::span<const Expression> arguments,
                                                std::string_view construct) {
  ColumnSet columns;
  for (const Expression& argument : arguments) columns.merge(find_columns(argument));
  const auto owner = std::ranges::find_if(context_.outer_scopes, [&](const OuterScope& outer) {
    return !columns.empty() && std::ranges::all_of(columns, [&](ColumnId id) {
      const Aggregation* aggregation = outer.clause.aggregation;
      return id < outer.end_column ||
             (aggregation != nullptr && std::ranges::count(aggregation->results, id) != 0);
    });
  });
  const Clause& clause = owner != context_.outer_scopes.end() ? owner->clause : clause_;
  if (clause.aggregation != nullptr) return *clause.aggregation;
  throw_error(error_code::grouping_error, "{} are not allowed in {}", construct, clause.name);
}

}  // namespace interlock::sql
