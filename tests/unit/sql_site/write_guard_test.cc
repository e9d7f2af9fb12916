#include <gtest/gtest.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

// The second column of the table has the type under test.
struct WriteGuardTest : testing::Test, TestSite {
  void set_type(TypeId id, const std::vector<int>& modifiers = {}) {
    table.columns[1].type = modifiers.empty() ? Type(id) : make_type(id, modifiers);
    publish_table();
  }

  std::string try_insert(Value id, Value value) {
    const std::vector<Row> rows = {{std::move(id), std::move(value), Value(0)}};
    return get_error_code([&] { run_program({.kind = ProgramKind::insert}, {.rows = rows}); });
  }

  // Without `assignments`, deletes the row.
  std::string try_modify(std::int64_t id, const std::vector<Assignment>& assignments) {
    const std::vector<KeySpan> spans = {make_point(id)};
    const ProgramKind kind = assignments.empty() ? ProgramKind::erase : ProgramKind::update;
    return get_error_code([&] {
      EXPECT_EQ(
          run_program({.kind = kind, .assignments = assignments}, {.spans = spans}).row_count(), 1);
    });
  }

  void expect_refusal(const Value& value, const std::string& expected_code) {
    EXPECT_EQ(try_insert(Value(++last_id), value), expected_code);
    ASSERT_EQ(try_insert(Value(last_id), Value()), "none");
    EXPECT_EQ(try_modify(last_id, {{1, make_constant(value, table.columns[1].type)}}),
              expected_code);
  }

  std::int64_t last_id = 0;
};

TEST_F(WriteGuardTest, RefusesValuesThatDoNotFitTheirColumn) {
  set_type(TypeId::integer);
  expect_refusal(make_array({Value(1)}), "42804");
  expect_refusal(Value(std::int64_t{1} << 40), "22003");
  set_type(TypeId::integer_array);
  expect_refusal(make_array({make_array({Value(1)})}), "42804");
  set_type(TypeId::varchar, {3});
  expect_refusal(Value(std::string("long")), "22001");
  set_type(TypeId::numeric, {5, 2});
  expect_refusal(Value(5), "42804");
  expect_refusal(Value(Numeric(5)), "42804");
  expect_refusal(Value(Numeric(1'000'000, 2)), "22003");
  set_type(TypeId::timestamp, {0});
  expect_refusal(Value(1), "42804");
}

TEST_F(WriteGuardTest, DamagedRowCanBeUpdatedAndDeleted) {
  set_type(TypeId::numeric);
  ASSERT_EQ(try_insert(Value(1), Value(Numeric(5))), "none");
  ASSERT_EQ(try_insert(Value(2), Value(Numeric(5))), "none");
  set_type(TypeId::integer);
  EXPECT_EQ(try_modify(1, {{1, get_column(1)}, {2, make_integer(7)}}), "none");
  EXPECT_EQ(try_modify(1, {{1, make_integer(5)}}), "none");
  EXPECT_EQ(try_modify(2, {}), "none");
}

TEST_F(WriteGuardTest, AddsToCounterThatIsStoredWithAnotherScale) {
  set_type(TypeId::numeric);
  ASSERT_EQ(try_insert(Value(1), Value(Numeric(5))), "none");
  set_type(TypeId::numeric, {10, 2});
  const std::vector<KeySpan> spans = {make_point(1)};
  const proto::Operation operation = build_operation(
      {.kind = ProgramKind::update,
       .assignments = {make_assignment(1, make_call("+", get_column(1), make_integer(1)))}},
      {.spans = spans, .allows_reservation = true});
  EXPECT_FALSE(operation.has_reservation());
  executor->execute_operation(operation, view);
  std::vector<Row> rows;
  decode_result_rows(run_program({.outputs = {get_column(1)}}, {.spans = spans}), rows);
  EXPECT_EQ(rows.at(0).at(0).get_numeric().to_string(), "6.00");
}

TEST_F(WriteGuardTest, RefusesRowsOfOtherSites) {
  executor = create_operation_executor(kv::get_unlimited_resources(), 2);
  table.fixed_site = 0;
  table.columns[0].is_not_null = false;
  publish_table();
  EXPECT_EQ(try_insert(Value(1), Value()), "XX000");
  EXPECT_EQ(try_insert(Value(), Value()), "23502");
  ASSERT_EQ(try_insert(Value(2), Value()), "none");
  // Without moves_conflicting_rows, the site must refuse an upsert that changes the site column.
  const std::vector<Row> rows = {{Value(2), Value(), Value(0)}};
  const ProgramDefinition upsert{.kind = ProgramKind::insert,
                                 .assignments = {make_assignment(0, make_integer(3))},
                                 .conflict_action = ConflictAction::do_update};
  EXPECT_EQ(get_error_code([&] { run_program(upsert, {.rows = rows}); }), "XX000");
}

}  // namespace
}  // namespace interlock::sql
