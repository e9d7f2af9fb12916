#include <gtest/gtest.h>

#include <array>
#include <limits>
#include <map>
#include <optional>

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

// Grants a reservation exactly if its bounds hold.
class ReservingView final : public support::MapView {
 public:
  explicit ReservingView(const kv::OperationExecutor& executor) : executor_(executor) {}

  bool reserve_row(std::string_view key, const kv::Reservation& reservation) override {
    std::string& row = rows.at(key);
    outcome = kv::evaluate_reservation(reservation, row, {}, executor_);
    if (outcome != kv::ReservationOutcome::granted) return false;
    executor_.apply_uncommitted_update(row, reservation.encode_update());
    return true;
  }

  std::optional<kv::ReservationOutcome> outcome;

 private:
  const kv::OperationExecutor& executor_;
};

// Columns 1 to 3 have random exact types, and values near zero or near an overflow of smallint.
class LinearReservationTest : public ReservationTest {
 protected:
  Expression draw_constant(Type type) {
    const std::int64_t units = (static_cast<std::int64_t>(random.draw_below(13)) - 6) *
                               (random.draw_chance(0.15) ? 5000 : 1);
    if (type.is_integer()) return make_constant(Value(units), type);
    return make_constant(Value(Numeric(units, type.get_scale())), TypeId::numeric);
  }

  Type draw_type() {
    const std::array<Type, 5> types = {TypeId::smallint, TypeId::smallint, TypeId::integer,
                                       make_type(TypeId::numeric, std::array{5, 1}),
                                       make_type(TypeId::numeric, std::array{5, 2})};
    return types[random.draw_below(types.size())];
  }

  Expression draw_operator(std::initializer_list<const char*> names, Expression left,
                           Expression right) {
    return make_call(names.begin()[random.draw_below(names.size())], std::move(left),
                     std::move(right));
  }

  Expression draw_expression(int depth) {
    if (depth == 0 || random.draw_chance(0.3)) {
      return random.draw_chance(0.5) ? draw_constant(draw_type())
                                     : get_column(1 + random.draw_below(3));
    }
    Expression left = draw_expression(depth - 1);
    if (random.draw_chance(0.1)) return make_call("-", std::vector{left});
    return draw_operator({"+", "-", "*"}, std::move(left), draw_expression(depth - 1));
  }

  Expression draw_comparison() {
    Expression left = draw_expression(2);
    return draw_operator({"<", "<=", "=", ">=", ">"}, std::move(left), draw_expression(1));
  }

  // Also replaces the table and its row.
  proto::Operation draw_update() {
    table.columns.resize(1);
    table.checks.clear();
    Row row = {Value(1)};
    for (const char* name : {"x", "y", "z"}) {
      table.columns.push_back({name, draw_type()});
      row.push_back(draw_constant(table.columns.back().type).value);
    }
    publish_table();
    view.erase_row(make_point(1).begin);
    do {
      table.checks = {{"linear", draw_comparison()}};
      publish_table();
    } while (get_error_code([&] {
               run_program({.kind = ProgramKind::insert}, {.rows = {&row, 1}});
             }) != "none");

    ProgramDefinition definition{.kind = ProgramKind::update};
    for (std::uint32_t column = 1; column == 1 || (column == 2 && random.draw_chance(0.3));
         ++column) {
      definition.assignments.push_back(make_assignment(
          column, draw_operator({"+", "-"}, get_column(column), draw_expression(1))));
    }
    if (random.draw_chance(0.5)) definition.filter = draw_comparison();
    return build_reservation(definition);
  }

  Random random{1};
};

TEST_F(LinearReservationTest, GrantIsEquivalentToTheUpdate) {
  std::map<kv::ReservationOutcome, int> outcome_counts;
  for (int trial = 0; trial < 20000; ++trial) {
    const proto::Operation operation = draw_update();
    ReservingView reserving_view(*executor);
    reserving_view.rows = view.rows;
    const auto run_update = [&](kv::TransactionView& target) {
      std::uint64_t row_count = 0;
      std::string code = get_error_code(
          [&] { row_count = executor->execute_operation(operation, target).row_count(); });
      return std::pair(row_count, code);
    };
    const auto expected = run_update(view);
    ASSERT_EQ(run_update(reserving_view), expected) << "trial=" << trial;
    ASSERT_EQ(reserving_view.rows, view.rows) << "trial=" << trial;
    if (!reserving_view.outcome) continue;
    ++outcome_counts[*reserving_view.outcome];
    ASSERT_EQ(reserving_view.outcome == kv::ReservationOutcome::granted, expected.first == 1)
        << "trial=" << trial;
  }
  EXPECT_GT(outcome_counts[kv::ReservationOutcome::granted], 3000);
  EXPECT_GT(outcome_counts[kv::ReservationOutcome::refused], 1000);
}

}  // namespace
}  // namespace interlock::sql
