#include <gtest/gtest.h>

#include <array>
#include <limits>

#include "base/random.h"
#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

class ReservationTest : public testing::Test, protected TestSite {
 protected:
  ProgramDefinition make_update(std::string_view operator_name, Expression amount) const {
    return {.kind = ProgramKind::update,
            .assignments = {
                make_assignment(2, make_call(operator_name, get_column(2), std::move(amount)))}};
  }

  proto::Operation build_reservation(ProgramDefinition definition) {
    const std::vector spans = {make_point(1)};
    return build_operation(std::move(definition), {.spans = spans, .allows_reservation = true});
  }

  // Checks that the bounds hold exactly if the UPDATE changes the row, and that both give one row.
  void compare_with_update(const proto::Operation& operation) {
    ASSERT_TRUE(operation.locks().empty());
    const proto::CounterChange& change = operation.reservation().changes(0);
    const std::string& key = operation.reservation().key();
    std::string row = view.rows.at(key);
    const std::int64_t counter = *executor->get_counter(row, change.column());
    const bool is_granted = counter >= change.min_value() && counter <= change.max_value();
    if (is_granted) {
      executor->apply_uncommitted_update(
          row, kv::decode_reservation(operation.reservation()).encode_update());
    }

    std::uint64_t row_count = 0;
    get_error_code([&] { row_count = executor->execute_operation(operation, view).row_count(); });
    ASSERT_EQ(row_count == 1, is_granted) << "counter=" << counter << " delta=" << change.delta();
    ASSERT_EQ(view.rows.at(key), row);
  }
};

TEST_F(ReservationTest, BoundsCombineCheckGuardAndTypeRange) {
  ProgramDefinition definition = make_update("-", make_integer(3));
  proto::CounterChange change = build_reservation(definition).reservation().changes(0);
  EXPECT_EQ(change.delta(), -3);
  EXPECT_EQ(change.min_value(), 3);
  EXPECT_EQ(change.max_value(), std::numeric_limits<std::int32_t>::max());

  definition = make_update("+", make_integer(3));
  definition.filter = make_call("<", make_integer(10), get_column(2));
  change = build_reservation(definition).reservation().changes(0);
  EXPECT_EQ(change.min_value(), 11);
  EXPECT_EQ(change.max_value(), std::numeric_limits<std::int32_t>::max() - 3);
}

TEST_F(ReservationTest, OtherUpdatesTakeAnExclusiveLock) {
  const auto is_exclusive = [&](ProgramDefinition definition) {
    const proto::Operation operation = build_reservation(std::move(definition));
    return !operation.has_reservation() && operation.locks(0).is_exclusive();
  };
  const ProgramDefinition eligible = make_update("-", make_integer(1));
  EXPECT_FALSE(is_exclusive(eligible));
  EXPECT_TRUE(is_exclusive(make_update("*", make_integer(2))));
  EXPECT_TRUE(is_exclusive(make_update("-", get_column(0))));
  EXPECT_TRUE(is_exclusive(make_update("-", make_constant({}, TypeId::integer))));

  ProgramDefinition definition = eligible;
  definition.outputs = {get_column(0)};
  EXPECT_TRUE(is_exclusive(definition));
  definition = eligible;
  definition.filter = make_is_null(get_column(1));
  EXPECT_TRUE(is_exclusive(definition));
  definition = eligible;
  definition.assignments.push_back(make_assignment(1, make_literal("a")));
  EXPECT_TRUE(is_exclusive(definition));

  table.checks.push_back(
      {"capacity", make_call("<=", get_column(2), make_call("+", get_column(0), get_column(0)))});
  EXPECT_TRUE(is_exclusive(eligible));
  table.checks.pop_back();
  table.columns.push_back({"expires", TypeId::timestamptz});
  table.checks.push_back(
      {"open", make_call(">", get_column(3), make_call("now", std::vector<Expression>()))});
  EXPECT_TRUE(is_exclusive(eligible));
  table.checks.back().condition = make_call(">", get_column(0), make_integer(0));
  EXPECT_FALSE(is_exclusive(eligible));
  table.indexes.push_back({"slots_available", make_key_space(2 << 8), {2}});
  EXPECT_TRUE(is_exclusive(eligible));
}

TEST_F(ReservationTest, GrantIsEquivalentToTheUpdate) {
  constexpr std::array comparisons = {"<", "<=", "=", ">=", ">"};
  Random random(1);
  int compared_count = 0;
  for (int trial = 0; trial < 4000; ++trial) {
    const bool is_numeric = random.draw_chance(0.5);
    const auto draw_number = [&](int scale) {
      const auto number = static_cast<std::int64_t>(random.draw_below(19)) - 9;
      return is_numeric ? make_constant(Value(Numeric(number * (scale == 2 ? 5 : 1), scale)),
                                        TypeId::numeric)
                        : make_integer(number);
    };
    const auto draw_bound = [&] {
      const char* name = comparisons[random.draw_below(comparisons.size())];
      return random.draw_chance(0.5) ? make_call(name, get_column(2), draw_number(2))
                                     : make_call(name, draw_number(2), get_column(2));
    };
    table.columns[2].type =
        is_numeric ? make_type(TypeId::numeric, std::array{1, 1}) : TypeId::integer;
    table.checks.clear();
    publish_table();
    view.erase_row(make_point(1).begin);
    run_program({.kind = ProgramKind::insert},
                {.rows = std::vector<Row>{{Value(1), Value(), draw_number(1).value}}});
    table.checks = {{"bound", draw_bound()}};
    publish_table();

    const char* operator_name = random.draw_chance(0.5) ? "+" : "-";
    ProgramDefinition definition = make_update(operator_name, draw_number(2));
    if (random.draw_chance(0.5)) definition.filter = draw_bound();
    const proto::Operation operation = build_reservation(definition);
    if (!operation.has_reservation()) continue;
    ++compared_count;
    ASSERT_NO_FATAL_FAILURE(compare_with_update(operation)) << "trial=" << trial;
  }
  EXPECT_GT(compared_count, 1500);
}

}  // namespace
}  // namespace interlock::sql
