#include <fmt/format.h>
#include <gtest/gtest.h>

#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

Row make_slot(std::int64_t id, const char* route, int available) {
  return {Value(id), route != nullptr ? Value(std::string(route)) : Value(), Value(available)};
}

std::string format_rows(const std::vector<Row>& rows) {
  std::vector<std::string> texts;
  for (const Row& row : rows) {
    std::vector<std::string> values;
    for (const Value& value : row) {
      const bool is_integer = value.get_kind() == ValueKind::integer;
      values.push_back(format_text(value, is_integer ? TypeId::bigint : TypeId::text));
    }
    texts.push_back(fmt::to_string(fmt::join(values, ",")));
  }
  return fmt::to_string(fmt::join(texts, " "));
}

std::string format_result(const proto::OperationResult& result) {
  std::vector<Row> rows;
  decode_result_rows(result, rows);
  return format_rows(rows);
}

class ExecutorTest : public testing::Test, protected TestSite {
 protected:
  ExecutorTest() { insert_rows({make_slot(1, "b", 5), make_slot(2, "a", 7), make_slot(3, {}, 5)}); }

  proto::OperationResult insert_rows(const std::vector<Row>& rows,
                                     ProgramDefinition definition = {}) {
    definition.kind = ProgramKind::insert;
    return run_program(std::move(definition), {.rows = rows});
  }

  proto::OperationResult run_on_span(ProgramDefinition definition, const KeySpan& span,
                                     std::uint64_t limit = no_row_limit) {
    return run_program(std::move(definition), {.spans = {&span, 1}, .limit = limit});
  }

  std::string select_ids(const KeySpan& span, std::uint32_t index_position = 0) {
    return format_result(
        run_on_span({.index_position = index_position, .outputs = {get_column(0)}}, span));
  }

  void set_route(std::int64_t id, const char* route) {
    run_on_span(
        {.kind = ProgramKind::update, .assignments = {make_assignment(1, make_literal(route))}},
        make_point(id));
  }

  void add_route_index(bool is_unique) {
    table.indexes.push_back(
        {"slots_route", make_key_space(2 << 8), {1}, is_unique, false, IndexState::building});
    publish_table();
  }

  std::optional<KeySpan> backfill_chunk(const KeySpan& span) {
    const std::vector<KeySpan> remainders = get_backfill_remainders(
        span, run_on_span({.kind = ProgramKind::backfill, .index_position = 1}, span, 2));
    EXPECT_LE(remainders.size(), 1);
    return remainders.empty() ? std::nullopt : std::optional(remainders.front());
  }

  void finish_backfill(std::optional<KeySpan> span) {
    while (span) span = backfill_chunk(*span);
    table.indexes[1].state = IndexState::ready;
    publish_table();
  }

  ProgramDefinition make_series_insert(Expression id) const {
    return {.kind = ProgramKind::insert_series,
            .series_columns = {std::move(id), make_constant({}, TypeId::text), make_integer(1)}};
  }
};

TEST_F(ExecutorTest, RangesRespectTheirBounds) {
  const auto make_range = [&](const std::optional<KeyBound>& lower,
                              const std::optional<KeyBound>& upper) {
    return make_key_span(table.indexes[0], {}, lower, upper);
  };
  EXPECT_EQ(select_ids(*make_range(KeyBound{Value(1), false}, {})), "2 3");
  EXPECT_EQ(select_ids(*make_range(KeyBound{Value(1)}, KeyBound{Value(3), false})), "1 2");
  EXPECT_EQ(select_ids(*make_range({}, KeyBound{Value(2)})), "1 2");
  EXPECT_FALSE(make_range(KeyBound{Value(2), false}, KeyBound{Value(2)}));
  EXPECT_FALSE(make_range(KeyBound{}, {}));
}

TEST_F(ExecutorTest, LimitCountsFilteredRowsInDescendingOrder) {
  const std::vector spans = {make_point(1), make_point(2), make_point(3), make_point(4)};
  const ProgramDefinition definition{.is_descending = true,
                                     .filter = make_not(make_is_null(get_column(1))),
                                     .outputs = {get_column(0), get_column(1)}};
  EXPECT_EQ(format_result(run_program(definition, {.spans = spans, .limit = 1})), "2,a");
}

