#include "txn/speculation/local_run.h"

#include <algorithm>
#include <exception>
#include <map>
#include <utility>
#include <vector>

#include "base/error.h"
#include "kv/column_update.h"
#include "txn/reported_lock.h"
#include "txn/result_digest.h"
#include "txn/speculation/pending_row.h"

namespace interlock::txn {
namespace {

using kv::ColumnMask;
using Refusal = kv::RoundTripCause;
using OptionalRow = std::optional<std::string>;

constexpr kv::Work row_access_work = std::chrono::microseconds(3);
constexpr kv::Work scanned_row_work = std::chrono::nanoseconds(200);
constexpr kv::Work pending_change_work = std::chrono::nanoseconds(100);

// Returns the columns in which two runs' writes to one row may differ. Null is no write.
ColumnMask compare_writes(const OwnRow& first, const OwnRow* second) {
  if (second == nullptr || first.is_replaced() != second->is_replaced() ||
      first.row.has_value() != second->row.has_value()) {
    return second == nullptr && !first.is_replaced()
               ? kv::get_changed_columns(first.update).get_all()
               : ColumnMask::all;
  }
  if (first.row != second->row) return ColumnMask::all - ColumnMask::existence;
  if (first.update == second->update) return {};
  return kv::get_changed_columns(first.update + second->update).get_all();
}

class LocalView final : public kv::TransactionView {
 public:
  LocalView(const kv::OperationView& operation, const RowSource& source, const RunOptions& options,
            OwnWrites& writes, RunContext& context)
      : operation_(operation),
        source_(source),
        options_(options),
        writes_(writes),
        executor_(context.executor),
        budget_(context.budget),
        late_locking_key_spaces_(context.late_locking_key_spaces) {}

  LocalRun run_all_combinations() {
    const std::size_t mark = writes_.get_mark();
    LocalRun run{std::nullopt, run_combination()};
    const Outcome& outcome = run.outcome;
    if (!refusal_ && !choices_.empty()) compare_other_combinations(outcome, mark);
    // Equal results do not show that the claims took the same rows as at the site.
    if (!refusal_ && has_claimed_rows_ && options_.exact_locks == nullptr &&
        writes_.get_mark() != mark) {
      refusal_ = Refusal::lock_dependent;
    }
    if (refusal_ || !outcome.error_code.empty()) writes_.undo_changes(mark);
    run.refusal = refusal_;
    return run;
  }

  void charge_work(kv::Work work) override {
    budget_ -= work;
    if (budget_ < kv::Work{}) throw_refusal(Refusal::too_large);
  }

  bool read_row(std::string_view key, kv::Access access, std::string& row) override {
    OptionalRow found = find_row(key, access);
    if (found) row = std::move(*found);
    return found.has_value();
  }
  void read_rows(std::span<const std::string_view> keys, kv::Access access,
                 kv::RowVisitor visitor) override {
    read_each_row(keys, access, visitor);
  }

  // A pending change counts only once the scan reaches its key, so a LIMIT ignores the later ones.
  void scan_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                 kv::RowVisitor visitor) override {
    if (range.begin >= range.end) return;
    std::vector<std::string> changed_keys;
    for (const mvcc::Change* change : find_pending_changes({range.begin, range.end})) {
      if (changed_keys.empty() || changed_keys.back() != change->write.key) {
        changed_keys.emplace_back(change->write.key);
      }
    }
    merge_scan(range, access, order, std::move(changed_keys), visitor);
  }
  void scan_leading_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                         kv::RowVisitor visitor) override {
    scan_rows(range, access, order, visitor);
  }
  void scan_partitions(const kv::KeyRange& range, kv::Access access, std::size_t,
                       kv::PartitionVisitor visitor) override {
    scan_one_partition(range, access, visitor);
  }
  void scan_rows_unlocked(const kv::KeyRange&, kv::RowVisitor) override {
    throw_refusal(Refusal::not_mirrored);
  }
  std::string find_split_key(const kv::KeyRange&, std::uint64_t) override {
    throw_refusal(Refusal::too_large);
  }

  // SKIP LOCKED may omit any row, so its result is true if that of each row which it locked is.
  bool peek_row(std::string_view key, std::string& row) override {
    return claim_row(key, kv::Access::existence, row);
  }
  void peek_rows(const kv::KeyRange& range, kv::ScanOrder order, kv::RowVisitor visitor) override {
    refuse_waits();
    if (range.begin >= range.end) return;
    require_snapshot({range.begin, range.end});
    merge_scan(range, kv::Access::existence, order, {}, visitor);
  }
  bool claim_row(std::string_view key, kv::Access access, std::string& row) override {
    refuse_waits();
    has_claimed_rows_ = true;
    const auto is_claim = [&](const proto::ReportedLock& lock) {
      return kv::have_common_key(key, {}, lock.key(), lock.end_key()) &&
             get_access(lock).covers(access);
    };
    const proto::LockReport& report =
        options_.exact_locks != nullptr ? *options_.exact_locks : *source_.locks;
    return std::ranges::any_of(report.locks(), is_claim) && read_row(key, access, row);
  }
  void refuse_waits() override {
    if (!options_.has_run_at_site || source_.locks->locks().empty()) {
      throw_refusal(Refusal::lock_dependent);
    }
  }

