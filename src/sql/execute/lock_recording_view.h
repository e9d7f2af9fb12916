#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "kv/operation_executor.h"

namespace interlock::sql {

// Forwards to another view, and records the rows that it reads FOR UPDATE under `key_prefixes`. The
// gateway then locks them in the other copies of their replicated tables (sql/plan/replication.h).
class LockRecordingView final : public kv::TransactionView {
 public:
  // The arguments must outlive it.
  LockRecordingView(kv::TransactionView& view, std::span<const std::string> key_prefixes)
      : view_(view), key_prefixes_(key_prefixes) {}

  // Returns the value for OperationResult.replicated_locks.
  std::string encode_locks() const;

  bool read_row(std::string_view key, kv::Access access, std::string& row) override;
  void read_rows(std::span<const std::string_view> keys, kv::Access access,
                 kv::RowVisitor visitor) override {
    read_each_row(keys, access, visitor);
  }
  void scan_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                 kv::RowVisitor visitor) override {
    record_scan(&kv::TransactionView::scan_rows, range, access, order, visitor);
  }
  void scan_leading_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                         kv::RowVisitor visitor) override {
    record_scan(&kv::TransactionView::scan_leading_rows, range, access, order, visitor);
  }
  bool claim_row(std::string_view key, kv::Access access, std::string& row) override;
  void refuse_waits() override;

  void charge_work(kv::Work work) override { view_.charge_work(work); }
  void scan_partitions(const kv::KeyRange& range, kv::Access access, std::size_t partition_count,
                       kv::PartitionVisitor visitor) override {
    view_.scan_partitions(range, access, partition_count, visitor);
  }
  void scan_rows_unlocked(const kv::KeyRange& range, kv::RowVisitor visitor) override {
    view_.scan_rows_unlocked(range, visitor);
  }
  std::string find_split_key(const kv::KeyRange& range, std::uint64_t row_count) override {
    return view_.find_split_key(range, row_count);
  }
  bool peek_row(std::string_view key, std::string& row) override {
    return view_.peek_row(key, row);
  }
  void peek_rows(const kv::KeyRange& range, kv::ScanOrder order, kv::RowVisitor visitor) override {
    view_.peek_rows(range, order, visitor);
  }
  bool has_claimed_rows() const override { return view_.has_claimed_rows(); }
  bool reserve_row(std::string_view key, const kv::Reservation& reservation) override {
    return view_.reserve_row(key, reservation);
  }
  void update_row(std::string_view key, std::string_view old_row,
                  std::string_view update) override {
    view_.update_row(key, old_row, update);
  }
  void put_row(std::string_view key, std::string_view row) override { view_.put_row(key, row); }
  void erase_row(std::string_view key) override { view_.erase_row(key); }
  void drop_range(const kv::KeyRange& range) override { view_.drop_range(range); }

 private:
  using ScanFunction = decltype(&kv::TransactionView::scan_rows);

  bool is_recorded(std::string_view key, kv::Access access) const;
  proto::Lock& add_lock(std::string_view key);
  void record_scan(ScanFunction scan, const kv::KeyRange& range, kv::Access access,
                   kv::ScanOrder order, kv::RowVisitor visitor);

  kv::TransactionView& view_;
  std::span<const std::string> key_prefixes_;
  proto::Operation recorded_;
};

}  // namespace interlock::sql
