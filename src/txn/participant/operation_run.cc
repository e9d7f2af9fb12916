#include "txn/participant/operation_run.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "kv/size_limit_hint.h"
#include "kv/transaction_service.h"
#include "txn/protocol.h"

namespace interlock::txn {
namespace {

constexpr kv::Work max_inline_work_per_run = std::chrono::milliseconds(2);
constexpr kv::Work row_read_work = std::chrono::microseconds(10);  // If the row is not cached.
// Bounds what are_reads_current() costs the replica thread.
constexpr std::size_t max_unlocked_read_bytes = std::size_t{256} << 10;

// True if `store` has had no write, since `run` began, to a key space that it read without a lock.
bool are_key_spaces_unchanged(const OperationRun& run, const kv::RowReader& store) {
  return run.initial_batch_count && !store.get_write_tracker()->has_later_write(
                                        run.unlocked_key_spaces, *run.initial_batch_count);
}

class View final : public kv::TransactionView {
 public:
  // `inline_rows` is null on a worker thread, where `budget` does not apply.
  View(const kv::OperationView& operation, const Workspace& workspace, const kv::RowReader& store,
       const CommittedRows* inline_rows, kv::OperationExecutor& executor, OperationRun& run,
       kv::Work budget = {})
      : operation_(operation),
        workspace_(workspace),
        store_(store),
        inline_rows_(inline_rows),
        executor_(executor),
        budget_(budget),
        run_(run) {}

  kv::Work get_charged_work() const { return charged_work_; }

  void run_operation() {
    if (const auto* tracker = inline_rows_ == nullptr ? store_.get_write_tracker() : nullptr) {
      run_.initial_batch_count = tracker->get_batch_count();
    }
    try {
      run_.result = executor_.execute_operation(operation_, *this);
    } catch (Error& error) {
      run_.error = std::move(error);
    } catch (const std::exception& exception) {
      run_.error = Error(error_code::internal_error, exception.what());
    }
    postpone_unclaimed_locks();
    if (!run_.missing_locks.empty() &&
        workspace_.locks.size() + run_.missing_locks.size() > max_row_lock_count) {
      if (has_claimed_rows()) {
        run_.missing_lock_groups =
            std::make_unique<LockGroups>(run_.missing_locks, workspace_.locks.size(),
                                         inline_rows_ == nullptr ? &store_ : nullptr);
      }
      escalate_locks(run_.missing_locks);  // Saves the replica thread this work.
    }
    // If the validation failed, the replica thread would have to free large writes.
    if (!run_.unlocked_reads &&
        (run_.writes.is_large() || !are_key_spaces_unchanged(run_, store_))) {
      run_.can_be_validated = false;
    }
    // Frees the rows of a discarded run on this thread.
    if (run_.error || (run_.has_missing_locks() && !run_.can_be_validated)) run_.writes = {};
  }

  void charge_work(kv::Work work) override {
    if (inline_rows_ == nullptr) return check_not_aborted();
    if (charged_work_ + work > budget_) restart_on_worker();
    charged_work_ += work;
  }

  bool read_row(std::string_view key, kv::Access access, std::string& row) override {
    return read_own_row(key, !require_key_lock(key, access), row);
  }

  void read_rows(std::span<const std::string_view> keys, kv::Access access,
                 kv::RowVisitor visitor) override {
    if (inline_rows_ != nullptr || !run_.writes.empty() || !workspace_.writes.empty()) {
      return read_each_row(keys, access, visitor);
    }
    store_.read_rows(keys, [&](std::string_view key, std::optional<std::string_view> row) {
      if (!require_key_lock(key, access)) note_unlocked_read(key, row);
      return !row || visitor(key, *row);
    });
  }

  void scan_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                 kv::RowVisitor visitor) override {
    if (begin_scan(range, access) && merge_scan(range, order, visitor)) empty_store_range_ = range;
  }