TEST_F(ExecutorTest, SortKeepsTheFirstRowsOfALongScan) {
  run_program(make_series_insert(get_column(0)), {.series = {4, 3000}});
  const Expression remainder = make_call("%", get_column(0), make_integer(1000));
  const ProgramDefinition definition{.outputs = {get_column(0), remainder},
                                     .sort_keys = {{1, true}, {0, true}}};
  EXPECT_EQ(format_result(run_on_span(definition, make_full_span(), 4)),
            "2999,999 1999,999 999,999 2998,998");
}

TEST_F(ExecutorTest, GroupsMergeAcrossPartitions) {
  const ProgramDefinition definition{
      .outputs = {get_column(2)},
      .is_aggregate = true,
      .aggregates = {make_aggregate("count", {}), make_aggregate("max", {get_column(1)})}};
  // The key, and then a count and a value for each aggregate.
  EXPECT_EQ(format_result(run_on_span(definition, make_full_span())), "5,2,null,1,b 7,1,null,1,a");
}

TEST_F(ExecutorTest, ConstraintsReportTheirCodes) {
  EXPECT_EQ(get_error_code([&] { insert_rows({make_slot(1, "c", 1)}); }), "23505");
  EXPECT_EQ(get_error_code([&] { insert_rows({make_slot(4, "c", -1)}); }), "23514");
  EXPECT_EQ(get_error_code([&] { insert_rows({{Value(4), Value(), Value()}}); }), "23502");
}

TEST_F(ExecutorTest, UpdateOfTheKeyMovesEachRowOnce) {
  const Assignment move = make_assignment(0, make_call("+", get_column(0), make_integer(10)));
  run_on_span({.kind = ProgramKind::update, .assignments = {move}}, make_full_span());
  EXPECT_EQ(select_ids(make_full_span()), "11 12 13");
  const ProgramDefinition collision{.kind = ProgramKind::update,
                                    .assignments = {make_assignment(0, make_integer(12))}};
  EXPECT_EQ(get_error_code([&] { run_on_span(collision, make_point(11)); }), "23505");
}

TEST_F(ExecutorTest, ConflictActions) {
  ProgramDefinition definition{.outputs = {get_column(0), get_column(2)},
                               .conflict_action = ConflictAction::do_nothing};
  EXPECT_EQ(format_result(insert_rows(
                {make_slot(1, "c", 1), make_slot(4, "c", 1), make_slot(4, "d", 2)}, definition)),
            "4,1");
  definition.conflict_action = ConflictAction::do_update;
  const Expression excluded = make_column(3 + 2, TypeId::integer);
  definition.assignments = {make_assignment(2, make_call("+", get_column(2), excluded))};
  definition.filter = make_call("<", get_column(2), make_integer(7));
  EXPECT_EQ(format_result(insert_rows({make_slot(1, "c", 10), make_slot(2, "c", 10)}, definition)),
            "1,15");
  EXPECT_EQ(get_error_code(
                [&] { insert_rows({make_slot(5, "e", 1), make_slot(5, "e", 1)}, definition); }),
            "21000");
}

TEST_F(ExecutorTest, OldRowsHaveTheMissingValueOfANewColumn) {
  table.columns.push_back({.name = "price", .type = TypeId::integer, .missing_value = Value(9)});
  publish_table();
  set_route(1, "c");
  insert_rows({{Value(4), Value(), Value(1), Value()}});
  EXPECT_EQ(format_result(run_on_span({.outputs = {get_column(3)}}, make_full_span())),
            "9 9 9 null");
}

TEST_F(ExecutorTest, IndexReflectsWritesDuringItsBackfill) {
  add_route_index(false);
  const std::optional<KeySpan> remainder = backfill_chunk(make_full_span());
  EXPECT_EQ(view.scanned_ranges.back().end, make_point(3).begin);
  set_route(1, "z");
  insert_rows({make_slot(0, "a", 1)});
  run_on_span({.kind = ProgramKind::erase}, make_point(2));
  finish_backfill(remainder);
  EXPECT_EQ(select_ids(make_full_span(1), 1), "0 1 3");
  EXPECT_EQ(select_ids(*make_key_span(table.indexes[1], {}, KeyBound{Value(std::string("b"))}), 1),
            "1");
}