  bool reserve_row(std::string_view key, const kv::Reservation& reservation) override {
    if (!is_granted(key, reservation)) return false;
    update_row(key, {}, reservation.encode_update());
    return true;
  }
  void update_row(std::string_view key, std::string_view, std::string_view update) override {
    OwnRow& own = change_row(key, update.size());
    if (own.row) return executor_.apply_uncommitted_update(*own.row, update);
    own.update = own.update.empty() ? std::string(update) : kv::merge_updates(own.update, update);
    own.assigned |= kv::get_changed_columns(update).assigned & ColumnMask::unshared_columns;
  }
  void put_row(std::string_view key, std::string_view row) override {
    change_row(key, row.size()) = {ColumnMask::all, std::string(row)};
  }
  void erase_row(std::string_view key) override { change_row(key, 0) = {ColumnMask::all}; }
  void drop_range(const kv::KeyRange&) override { throw_refusal(Refusal::not_mirrored); }

 private:
  // The refusal stands even if the program handles the error.
  [[noreturn]] void throw_refusal(Refusal refusal) {
    refusal_ = refusal_.value_or(refusal);
    throw Error(error_code::internal_error, "the operation must run at its site");
  }

  Outcome run_combination() {
    try {
      for (const kv::VersionCheckView& check : operation_.version_checks) {
        if (find_row(check.key, kv::Access::shared).value_or("") != check.expected_value) {
          return {{}, std::string(error_code::stale_catalog)};
        }
      }
      return run_program();
    } catch (const Error& error) {
      return {{}, error.code};
    } catch (const std::exception&) {
      return {{}, std::string(error_code::internal_error)};
    }
  }

  Outcome run_program() {
    const std::optional<kv::ReservationView>& reservation = operation_.reservation;
    const bool is_reserved = reservation && reserve_row(reservation->key, reservation->changes);
    Outcome outcome{is_reserved ? proto::OperationResult()
                                : executor_.predict_operation(operation_, *this)};
    if (is_reserved) outcome.result.set_row_count(1);
    // Where a page ends may depend on rows that the result omits.
    if (!outcome.result.resume_key().empty()) throw_refusal(Refusal::too_large);
    return outcome;
  }

  // Leaves the writes of the first combination, marked where another one wrote something else.
  void compare_other_combinations(const Outcome& first_outcome, std::size_t mark) {
    OwnWrites::RowMap first_writes = writes_.copy_changed_rows(mark);
    std::vector<std::pair<std::string, ColumnMask>> differences;
    const auto add_differences = [&](const OwnWrites::RowMap& rows,
                                     const OwnWrites::RowMap& other) {
      for (const auto& [key, row] : rows) {
        const auto found = other.find(key);
        differences.emplace_back(
            key, compare_writes(row, found == other.end() ? nullptr : &found->second));
      }
    };
    for (std::size_t count = 1; choices_.advance_combination(); ++count) {
      writes_.undo_changes(mark);
      if (count == max_combination_count || !first_outcome.matches(run_combination()) || refusal_) {
        refusal_ = refusal_.value_or(Refusal::pending_change);
        return;
      }
      const OwnWrites::RowMap other_writes = writes_.copy_changed_rows(mark);
      add_differences(first_writes, other_writes);
      add_differences(other_writes, first_writes);
    }
    writes_.undo_changes(mark);
    for (auto& [key, row] : first_writes)
      writes_.change_row(key, operation_.statement_number) = std::move(row);
    for (const auto& [key, columns] : differences)
      writes_.change_row(key, operation_.statement_number).uncertain |= columns;
  }

  // On a table that is not mirrored, a locking clause takes its locks at once.
  void require_snapshot(mvcc::KeySpan span) {
    if (source_.snapshot == nullptr ||
        ((!source_.is_home_site || (operation_.has_locking_clause && !options_.has_run_at_site)) &&
         !kv::covers_keys(*source_.mirrored_key_spaces, span.begin, span.end))) {
      throw_refusal(Refusal::not_mirrored);
    }
  }

