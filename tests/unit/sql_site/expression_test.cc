// tests/cluster/sql/test_sql_expressions.py compares the results of expressions with PostgreSQL's.
#include <gtest/gtest.h>

#include <limits>

#include "proto/catalog.pb.h"
#include "sql/expression/aggregate.h"
#include "sql/expression/evaluator.h"
#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

TEST(ExpressionTest, ParameterTakesTheTypeOfItsContext) {
  const auto infer_type = [](std::string_view name, Type other) {
    return make_call(name, make_column(0, other), make_parameter(0, {})).arguments[1].type.id;
  };
  EXPECT_EQ(infer_type("-", TypeId::bigint), TypeId::bigint);
  EXPECT_EQ(infer_type("=", TypeId::varchar), TypeId::text);
  EXPECT_EQ(infer_type("+", TypeId::timestamptz), TypeId::interval);
  EXPECT_EQ(infer_type("*", TypeId::interval), TypeId::double_precision);
  EXPECT_EQ(get_error_code([&] { infer_type("+", TypeId::unknown); }), "42725");
}

TEST(ExpressionTest, IntegerComparisonLeavesTheColumnUncast) {
  const Expression comparison =
      make_call("=", make_column(0, TypeId::smallint), make_parameter(0, TypeId::bigint));
  EXPECT_EQ(comparison.arguments[0].kind, ExpressionKind::column);
}

TEST(ExpressionTest, OnlyLiteralsIndependentOfTheSessionBecomeConstants) {
  const auto is_constant = [](const char* text, TypeId type) {
    return !uses_environment(make_cast(make_literal(text), type, CastContext::implicit));
  };
  EXPECT_TRUE(is_constant("2027-01-08 10:00+01", TypeId::timestamptz));
  EXPECT_TRUE(is_constant("2027-01-08 10:00", TypeId::timestamp));
  EXPECT_FALSE(is_constant("2027-01-08 10:00", TypeId::timestamptz));
  EXPECT_FALSE(is_constant("now", TypeId::timestamptz));
  EXPECT_FALSE(is_constant("tomorrow", TypeId::date));
}

TEST(ExpressionTest, DeepExpressionSurvivesEncoding) {
  Expression expression = make_column(0, TypeId::integer);
  for (int depth = 0; depth < max_expression_depth; ++depth) {
    expression = make_call("+", std::move(expression), make_integer(depth));
  }
  proto::Expression encoded;
  encode_expression(expression, encoded);
  ASSERT_TRUE(encoded.ParseFromString(encoded.SerializeAsString()));
  EXPECT_EQ(decode_expression(encoded), expression);
  encoded.mutable_nodes()->RemoveLast();
  EXPECT_EQ(get_error_code([&] { decode_expression(encoded); }), error_code::data_corrupted);
}

TEST(ExpressionTest, FoldingKeepsFailingAndVolatileSubtrees) {
  Expression expression =
      make_case({make_call("<", make_call("random", {}), make_integer(2)),
                 make_call("+", make_parameter(0, TypeId::integer), make_integer(1)),
                 make_call("/", make_integer(1), make_integer(0))});
  Environment environment;
  const Row parameters = {Value(41)};
  fold_constants(expression, {{}, parameters, environment});
  EXPECT_TRUE(is_volatile(expression));
  EXPECT_EQ(expression.arguments[1], make_integer(42));
  EXPECT_EQ(evaluate_expression(expression, {{}, {}, environment}).get_integer(), 42);
}

TEST(AggregateStateTest, PartialSumsExceed64Bits) {
  Row result;
  for (const char* name : {"sum", "avg", "count", "min"}) {
    const Aggregate aggregate = make_aggregate(name, {make_column(0, TypeId::bigint)});
    AggregateState total;
    for (const int row_count : {3, 0, 1}) {
      AggregateState partial;
      for (int index = 0; index < row_count; ++index) {
        partial.add_input(aggregate, Value(std::numeric_limits<std::int64_t>::max()));
      }
      partial.add_input(aggregate, Value());
      total.merge_partial(aggregate, partial.get_count(), partial.get_partial_value());
    }
    result.push_back(total.get_result(aggregate));
  }
  EXPECT_EQ(result[0].get_numeric().to_string(), "36893488147419103228");
  EXPECT_EQ(result[1].get_numeric().to_string(), "9223372036854775807");
  EXPECT_EQ(result[2].get_integer(), 4);
  EXPECT_EQ(result[3].get_integer(), std::numeric_limits<std::int64_t>::max());
}

}  // namespace
}  // namespace interlock::sql
