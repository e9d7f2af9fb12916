#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "sql/expression/aggregate.h"
#include "sql/expression/expression.h"

// Every aggregate function is one primitive Aggregate and a scalar function of its result, so that
// operators, partial aggregation at sites and window frames need to know only the primitives.
// stddev() and its relatives sum an array of moments. array_agg(), string_agg(), percentile_cont()
// and the others that need all inputs concatenate their encodings, and sort them at the end.
namespace interlock::sql {

struct AggregateCall {
  std::string_view name;
  std::vector<Expression>
      arguments;  // Empty for count(*). With WITHIN GROUP, the direct arguments.
  std::vector<Expression> order_values;
  std::vector<SortKey> order;  // Each column is an index of `order_values`.
  bool is_within_group = false;
  bool is_distinct = false;
};

struct AggregatePlan {
  // Returns the function's value, given the result of `aggregate`.
  Expression make_result(Expression aggregate_result) const;

  Aggregate aggregate;
  std::optional<Expression> final_call;  // Its first argument stands for that result.
};

bool is_aggregate_function(std::string_view name);
// Throws Error.
AggregatePlan plan_aggregate(AggregateCall call);

}  // namespace interlock::sql