  // Scans first, because only that shows which keys need the lock.
  void scan_leading_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                         kv::RowVisitor visitor) override {
    if (inline_rows_ != nullptr || range.begin >= range.end) {
      return scan_rows(range, access, order, visitor);
    }
    kv::KeyRange visited = range;
    // An error depends on the visited rows too.
    const absl::Cleanup require_lock = [&] {
      if (require_range_lock(visited, access)) return;
      run_.unlocked_key_spaces |= kv::WriteTracker::get_slot_mask(range.begin);
      run_.unlocked_reads.reset();
    };
    merge_scan(range, order, [&](std::string_view key, std::string_view row) {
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
    if (!begin_scan(range, access)) return;
    if (find_own_key(range, kv::ScanOrder::ascending)) {
      return scan_rows(range, access, kv::ScanOrder::ascending,
                       [&](std::string_view key, std::string_view row) {
                         visitor(0, key, row);
                         return true;
                       });
    }
    store_.scan_partitions(range, partition_count,
                           [&](std::size_t partition, std::string_view key, std::string_view row) {
                             check_not_aborted();
                             visitor(partition, key, row);
                           });
  }

  void scan_rows_unlocked(const kv::KeyRange& range, kv::RowVisitor visitor) override {
    workspace_.has_unlocked_reads = true;
    store_.scan_rows(range, kv::ScanOrder::ascending, visitor);
  }

  std::string find_split_key(const kv::KeyRange& range, std::uint64_t row_count) override {
    std::string split_key = range.end;
    store_.scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view) {
      if (row_count-- > 0) return true;
      split_key = key;
      return false;
    });
    return split_key;
  }

  bool peek_row(std::string_view key, std::string& row) override {
    check_not_aborted();
    const PendingRows& pending_rows = get_pending_rows();
    if (!workspace_.locks.covers_key(key, kv::Access::shared) && find_written_row(key) == nullptr) {
      if (const auto pending = pending_rows.find(key); pending != pending_rows.end()) {
        if (!pending->second.row) return false;
        row = *pending->second.row;
        apply_own_updates(key, row);
        return true;
      }
      if (workspace_.skipped_keys.contains(key)) return false;
    }
    return read_own_row(key, /*must_validate=*/false, row);
  }

  void peek_rows(const kv::KeyRange& range, kv::ScanOrder order, kv::RowVisitor visitor) override {
    const PendingRows& pending_rows = get_pending_rows();
    if (inline_rows_ != nullptr) return request_worker();
    const auto visit_unlocked_row = [&](std::string_view key, std::string_view row) {
      return (workspace_.skipped_keys.contains(key) && !pending_rows.contains(key)) ||
             visitor(key, row);
    };
    if (range.begin < range.end) merge_scan(range, order, visit_unlocked_row, &pending_rows);
  }

  bool claim_row(std::string_view key, kv::Access access, std::string& row) override {
    const kv::Access held = workspace_.locks.get_access(key);
    if (!held.covers(workspace_.get_needed_lock(operation_, key, access))) {
      const auto pending = get_pending_rows().find(key);
      if (pending != get_pending_rows().end() && !held.covers(kv::Access::shared)) {
        run_.awaited_writer = pending->second.writer;
        request_pending_rows();
      }
      if (workspace_.skipped_keys.contains(key)) return false;
      for (const auto& [holder, locks] : workspace_.skipped_locks) {
        if (locks.get_access(key).conflicts_with(access)) return false;
      }
      run_.claimed_keys.emplace(key);
    }
    return read_row(key, access, row);
  }

  void refuse_waits() override { run_.refuses_waits = true; }
  bool has_claimed_rows() const override { return workspace_.has_claimed_rows; }

  bool reserve_row(std::string_view key, const kv::Reservation& reservation) override {
    // The lock table knows only the committed counters.
    if (!can_update_columns(key) || workspace_.refused_keys.contains(key) ||
        workspace_.reservation_count + run_.reservations.size() >= max_reservation_count ||
        (workspace_.locks.get_access(key).assigns | run_.writes.get_assigned_columns(key))
            .intersects(reservation.get_access().get_reserved_columns())) {
      return false;
    }
    run_.reservations.push_back({InlineKey(key), reservation});
    run_.writes.add_update(key, reservation.encode_update());
    return true;
  }