  std::vector<const mvcc::Change*> find_pending_changes(mvcc::KeySpan span) {
    require_snapshot(span);
    std::vector<const mvcc::Change*> changes = source_.snapshot->find_conflicts(span);
    charge_work(row_access_work + pending_change_work * changes.size());
    std::erase_if(changes, [&](const mvcc::Change* change) {
      if (change->write.kind == kv::WriteKind::erase_range) throw_refusal(Refusal::pending_change);
      return !options_.includes_later_changes &&
             std::max(change->version->vote, change->version->timestamp) > source_.timestamp;
    });
    return changes;
  }

  OptionalRow read_stored_row(std::string_view key) {
    OptionalRow row(std::in_place);
    if (!source_.snapshot->read_row(key, *row)) return std::nullopt;
    charge_work(kv::Work(row->size()));
    return row;
  }

  // Returns null if `key` has no pending change, and then sets `stored_row`.
  UncertainRow* find_pending_row(std::string_view key, OptionalRow& stored_row) {
    if (const auto found = pending_rows_.find(key); found != pending_rows_.end()) {
      charge_work(row_access_work);
      return &found->second;
    }
    require_snapshot({key});
    if (const auto is_present = source_.snapshot->read_unchanged_row(key, stored_row.emplace())) {
      charge_work(row_access_work + kv::Work(stored_row->size()));
      if (!*is_present) stored_row.reset();
      return nullptr;
    }
    const std::vector<const mvcc::Change*> changes = find_pending_changes({key});
    stored_row = read_stored_row(key);
    if (changes.empty()) return nullptr;
    UncertainRow& row = pending_rows_.emplace(key, std::move(stored_row)).first->second;
    for (const mvcc::Change* change : changes) row.add_change(change->write);
    return &row;
  }

  const proto::ReportedLock* find_lock(std::string_view key) const {
    const proto::ReportedLock* found = nullptr;
    for (const proto::ReportedLock& lock : source_.locks->locks()) {
      if (lock.key() != key || !lock.end_key().empty()) continue;
      if (found == nullptr || lock.row_state() != proto::ReportedLock::UNKNOWN) found = &lock;
    }
    return found;
  }

  // The read lock keeps the input of a write valid. For a locking clause, the lock is the purpose.
  OptionalRow read_locked_row(std::string_view key, const kv::Access& access, ColumnMask columns) {
    const proto::ReportedLock* lock = find_lock(key);
    if (lock == nullptr || lock->row_state() == proto::ReportedLock::UNKNOWN ||
        !get_access(*lock).covers(operation_.has_locking_clause ? access : kv::Access{columns})) {
      throw_refusal(Refusal::not_mirrored);
    }
    if (lock->row_state() == proto::ReportedLock::ABSENT) return std::nullopt;
    return lock->row();
  }

  OptionalRow read_snapshot_row(std::string_view key, ColumnMask columns) {
    OptionalRow row;
    UncertainRow* pending = find_pending_row(key, row);
    if (pending != nullptr && !pending->choose_row(columns, choices_, executor_, row)) {
      throw_refusal(Refusal::pending_change);
    }
    return row;
  }

  OptionalRow find_row(std::string_view key, const kv::Access& access) {
    const OwnRow* own = writes_.find_row(key, operation_.read_statement_number);
    if (own != nullptr && own->uncertain.intersects(access.reads)) {
      throw_refusal(Refusal::pending_change);
    }
    const bool is_replaced = own != nullptr && own->is_replaced();
    OptionalRow row;
    if (!is_replaced || operation_.has_locking_clause) {
      const ColumnMask columns = own == nullptr ? access.reads : access.reads - own->assigned;
      row = source_.snapshot == nullptr ? read_locked_row(key, access, columns)
                                        : read_snapshot_row(key, columns);
    }
    if (own == nullptr) return row;
    charge_work(scanned_row_work + kv::Work(own->row ? own->row->size() : own->update.size()));
    if (is_replaced) return own->row;
    if (row) executor_.apply_uncommitted_update(*row, own->update);
    return row;
  }

  bool is_granted(std::string_view key, const kv::Reservation& reservation) {
    const ColumnMask columns = reservation.get_access().get_reserved_columns();
    const OwnRow* own = writes_.find_row(key, operation_.read_statement_number);
    if (own != nullptr && own->uncertain.intersects(columns | ColumnMask::existence)) return false;
    if (source_.snapshot != nullptr && (own == nullptr || !own->assigned.intersects(columns))) {
      const std::string_view own_update = own == nullptr ? std::string_view() : own->update;
      OptionalRow stored_row;
      const UncertainRow* pending = find_pending_row(key, stored_row);
      return pending != nullptr ? pending->grants_reservation(reservation, own_update, executor_)
                                : UncertainRow(std::move(stored_row))
                                      .grants_reservation(reservation, own_update, executor_);
    }
    return UncertainRow(find_row(key, kv::Access::read_columns(columns)))
        .grants_reservation(reservation, {}, executor_);
  }

