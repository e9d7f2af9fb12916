#include "txn/snapshot/snapshot_view.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "kv/error_conversion.h"
#include "mvcc/change.h"
#include "txn/errors.h"

namespace interlock::txn {
namespace {

constexpr kv::Work scanned_row_work = std::chrono::nanoseconds(100);
constexpr kv::Work max_inline_work = std::chrono::milliseconds(1);
constexpr kv::Work row_read_work = std::chrono::microseconds(10);  // If the row is not cached.
constexpr std::size_t min_settled_result_bytes = std::size_t{32} << 10;

// Notes the conflicts of everything that the operations read. After the first one the run is
// useless, so it goes on only to find more, and skips whole scans.
class SnapshotView final : public kv::TransactionView {
 public:
  SnapshotView(const mvcc::Snapshot& snapshot, kv::OperationExecutor& executor,
               const SnapshotRunOptions& options)
      : snapshot_(snapshot), executor_(executor), options_(options) {}

  SnapshotRun run_part(std::span<const kv::OperationView> operations) {
    try {
      if (options_.must_settle) settle_snapshot();
      run_operations(operations);
    } catch (const Error& error) {
      *run_.result.mutable_error() = kv::encode_error(error);
    } catch (const std::exception& exception) {
      *run_.result.mutable_error() =
          kv::encode_error(Error(error_code::internal_error, exception.what()));
    }
    for (auto& [id, key] : blockers_) run_.blockers.push_back({id, std::move(key)});
    return std::move(run_);
  }

  void charge_work(kv::Work work) override {
    if (!is_inline()) return check_not_canceled();
    run_.charged_work += work;
    if (run_.charged_work > max_inline_work) request_worker();
  }

  bool read_row(std::string_view key, kv::Access access, std::string& row) override {
    require_shared(access);
    charge_work(row_read_work);
    require_coverage({key});
    note_conflicts({key}, access);
    if (!snapshot_.read_row(key, row)) return false;
    charge_work(kv::Work(row.size()));
    return true;
  }

  void read_rows(std::span<const std::string_view> keys, kv::Access access,
                 kv::RowVisitor visitor) override {
    require_shared(access);
    snapshot_.read_rows(keys, [&](std::string_view key, std::optional<std::string_view> row) {
      charge_work(row_read_work + kv::Work(row.value_or("").size()));
      require_coverage({key});
      note_conflicts({key}, access);
      return !row || visitor(key, *row);
    });
  }

  void scan_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                 kv::RowVisitor visitor) override {
    if (!begin_scan(range, access)) return;
    note_conflicts({range.begin, range.end}, access);
    if (has_conflict()) return;
    snapshot_.scan_rows(range, order, [&](std::string_view key, std::string_view row) {
      charge_work(scanned_row_work + kv::Work(row.size()));
      return visitor(key, row);
    });
  }

  // Scans first, because only that shows which keys matter.
  void scan_leading_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                         kv::RowVisitor visitor) override {
    if (!begin_scan(range, access)) return;
    kv::KeyRange visited = range;
    // An error depends on the visited rows too.
    const absl::Cleanup note_visited = [&] {
      note_conflicts({visited.begin, visited.end}, access);
    };
    snapshot_.scan_rows(range, order, [&](std::string_view key, std::string_view row) {
      charge_work(scanned_row_work + kv::Work(row.size()));
      if (visitor(key, row)) return true;
      if (order == kv::ScanOrder::ascending) {
        visited.end.assign(key).push_back('\0');
      } else {
        visited.begin = key;
      }
      return false;
    });
  }

  void scan_partitions(const kv::KeyRange& range, kv::Access access, std::size_t partition_count,
                       kv::PartitionVisitor visitor) override {
    if (is_inline()) return scan_one_partition(range, access, visitor);
    if (!begin_scan(range, access)) return;
    note_conflicts({range.begin, range.end}, access);
    if (has_conflict()) return;
    snapshot_.scan_partitions(
        range, partition_count,
        [&](std::size_t partition, std::string_view key, std::string_view row) {
          check_not_canceled();
          visitor(partition, key, row);
        });
  }

  void scan_rows_unlocked(const kv::KeyRange& range, kv::RowVisitor visitor) override {
    if (is_inline()) request_worker();
    if (begin_scan(range, kv::Access::shared)) {
      snapshot_.scan_rows(range, kv::ScanOrder::ascending, visitor);
    }
  }