  void update_row(std::string_view key, std::string_view old_row,
                  std::string_view update) override {
    const kv::Access assignment{kv::ColumnMask::existence,
                                kv::get_changed_columns(update).assigned};
    // A record of the whole row would undo any concurrent write, so it must exclude them all.
    const kv::Access replacement =
        workspace_.get_needed_lock(operation_, {}, assignment | kv::Access::for_update);
    const kv::Access held = workspace_.locks.get_access(key);
    // Whole rows cost the replica thread less.
    if (!(operation_.is_bulk && held.covers(replacement)) && can_update_columns(key) &&
        old_row.size() + update.size() <= max_updated_row_bytes) {
      if (!held.covers(assignment)) require_key_lock(key, assignment);
      return run_.writes.add_update(key, std::string(update));
    }
    std::string row(old_row);
    const bool is_current = held.covers(replacement) && !run_.writes.get_updates().contains(key);
    // The row can be absent only in a run that lacks a lock, and is discarded.
    if (!is_current && !read_row(key, replacement, row)) return;
    executor_.apply_uncommitted_update(row, update);
    write_row(key, std::move(row));
  }

  void put_row(std::string_view key, std::string_view row) override {
    require_key_lock(key, kv::Access::exclusive);
    write_row(key, std::string(row));
  }
  void erase_row(std::string_view key) override {
    require_key_lock(key, kv::Access::exclusive);
    write_row(key, std::nullopt);
  }
  void drop_range(const kv::KeyRange& range) override { run_.writes.drop_range(range); }

  std::optional<kv::LeaderTime> get_arrival_time() const override {
    return workspace_.arrival_time;
  }

 private:
  // A run's other locks, such as index entries, may belong to a row that turns out to be locked.
  void postpone_unclaimed_locks() {
    const auto is_unclaimed = [this](const proto::Lock& lock) {
      return !lock.end_key().empty() || !run_.claimed_keys.contains(lock.key());
    };
    if (run_.claimed_keys.empty() || std::ranges::all_of(run_.missing_locks, is_unclaimed)) return;
    if (std::erase_if(run_.missing_locks, is_unclaimed) != 0) run_.can_be_validated = false;
  }

  void limit_missing_locks() {
    if (run_.missing_locks.size() > 2 * max_row_lock_count && !has_claimed_rows())
      escalate_locks(run_.missing_locks);
  }

  // Reads the committed row under the transaction's writes.
  bool read_own_row(std::string_view key, bool must_validate, std::string& row) {
    if (const auto* written = find_written_row(key)) {
      if (!*written) return false;
      charge_work(kv::Work((*written)->size()));
      row = **written;
      return true;
    }
    const bool is_present = read_committed_row(key, row);
    if (must_validate) {
      note_unlocked_read(key, is_present ? std::optional<std::string_view>(row) : std::nullopt);
    }
    if (is_present) apply_own_updates(key, row);
    return is_present;
  }

  void apply_own_updates(std::string_view key, std::string& row) const {
    if (const auto* earlier =
            workspace_.history.find_state(key, operation_.read_statement_number)) {
      if (!earlier->update.empty()) executor_.apply_uncommitted_update(row, earlier->update);
      return;
    }
    for (const auto* updates : {&workspace_.writes.get_updates(), &run_.writes.get_updates()}) {
      const auto found = updates->find(key);
      if (found != updates->end()) executor_.apply_uncommitted_update(row, found->second);
    }
  }

  bool can_update_columns(std::string_view key) const {
    const WriteBuffer::UpdateMap& updates = workspace_.writes.get_updates();
    return (updates.size() + run_.writes.get_updates().size() < max_updated_row_count ||
            updates.contains(key)) &&
           find_written_row(key) == nullptr;
  }

  const PendingRows& get_pending_rows() {
    if (!workspace_.pending_rows) request_pending_rows();
    return *workspace_.pending_rows;
  }

  [[noreturn]] void request_pending_rows() {
    run_.needs_pending_rows = true;
    throw Error(error_code::internal_error, "the operation must wait for prepared transactions");
  }