TEST_F(ExecutorTest, BackfillSplitsItsRemainderIntoAdjacentChunks) {
  for (int id = 4; id <= 9; ++id) insert_rows({make_slot(id, "a", 1)});
  add_route_index(false);
  const KeySpan span = make_full_span();
  const auto split_span = [&](std::int64_t chunk_count) {
    const proto::Operation operation =
        build_operation({.kind = ProgramKind::backfill, .index_position = 1},
                        {.spans = {&span, 1}, .series = {1, chunk_count}, .limit = 2});
    return get_backfill_remainders(span, executor->execute_operation(operation, view));
  };
  const auto get_key = [&](int id) { return make_point(id).begin; };
  EXPECT_EQ(split_span(1),
            (std::vector<KeySpan>{{get_key(3), get_key(5)}, {get_key(5), span.end}}));
  EXPECT_EQ(split_span(7), (std::vector<KeySpan>{{get_key(3), get_key(5)},
                                                 {get_key(5), get_key(7)},
                                                 {get_key(7), get_key(9)},
                                                 {get_key(9), span.end}}));
}

TEST_F(ExecutorTest, UniqueIndexAllowsOnlyNullTwice) {
  add_route_index(true);
  finish_backfill(make_full_span());
  insert_rows({make_slot(4, {}, 1)});
  EXPECT_EQ(insert_rows({make_slot(5, "a", 1)}, {.conflict_action = ConflictAction::do_nothing})
                .row_count(),
            0);
  EXPECT_EQ(select_ids(make_full_span(1), 1), "2 1 3 4");
  EXPECT_EQ(get_error_code([&] { set_route(1, "a"); }), "23505");
}

TEST_F(ExecutorTest, UniqueBackfillFindsDuplicates) {
  insert_rows({make_slot(4, "a", 1), make_slot(5, "b", 1)});
  add_route_index(true);
  const std::optional<KeySpan> remainder = backfill_chunk(make_full_span());
  // Deleting a duplicate must not remove the entry of row 2.
  run_on_span({.kind = ProgramKind::erase}, make_point(4));
  EXPECT_EQ(select_ids(make_full_span(1), 1), "2 1");
  EXPECT_EQ(get_error_code([&] { finish_backfill(remainder); }), "23505");
}

TEST_F(ExecutorTest, SeriesTakesOneLockAndNoPointReads) {
  const proto::Operation operation =
      build_operation(make_series_insert(get_column(0)), {.series = {4, 5003}});
  EXPECT_EQ(operation.locks_size(), 1);
  view.point_read_count = 0;
  EXPECT_EQ(executor->execute_operation(operation, view).row_count(), 5000);
  EXPECT_EQ(view.point_read_count, 0);
}

TEST_F(ExecutorTest, SeriesFindsDuplicatesInsideItsRange) {
  const auto insert_series = [&](Expression id, const Series& series) {
    return get_error_code(
        [&] { run_program(make_series_insert(std::move(id)), {.series = series}); });
  };
  EXPECT_EQ(insert_series(get_column(0), {-2000, 2000}), "23505");
  EXPECT_EQ(insert_series(make_call("/", get_column(0), make_integer(2)), {10000, 12000}), "23505");
  EXPECT_EQ(insert_series(get_column(0), {0, std::int64_t{1} << 40}), "54000");
}

TEST_F(ExecutorTest, RerunGeneratesTheSameRandomValues) {
  const std::vector spans = {make_point(1)};
  const ProgramDefinition definition{.outputs = {make_call("gen_random_uuid", {})}};
  const proto::Operation operation = build_operation(definition, {.spans = spans});
  const std::string first = executor->execute_operation(operation, view).data();
  EXPECT_EQ(executor->execute_operation(operation, view).data(), first);
  EXPECT_NE(run_program(definition, {.spans = spans}).data(), first);
}

TEST_F(ExecutorTest, ResultSizeIsBounded) {
  run_program(make_series_insert(get_column(0)), {.series = {4, 100}});
  const Expression large_text =
      make_call("repeat", make_literal("12345678"), make_integer(1 << 17));
  EXPECT_EQ(get_error_code([&] { run_on_span({.outputs = {large_text}}, make_full_span()); }),
            "54000");
}

}  // namespace
}  // namespace interlock::sql