  std::string find_split_key(const kv::KeyRange& range, std::uint64_t row_count) override {
    std::string split_key = range.end;
    scan_rows_unlocked(range, [&](std::string_view key, std::string_view) {
      if (row_count-- > 0) return true;
      split_key = key;
      return false;
    });
    return split_key;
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

  bool reserve_row(std::string_view, const kv::Reservation&) override { refuse_write(); }
  void update_row(std::string_view, std::string_view, std::string_view) override { refuse_write(); }
  void put_row(std::string_view, std::string_view) override { refuse_write(); }
  void erase_row(std::string_view) override { refuse_write(); }
  void drop_range(const kv::KeyRange&) override { refuse_write(); }

 private:
  void run_operations(std::span<const kv::OperationView> operations) {
    // A conflict in a later operation would waste the scans of the earlier ones.
    for (const kv::OperationView& operation : operations) {
      if (!operation.is_bulk) continue;
      if (snapshot_.is_live()) request_worker();
      for (const kv::LockView& lock : operation.locks) {
        if (lock.key < lock.end_key) note_conflicts({lock.key, lock.end_key}, lock.access);
      }
    }
    std::size_t result_bytes = 0;
    for (const kv::OperationView& operation : operations) {
      check_versions(operation);
      proto::OperationResult result = executor_.execute_operation(operation, *this);
      result_bytes += result.data().size();
      if (result_bytes > kv::max_transaction_bytes) throw make_result_size_error();
      *run_.result.add_results() = std::move(result);
    }
    if (options_.settles_large_result && result_bytes >= min_settled_result_bytes)
      settle_snapshot();
  }

  void check_versions(const kv::OperationView& operation) {
    std::string version;
    for (const kv::VersionCheckView& check : operation.version_checks) {
      if (!read_row(check.key, kv::Access::shared, version)) version.clear();
      if (version != check.expected_value) throw make_changed_table_error();
    }
  }

  // Treats every uncertain transaction as a conflict, so that later reads meet none. One that is in
  // doubt is not waited for, but the timestamp must cover its vote, so that they still find it.
  void settle_snapshot() {
    run_.is_settled = true;
    snapshot_.visit_uncertain_versions([this](const mvcc::Version& version) {
      if (version.timestamp != 0) {
        require_timestamp(version.timestamp);
      } else if (!is_in_doubt(version)) {
        blockers_.try_emplace(version.id);
      } else if (version.vote > snapshot_.get_read_point().timestamp) {
        require_timestamp(version.vote);
      }
    });
  }

  void note_conflicts(mvcc::KeySpan span, const kv::Access& access) {
    for (const mvcc::Change* change : snapshot_.find_conflicts(span)) {
      if (!mvcc::get_changed_columns(*change).intersects(access.reads)) continue;
      const mvcc::Version& version = *change->version;
      const std::string_view key = change->write.key;
      if (version.timestamp == 0) {
        if (!is_additive_change(version, key)) blockers_.try_emplace(version.id, key);
      } else if (snapshot_.get_read_point().is_uncertain(version)) {
        require_timestamp(version.timestamp);
      } else {
        run_.needs_worker = true;
      }
    }
  }

  // The old definition of a table still reads all of its rows here, whatever the decision is.
  bool is_additive_change(const mvcc::Version& prepare, std::string_view key) {
    if (!is_in_doubt(prepare)) return false;
    const auto [entry, is_new] = additive_keys_.try_emplace(prepare.id);
    if (is_new) entry->second = executor_.list_additive_keys(prepare.writes, snapshot_);
    return std::ranges::count(entry->second, key) != 0;
  }

  bool is_in_doubt(const mvcc::Version& prepare) const {
    return (options_.silent_sites & get_site_bit(get_home_site(prepare.id))) != 0;
  }
  void require_timestamp(LogicalTime timestamp) {
    run_.required_timestamp = std::max(run_.required_timestamp, timestamp);
  }
  bool is_inline() const { return options_.is_inline || snapshot_.is_live(); }
  bool has_conflict() const { return !blockers_.empty() || run_.required_timestamp != 0; }

  // Returns false if `range` is empty.
  bool begin_scan(const kv::KeyRange& range, kv::Access access) {
    require_shared(access);
    if (range.begin >= range.end) return false;
    require_coverage({range.begin, range.end});
    if (snapshot_.is_live()) request_worker();
    return true;
  }

  void require_coverage(mvcc::KeySpan span) {
    if (!options_.key_spaces || kv::covers_keys(*options_.key_spaces, span.begin, span.end)) return;
    run_.is_uncovered = true;
    throw Error(error_code::internal_error, "the operation reads rows that are not mirrored");
  }
  [[noreturn]] void request_worker() {
    run_.needs_worker = true;
    throw Error(error_code::internal_error, "the operation must run on a worker thread");
  }
  static void require_shared(kv::Access access) {
    if (!access.is_read_only()) refuse_write();
  }
  [[noreturn]] static void refuse_write() {
    throw Error(error_code::internal_error, "an operation on a snapshot tried to write or lock");
  }
  void check_not_canceled() const {
    if (options_.is_canceled->load(std::memory_order_relaxed)) {
      throw Error(error_code::query_canceled, "the read was canceled");
    }
  }

  const mvcc::Snapshot& snapshot_;
  kv::OperationExecutor& executor_;
  const SnapshotRunOptions& options_;
  absl::btree_map<TransactionId, std::string> blockers_;
  absl::btree_map<TransactionId, std::vector<std::string>> additive_keys_;
  SnapshotRun run_;
};

}  // namespace

SnapshotRun run_part_on_snapshot(std::span<const kv::OperationView> operations,
                                 const mvcc::Snapshot& snapshot, kv::OperationExecutor& executor,
                                 const SnapshotRunOptions& options) {
  return SnapshotView(snapshot, executor, options).run_part(operations);
}

SnapshotRun run_part_on_snapshot(const proto::Part& part, const mvcc::Snapshot& snapshot,
                                 kv::OperationExecutor& executor,
                                 const SnapshotRunOptions& options) {
  const std::vector<kv::OperationView> operations(part.operations().begin(),
                                                  part.operations().end());
  return run_part_on_snapshot(operations, snapshot, executor, options);
}

}  // namespace interlock::txn