  // Visits the store's rows under the transaction's writes, and under `pending_rows` if that is not
  // null. Returns true if the store has none.
  bool merge_scan(const kv::KeyRange& range, kv::ScanOrder order, kv::RowVisitor visitor,
                  const PendingRows* pending_rows = nullptr) {
    const bool is_ascending = order == kv::ScanOrder::ascending;
    kv::KeyRange unvisited = range;  // As far as the transaction's own keys are concerned.
    std::optional<std::string_view> own_key = find_own_key(unvisited, order, pending_rows);
    std::string own_row;
    const auto visit_own_key = [&] {
      const std::string_view key = *own_key;
      if (is_ascending) {
        unvisited.begin.assign(key).push_back('\0');
      } else {
        unvisited.end = key;
      }
      own_key = find_own_key(unvisited, order, pending_rows);
      const bool is_present = pending_rows != nullptr
                                  ? peek_row(key, own_row)
                                  : read_own_row(key, /*must_validate=*/false, own_row);
      return !is_present || visitor(key, own_row);
    };

    bool is_range_empty = true;
    bool should_continue = true;
    store_.scan_rows(range, order, [&](std::string_view key, std::string_view row) {
      check_not_aborted();
      is_range_empty = false;
      while (own_key && (is_ascending ? *own_key <= key : *own_key >= key)) {
        const bool replaces_row = *own_key == key;
        should_continue = visit_own_key();
        if (replaces_row || !should_continue) return should_continue;
      }
      should_continue = visitor(key, row);
      return should_continue;
    });
    while (should_continue && own_key) should_continue = visit_own_key();
    return is_range_empty;
  }

  bool read_committed_row(std::string_view key, std::string& row) {
    if (inline_rows_ == nullptr)
      return !empty_store_range_.contains(key) && store_.read_row(key, row);
    charge_work(row_read_work);
    if (store_.has_slow_reads()) {
      bool is_cached = false;
      store_.prefetch_rows({&key, 1}, {&is_cached, 1});
      if (!is_cached) restart_on_worker();
    }
    if (!inline_rows_->read_row(key, row)) return false;
    // It counts even if it exceeds the budget, because it has been done.
    charged_work_ += kv::Work(row.size());
    charge_work({});
    return true;
  }

  void note_unlocked_read(std::string_view key, std::optional<std::string_view> row) {
    run_.unlocked_key_spaces |= kv::WriteTracker::get_slot_mask(key);
    unlocked_read_bytes_ += sizeof(UnlockedRead) + key.size() + row.value_or("").size();
    if (unlocked_read_bytes_ > max_unlocked_read_bytes) run_.unlocked_reads.reset();
    if (!run_.unlocked_reads) return;
    run_.unlocked_reads->push_back({std::string(key), std::optional<std::string>(row)});
  }

  void request_worker() {
    run_.needs_worker = true;
    run_.can_be_validated = false;
  }

  [[noreturn]] void restart_on_worker() {
    request_worker();
    throw Error(error_code::internal_error, "the operation must run on a worker thread");
  }

  void write_row(std::string_view key, std::optional<std::string> row) {
    check_not_aborted();
    run_.writes.set_row(key, std::move(row));
    if (workspace_.writes.get_byte_count() + run_.writes.get_byte_count() >
        kv::max_transaction_bytes) {
      Error error(error_code::program_limit_exceeded,
                  fmt::format("the transaction writes more than {} bytes at one site",
                              kv::max_transaction_bytes));
      error.hint = kv::size_limit_hint;
      throw std::move(error);
    }
  }

  const std::optional<std::string>* find_written_row(std::string_view key) const {
    const WriteBuffer::RowMap& rows = run_.writes.get_rows();
    const auto found = rows.find(key);
    return found != rows.end() ? &found->second : workspace_.find_written_row(key, operation_);
  }

  // Returns the first key of `range`, in `order`, that the transaction has changed.
  std::optional<std::string_view> find_own_key(const kv::KeyRange& range, kv::ScanOrder order,
                                               const PendingRows* pending_rows = nullptr) const {
    const bool is_ascending = order == kv::ScanOrder::ascending;
    std::optional<std::string_view> first_key;
    const auto search_map = [&](const auto& map) {
      auto entry = map.lower_bound(is_ascending ? range.begin : range.end);
      if (entry == (is_ascending ? map.end() : map.begin())) return;
      const std::string_view key = (is_ascending ? entry : --entry)->first;
      if (range.contains(key) && (!first_key || (key < *first_key) == is_ascending))
        first_key = key;
    };
    search_map(run_.writes.get_rows());
    search_map(workspace_.writes.get_rows());
    search_map(run_.writes.get_updates());
    search_map(workspace_.writes.get_updates());
    if (pending_rows != nullptr) search_map(*pending_rows);
    return first_key;
  }

