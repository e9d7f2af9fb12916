#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/bound_statement.h"
#include "sql/bind/scope.h"
#include "sql/parse/nodes.h"
#include "sql/types/cast.h"

namespace interlock::sql {

// Until grouping is resolved, aggregate i is the column first_aggregate_column + i.
inline constexpr std::uint32_t first_aggregate_column = std::uint32_t{1} << 30;

// Bounds each list of result columns, sort keys, group keys and aggregates. Throws Error.
void check_target_count(std::size_t count);

// Converts literals now, so that a stored expression does not depend on a later session's time
// zone.
Expression convert_literals(Expression expression, Environment& environment);

// True if `expression` has an aggregate whose grouping is not resolved yet.
bool contains_aggregate(const Expression& expression);

// What the expressions of one clause may contain, and where those parts are collected.
struct Clause {
  std::string_view name;  // For error messages, such as "WHERE".
  std::vector<Subquery>* subqueries = nullptr;
  CorrelatedColumns* correlated = nullptr;
  std::vector<Aggregate>* aggregates = nullptr;
  // Receives a call of generate_series(), which becomes column 0.
  std::optional<BoundSeries>* series = nullptr;
  // The clause is evaluated exactly once, so it may call a function that writes.
  bool is_evaluated_once = false;
};

// Resolves the names in scalar expressions and infers parameter types. Every method throws Error.
class ExpressionBinder {
 public:
  // `context` and `scope` must outlive the binder.
  ExpressionBinder(BindContext& context, const Scope& scope, Clause clause)
      : context_(context), scope_(scope), clause_(clause) {}

  Expression bind_expression(const Node& node);
  Expression bind_condition(const Node& node);
  std::vector<Expression> bind_list(NodeList nodes);
  // Resolves the arguments of a call of generate_series().
  BoundSeries bind_series(const PgQuery__FuncCall& call);

  // As make_cast(), and infers the type of a parameter.
  Expression cast_expression(Expression operand, Type type, CastContext cast_context);
  // Converts `value` for storage in `column`.
  Expression cast_for_column(Expression value, const Column& column);

 private:
  Expression bind_node(const Node& node);
  // Binds an operand that may not be evaluated, such as a branch of CASE.
  Expression bind_conditional(const Node& node);
  Expression bind_column(const PgQuery__ColumnRef& reference);
  Expression bind_parameter(std::int64_t index) const;
  Expression bind_boolean(const PgQuery__BoolExpr& expression);
  Expression bind_boolean_test(const PgQuery__BooleanTest& test);
  Expression bind_case(const PgQuery__CaseExpr& expression);
  Expression infer_parameters(Expression expression);

  // In operator_binding.cc.
  Expression bind_operator(const PgQuery__AExpr& expression);
  Expression bind_comparison(std::string_view name, const Node& left, const Node& right);
  Expression bind_in_list(const Node& operand, NodeList items);
  Expression bind_between(const PgQuery__AExpr& expression);
  Expression compare_rows(std::string_view name, NodeList left, NodeList right);

  // In array_binding.cc.
  Expression bind_array_test(const Node& operand, const Node& array);
  // `array` is ARRAY[...], or a cast of it.
  std::vector<Expression> bind_array_items(const Node& array);
  // Unlike bind_expression(), accepts an array parameter and a cast to an array type.
  Expression bind_array_or_scalar(const Node& node);

  // In call_binding.cc.
  Expression bind_call(const PgQuery__FuncCall& call);
  Expression bind_aggregate(std::string_view name, const PgQuery__FuncCall& call);
  Expression bind_value_function(const PgQuery__SQLValueFunction& function);
  Expression bind_sublink(const PgQuery__SubLink& link);
  // Returns the expression for the value of `query`, or for `operand` IN `query`.
  Expression add_subquery(SubqueryUse use, BoundStatement query,
                          std::vector<OuterReference> outer_references,
                          std::optional<Expression> operand = {});

  BindContext& context_;
  const Scope& scope_;
  Clause clause_;
  int depth_ = 0;
};

// Returns the name of the result column that `node` computes.
std::string get_column_name(const Node& node);

}  // namespace interlock::sql
