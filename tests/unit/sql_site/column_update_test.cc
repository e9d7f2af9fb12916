#include "sql/execute/column_update.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "kv/write_batch.h"
#include "unit/sql_site/test_site.h"

namespace interlock::sql {
namespace {

using enum kv::ColumnChange::Kind;

std::string encode_values(const Row& values) {
  std::string row;
  for (const Value& value : values) append_value(row, value);
  return row;
}

std::string make_update(kv::ColumnChange::Kind kind, std::uint32_t column, std::int64_t number) {
  std::string update;
  kv::append_column_change(update, {kind, column, encode_values({Value(number)}), number});
  return update;
}

TEST(ColumnUpdate, HighestStampWinsInEveryOrderAndIdsBreakTies) {
  std::vector<std::pair<kv::CommitStamp, std::string>> commits = {
      {{5, TransactionId{9}}, make_update(assign, 0, 1) + make_update(assign, 2, 1000)},
      {{7, TransactionId{1}}, make_update(assign, 0, 2) + make_update(add, 1, 300)},
      {{7, TransactionId{2}}, make_update(add, 1, -20) + make_update(assign, 0, 3)},
      {{8, TransactionId{3}}, make_update(fill, 2, 4) + make_update(fill, 3, 5)}};
  do {
    std::string row = encode_values({Value(0), Value(1)});
    for (const auto& [stamp, update] : commits) apply_column_update(row, update, stamp);
    ASSERT_EQ(skip_stamps(row), encode_values({Value(3), Value(281), Value(1000), Value(5)}));
  } while (std::ranges::next_permutation(commits).found);
}

TEST(ColumnUpdate, RowKeepsOnlyTheRequestedStamps) {
  std::string row = encode_values({Value(0), Value(0)});
  apply_column_update(row, make_update(assign, 0, 1) + make_update(assign, 1, 1), {9},
                      kv::ColumnMask::from_column(1));
  apply_column_update(row, make_update(assign, 0, 2) + make_update(assign, 1, 2), {8}, {});
  EXPECT_EQ(row, encode_values({Value(2), Value(1)}));
}

TEST(ColumnUpdate, MergedUpdatesDoNotGrow) {
  std::string merged;
  for (int count = 1; count <= 3; ++count) {
    merged = kv::merge_updates(merged, make_update(add, 0, 2) + make_update(assign, 1, count));
  }
  EXPECT_EQ(merged, make_update(add, 0, 6) + make_update(assign, 1, 3));
  EXPECT_EQ(kv::merge_updates(merged, make_update(assign, 0, 9)),
            make_update(assign, 1, 3) + make_update(assign, 0, 9));
}

TEST(ColumnUpdate, MergedDeltasMayExceed64Bits) {
  const std::string update = make_update(add, 0, INT64_MAX);
  std::string row = encode_values({Value(INT64_MIN)});
  apply_column_update(row, kv::merge_updates(update, update), {1});
  EXPECT_EQ(row, encode_values({Value(INT64_MAX - 1)}));
}

TEST(ColumnUpdate, UpdatedRowHasBothRows) {
  const std::vector<std::string> rows = {
      "", "a", "aa", "aba", "abba", "bab", std::string(300, 'a')};
  for (const std::string& previous_row : rows) {
    for (const std::string& row : rows) {
      std::string batch;
      kv::append_updated_row(batch, "key", previous_row, row);
      std::vector<std::string> actual;
      kv::visit_writes(batch, [&](const kv::Write& write) {
        actual = {kv::get_previous_row(write), std::string(kv::get_updated_row(write))};
      });
      EXPECT_EQ(actual, (std::vector{previous_row, row}));
    }
  }
}

TEST(ColumnUpdate, MalformedUpdateIsAnError) {
  for (const std::string& update :
       {make_update(assign, 0, 300).substr(0, 3), std::string("\x03")}) {
    std::string row;
    EXPECT_EQ(get_error_code([&] { apply_column_update(row, update, {1}); }), "XX001");
  }
}

}  // namespace
}  // namespace interlock::sql