  // Visits the snapshot's rows, but reads `changed_keys` and the own rows with find_row().
  void merge_scan(const kv::KeyRange& range, const kv::Access& access, kv::ScanOrder order,
                  std::vector<std::string> changed_keys, kv::RowVisitor visitor) {
    const OwnWrites::RowMap& own_rows = writes_.get_rows();
    for (auto own = own_rows.lower_bound(range.begin);
         own != own_rows.end() && own->first < range.end; ++own) {
      changed_keys.push_back(own->first);
    }
    charge_work(scanned_row_work * changed_keys.size());
    std::ranges::sort(changed_keys);
    changed_keys.erase(std::ranges::unique(changed_keys).begin(), changed_keys.end());
    const bool is_ascending = order == kv::ScanOrder::ascending;
    if (is_ascending) std::ranges::reverse(changed_keys);  // The next one is last.

    bool should_continue = true;
    const auto visit_changed_key = [&] {
      const OptionalRow row = find_row(changed_keys.back(), access);
      should_continue = !row || visitor(changed_keys.back(), *row);
      changed_keys.pop_back();
    };
    source_.snapshot->scan_rows(range, order, [&](std::string_view key, std::string_view row) {
      while (!changed_keys.empty() &&
             (is_ascending ? changed_keys.back() <= key : changed_keys.back() >= key)) {
        const bool replaces_row = changed_keys.back() == key;
        visit_changed_key();
        if (replaces_row || !should_continue) return should_continue;
      }
      charge_work(scanned_row_work + kv::Work(row.size()));
      should_continue = visitor(key, row);
      return should_continue;
    });
    while (should_continue && !changed_keys.empty()) visit_changed_key();
  }

  // Only a write of a mirrored table may return without its lock.
  void require_write_lock(std::string_view key) {
    if (options_.has_run_at_site) return;
    if (source_.snapshot != nullptr) {
      if (!kv::covers_keys(*source_.mirrored_key_spaces, key)) throw_refusal(Refusal::not_mirrored);
      return;
    }
    if (late_locking_key_spaces_ != nullptr && kv::covers_keys(*late_locking_key_spaces_, key))
      return;
    // A write must wait for another transaction's FOR UPDATE or FOR SHARE, which a read lock does
    // not exclude. A key without any lock is an index entry, which the lock of its row covers.
    if (find_lock(key) == nullptr) return;
    if (std::ranges::none_of(source_.locks->locks(), [&](const proto::ReportedLock& lock) {
          return kv::have_common_key(key, {}, lock.key(), lock.end_key()) &&
                 get_access(lock).conflicts_with(kv::Access::shared);
        })) {
      throw_refusal(Refusal::not_mirrored);
    }
  }

  OwnRow& change_row(std::string_view key, std::size_t byte_count) {
    require_write_lock(key);
    charge_work(row_access_work + kv::Work(byte_count));
    return writes_.change_row(key, operation_.statement_number);
  }

  const kv::OperationView& operation_;
  const RowSource& source_;
  const RunOptions& options_;
  OwnWrites& writes_;
  kv::OperationExecutor& executor_;
  kv::Work& budget_;
  const kv::KeySpaceSet* late_locking_key_spaces_;
  std::map<std::string, UncertainRow, std::less<>> pending_rows_;  // `choices_` points into it.
  ChoiceStack choices_;
  std::optional<Refusal> refusal_;
  bool has_claimed_rows_ = false;
};

}  // namespace

bool Outcome::matches(const Outcome& actual) const {
  return error_code == actual.error_code && is_expected_result(result, actual.result);
}

LocalRun run_locally(const kv::OperationView& operation, const RowSource& source,
                     const RunOptions& options, OwnWrites& writes, RunContext& context) {
  // Without a version check, it is no statement on a table.
  if (operation.version_checks.empty()) return {Refusal::not_mirrored};
  // A lock may be deferred only if validation stands in for it, by repeating the access to its
  // rows. Without arguments there is no such access, and the lock is the operation's whole purpose.
  if (!operation.locks.empty() && operation.arguments.empty() && !options.has_run_at_site) {
    return {Refusal::lock_dependent};
  }
  if (operation.samples_clock) return {Refusal::lock_dependent};
  if (source.snapshot == nullptr && operation.read_statement_number != 0 &&
      operation.read_statement_number <= source.max_statement_number) {
    return {Refusal::not_mirrored};
  }
  return LocalView(operation, source, options, writes, context).run_all_combinations();
}

}  // namespace interlock::txn