  // Returns false if the lock is missing.
  bool require_key_lock(std::string_view key, kv::Access access) {
    check_not_aborted();
    access = access.omit_reservation();
    const kv::Access held = workspace_.locks.get_access(key);
    if (held.covers(access)) return true;
    access = workspace_.get_needed_lock(operation_, key, access);
    if (held.covers(access)) return true;
    proto::Lock& lock = run_.missing_locks.emplace_back();
    lock.set_key(key.data(), key.size());
    kv::set_access(lock, access);
    limit_missing_locks();
    return false;
  }

  // Returns false if the range is empty, or if this run will be discarded: a scan is too long to
  // run for nothing.
  bool begin_scan(const kv::KeyRange& range, kv::Access access) {
    if (range.begin >= range.end) return false;
    if (inline_rows_ != nullptr) request_worker();
    if (require_range_lock(range, access)) return !run_.needs_worker;
    run_.can_be_validated = false;
    return false;
  }

  // Returns false if the lock is missing.
  bool require_range_lock(const kv::KeyRange& range, kv::Access access) {
    access = workspace_.get_needed_lock(operation_, {}, access.omit_reservation());
    if (workspace_.locks.covers_range(range.begin, range.end, access)) return true;
    proto::Lock& lock = run_.missing_locks.emplace_back();
    lock.set_key(range.begin);
    lock.set_end_key(range.end);
    kv::set_access(lock, access);
    limit_missing_locks();
    return false;
  }

  void check_not_aborted() const {
    if (workspace_.is_aborted.load(std::memory_order_relaxed)) {
      throw Error(error_code::query_canceled, "the transaction was aborted");
    }
  }

  const kv::OperationView& operation_;
  const Workspace& workspace_;
  const kv::RowReader& store_;
  const CommittedRows* inline_rows_;
  kv::OperationExecutor& executor_;
  const kv::Work budget_;
  kv::Work charged_work_{};
  std::size_t unlocked_read_bytes_ = 0;
  kv::KeyRange empty_store_range_;  // Locked, and without committed rows.
  OperationRun& run_;
};

}  // namespace

kv::Access Workspace::get_needed_lock(const kv::OperationView& operation, std::string_view key,
                                      kv::Access access) const {
  // The transaction's own assignment hides the committed value, so reading it locks nothing more.
  if (!key.empty() && !writes.get_updates().empty() && !access.covers(kv::Access::shared) &&
      operation.read_statement_number == 0) {
    access.reads =
        access.reads - (writes.get_assigned_columns(key) & kv::ColumnMask::unshared_columns);
  }
  return access;
}

const std::optional<std::string>* Workspace::find_written_row(
    std::string_view key, const kv::OperationView& operation) const {
  if (const auto* earlier = history.find_state(key, operation.read_statement_number))
    return earlier->has_row ? &earlier->row : nullptr;
  const auto found = writes.get_rows().find(key);
  return found != writes.get_rows().end() ? &found->second : nullptr;
}

bool are_reads_current(const OperationRun& run, const HeldLocks& locks, const CommittedRows& rows) {
  if (run.unlocked_key_spaces == 0) return true;
  if (are_key_spaces_unchanged(run, rows.get_store()) && !rows.has_unapplied_writes(locks))
    return true;
  std::string row;
  return run.unlocked_reads &&
         std::ranges::all_of(*run.unlocked_reads, [&](const UnlockedRead& read) {
           return rows.read_row(read.key, row) ? read.row == row : !read.row.has_value();
         });
}

OperationRun run_operation_inline(const kv::OperationView& operation, const Workspace& workspace,
                                  const CommittedRows& rows, kv::OperationExecutor& executor,
                                  kv::Work& turn_budget) {
  OperationRun run;
  View view(operation, workspace, rows.get_store(), &rows, executor, run,
            std::min(turn_budget, max_inline_work_per_run));
  view.run_operation();
  turn_budget -= view.get_charged_work();
  return run;
}

OperationRun run_operation_on_store(const kv::OperationView& operation, const Workspace& workspace,
                                    const kv::RowReader& store, kv::OperationExecutor& executor) {
  OperationRun run;
  View(operation, workspace, store, nullptr, executor, run).run_operation();
  return run;
}

}  // namespace interlock::txn
