#include "txn/participant/committed_rows.h"

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <string>

#include "base/random.h"

namespace interlock::txn {
namespace {

using RowsByKey = std::map<std::string, std::optional<std::string>, std::less<>>;

struct PointStore final : kv::RowReader {
  bool read_row(std::string_view key, std::string& row) const override {
    const auto found = rows.find(key);
    if (found == rows.end() || !found->second) return false;
    row = *found->second;
    return true;
  }
  void scan_rows(const kv::KeyRange&, kv::ScanOrder, kv::RowVisitor) const override {}
  void scan_partitions(const kv::KeyRange&, std::size_t, kv::PartitionVisitor) const override {}

  RowsByKey rows;
};

// Keys and rows are both below and above their inline capacities.
TEST(CommittedRowsTest, ReadsTheLastProposedOrAppliedWrite) {
  Random random(1);
  PointStore store;
  CommittedRows rows(store);
  PointStore expected;
  std::map<std::uint64_t, RowsByKey> unapplied_records;
  const auto draw_key = [&] { return std::string(1 + 5 * random.draw_below(20), 'k'); };
  for (std::uint64_t number = 1; number < 5000; ++number) {
    const std::string key = draw_key();
    std::optional<std::string> row;
    if (random.draw_below(4) != 0) row = std::string(1 + random.draw_below(120), 'r');
    expected.rows[key] = unapplied_records[number][key] = row;
    // The writes of a home commit, and of a large one, reach only the store.
    const bool is_added = random.draw_below(8) != 0;
    if (is_added) rows.add_row(key, row, kv::ColumnMask::all, number);
    while (!unapplied_records.empty() && (!is_added || random.draw_below(3) == 0)) {
      const auto record = unapplied_records.extract(unapplied_records.begin());
      for (const auto& [applied_key, value] : record.mapped()) store.rows[applied_key] = value;
      rows.remove_applied_writes(record.key());
    }
    for (const std::string& read_key : {key, draw_key()}) {
      std::string actual_row;
      std::string expected_row;
      ASSERT_EQ(rows.read_row(read_key, actual_row), expected.read_row(read_key, expected_row));
      ASSERT_EQ(actual_row, expected_row);
      ASSERT_TRUE(rows.has_value(read_key, expected_row)) << number;
      ASSERT_FALSE(rows.has_value(read_key, "other"));
    }
  }
}

}  // namespace
}  // namespace interlock::txn
