#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kv/operation_executor.h"
#include "sql/execute/column_update.h"

namespace interlock::support {

// A view of a map, with no locks and no rollback.
class MapView : public kv::TransactionView, public kv::RowReader {
 public:
  void charge_work(kv::Work) override {}
  bool read_row(std::string_view key, std::string& row) const override {
    const auto entry = rows.find(key);
    if (entry != rows.end()) row = entry->second;
    return entry != rows.end();
  }

  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    auto first = rows.lower_bound(range.begin);
    auto last = rows.lower_bound(range.end);
    while (first != last) {
      const auto& [key, row] = order == kv::ScanOrder::ascending ? *first++ : *--last;
      if (!visitor(key, row)) return;
    }
  }

  // Assigns rows to partitions in rotation.
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    std::size_t row_count = 0;
    scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
      visitor(row_count++ % partition_count, key, row);
      return true;
    });
  }

  bool read_row(std::string_view key, kv::Access, std::string& row) override {
    ++point_read_count;
    return read_row(key, row);
  }

  void scan_rows(const kv::KeyRange& range, kv::Access, kv::ScanOrder order,
                 kv::RowVisitor visitor) override {
    scanned_ranges.push_back(range);
    scan_rows(range, order, visitor);
  }

  void scan_partitions(const kv::KeyRange& range, kv::Access, std::size_t partition_count,
                       kv::PartitionVisitor visitor) override {
    std::as_const(*this).scan_partitions(range, partition_count, visitor);
  }

  void scan_rows_unlocked(const kv::KeyRange& range, kv::RowVisitor visitor) override {
    std::as_const(*this).scan_rows(range, kv::ScanOrder::ascending, visitor);
  }

  std::string find_split_key(const kv::KeyRange& range, std::uint64_t row_count) override {
    auto entry = rows.lower_bound(range.begin);
    for (; row_count > 0 && entry != rows.end(); --row_count) ++entry;
    return entry == rows.end() ? range.end : std::min(entry->first, range.end);
  }

  void read_rows(std::span<const std::string_view> keys, kv::Access access,
                 kv::RowVisitor visitor) override {
    read_each_row(keys, access, visitor);
  }
  void scan_leading_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                         kv::RowVisitor visitor) override {
    scan_rows(range, access, order, visitor);
  }
  bool peek_row(std::string_view key, std::string& row) override {
    return read_row(key, kv::Access::shared, row);
  }
  void peek_rows(const kv::KeyRange& range, kv::ScanOrder order, kv::RowVisitor visitor) override {
    scan_rows(range, kv::Access::shared, order, visitor);
  }
  bool claim_row(std::string_view key, kv::Access access, std::string& row) override {
    return read_row(key, access, row);
  }
  void refuse_waits() override {}

  bool reserve_row(std::string_view, const kv::Reservation&) override { return false; }
  void update_row(std::string_view key, std::string_view old_row,
                  std::string_view update) override {
    std::string row(old_row);
    sql::apply_column_update(row, update, kv::CommitStamp::uncommitted);
    put_row(key, row);
  }
  void put_row(std::string_view key, std::string_view row) override {
    rows.insert_or_assign(rows.end(), std::string(key), std::string(row));
  }
  void erase_row(std::string_view key) override { rows.erase(key); }
  void drop_range(const kv::KeyRange& range) override {
    rows.erase(rows.lower_bound(range.begin), rows.lower_bound(range.end));
  }

  absl::btree_map<std::string, std::string, std::less<>> rows;
  std::size_t point_read_count = 0;
  std::vector<kv::KeyRange> scanned_ranges;
};

}  // namespace interlock::support
