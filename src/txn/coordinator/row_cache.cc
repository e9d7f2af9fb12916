#include "txn/coordinator/row_cache.h"

#include <algorithm>
#include <exception>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "base/serialization.h"
#include "txn/reported_lock.h"

namespace interlock::txn {
namespace {

using proto::ReportedLock;

// Bounds the work on the replica thread.
constexpr kv::Work max_work_per_part = std::chrono::microseconds(500);

ReportedLock* find_cached_row(proto::LockReport& rows, std::string_view key) {
  for (ReportedLock& row : *rows.mutable_locks()) {
    if (row.row_state() != ReportedLock::UNKNOWN && row.key() == key) return &row;
  }
  return nullptr;
}

// Rows of a proto::LockReport. Anything else that an operation asks for ends its run.
class CacheView final : public kv::TransactionView {
 public:
  CacheView(proto::LockReport& rows, const kv::OperationExecutor& executor)
      : rows_(rows), executor_(executor) {}

  bool has_writes() const { return has_writes_; }

  // Throws Error.
  proto::OperationResult run_operation(const proto::Operation& operation,
                                       kv::OperationExecutor& executor) {
    if (operation.is_bulk()) throw_miss();
    std::string version;
    for (const proto::VersionCheck& check : operation.version_checks()) {
      if (!read_row(check.key(), kv::Access::shared, version) ||
          version != check.expected_value()) {
        throw_miss();
      }
    }
    for (const proto::Lock& lock : operation.locks()) {
      if (!lock.end_key().empty()) throw_miss();
      get_row(lock.key(), kv::get_access(lock));
    }
    proto::OperationResult result = executor.execute_operation(operation, *this);
    // A write may take its exclusive lock later, because the shared lock keeps its input valid. For
    // SELECT FOR UPDATE the lock is the purpose.
    for (const ReportedLock* row : upgraded_rows_) {
      if (row->mode() != ReportedLock::EXCLUSIVE) throw_miss();
    }
    if (has_missed_) throw_miss();
    return result;
  }

  void charge_work(kv::Work work) override {
    charged_work_ += work;
    if (charged_work_ > max_work_per_part) throw_miss();
  }

  bool read_row(std::string_view key, kv::Access access, std::string& row) override {
    const ReportedLock& cached = get_row(key, access);
    row = cached.row();
    return cached.row_state() == ReportedLock::PRESENT;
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
    executor_.apply_uncommitted_update(row, update);
    put_row(key, row);
  }
  void put_row(std::string_view key, std::string_view row) override {
    write_row(key, ReportedLock::PRESENT, row);
  }
  void erase_row(std::string_view key) override { write_row(key, ReportedLock::ABSENT, {}); }

  void scan_rows(const kv::KeyRange&, kv::Access, kv::ScanOrder, kv::RowVisitor) override {
    throw_miss();
  }
  void scan_partitions(const kv::KeyRange&, kv::Access, std::size_t,
                       kv::PartitionVisitor) override {
    throw_miss();
  }
  void scan_rows_unlocked(const kv::KeyRange&, kv::RowVisitor) override { throw_miss(); }
  std::string find_split_key(const kv::KeyRange&, std::uint64_t) override { throw_miss(); }
  void drop_range(const kv::KeyRange&) override { throw_miss(); }

 private:
  [[noreturn]] void throw_miss() {
    has_missed_ = true;  // In case the program handles the error.
    throw Error(error_code::internal_error, "the operation must run at its site");
  }

  ReportedLock& get_row(std::string_view key, kv::Access access) {
    ReportedLock* row = find_cached_row(rows_, key);
    if (row == nullptr || !get_access(*row).reads.contains(access.reads)) throw_miss();
    if (!access.is_read_only()) upgraded_rows_.push_back(row);
    return *row;
  }

  // A write to another key, such as an index entry, cannot affect a result that is computed here.
  void write_row(std::string_view key, ReportedLock::RowState state, std::string_view value) {
    has_writes_ = true;
    charge_work(kv::Work(value.size()));
    ReportedLock* row = find_cached_row(rows_, key);
    if (row == nullptr) return;
    row->set_mode(ReportedLock::EXCLUSIVE);
    row->set_row_state(state);
    row->set_row(std::string(value));
  }

  proto::LockReport& rows_;
  const kv::OperationExecutor& executor_;
  std::vector<const ReportedLock*> upgraded_rows_;
  kv::Work charged_work_{};
  bool has_writes_ = false;
  bool has_missed_ = false;
};

// Rejects most parts without the cost of an exception.
bool are_declared_keys_cached(const proto::Part& part, proto::LockReport& rows) {
  return std::ranges::all_of(part.operations(), [&](const proto::Operation& operation) {
    const auto is_cached = [&](const auto& lock) { return find_cached_row(rows, lock.key()); };
    if (operation.has_reservation()) return is_cached(operation.reservation()) != nullptr;
    return !operation.locks().empty() && std::ranges::all_of(operation.locks(), is_cached);
  });
}

}  // namespace

void RowCache::replace_rows(std::string encoded_report) {
  encoded_report_ = std::move(encoded_report);
  rows_.reset();
}

std::optional<std::string> RowCache::run_part(std::string_view encoded_part,
                                              kv::OperationExecutor& executor) {
  if (encoded_report_.empty()) return std::nullopt;
  if (!rows_ && !parse_message(encoded_report_, rows_.emplace())) rows_->Clear();
  proto::LockReport rows = std::exchange(*rows_, {});
  proto::Part part;
  if (deferred_.part.size() + encoded_part.size() > max_deferred_bytes ||
      !is_plain_part(encoded_part) || !parse_message(encoded_part, part) ||
      part.operations().empty() || !are_declared_keys_cached(part, rows)) {
    return std::nullopt;
  }
  CacheView view(rows, executor);
  proto::PartResult result;
  try {
    for (const proto::Operation& operation : part.operations()) {
      *result.add_results() = view.run_operation(operation, executor);
    }
  } catch (const std::exception&) {
    return std::nullopt;
  }
  std::string encoded_result = serialize_message(result);
  if (deferred_.results.size() + encoded_result.size() > max_deferred_bytes) return std::nullopt;
  rows_ = std::move(rows);
  deferred_.part += encoded_part;
  deferred_.results += encoded_result;
  deferred_.has_writes |= view.has_writes();
  return encoded_result;
}

void RowCache::defer_locks(std::string_view encoded_part) {
  proto::PartResult result;
  result.add_results();
  deferred_.part += encoded_part;
  append_message(result, deferred_.results);
}

void RowCache::defer_speculative_operations(DeferredOperations operations) {
  CHECK(deferred_.part.empty());
  replace_rows({});
  deferred_ = std::move(operations);
  deferred_.is_speculative = true;
}

}  // namespace interlock::txn
