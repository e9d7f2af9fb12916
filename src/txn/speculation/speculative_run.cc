#include "txn/speculation/speculative_run.h"

#include <algorithm>
#include <exception>
#include <utility>

#include "base/error.h"

namespace interlock::txn {
namespace {

using Refusal = SpeculationRefusal;
using OptionalRow = std::optional<std::string>;
using State = SpeculativeRow::State;

// An operation runs once for each combination of the values that its rows may have.
constexpr std::size_t max_run_count = 16;
constexpr kv::Work row_read_work = std::chrono::microseconds(5);
constexpr kv::Work pending_change_work = std::chrono::nanoseconds(500);

// The values that a row may have: one of `rows`, plus any subset of `updates`.
struct PossibleRows {
  std::vector<OptionalRow> rows;  // The first is the snapshot's.
  std::vector<std::string_view> updates;
};

class SpeculativeView final : public kv::TransactionView {
 public:
  SpeculativeView(const SpeculationSource& source, kv::OperationExecutor& executor,
                  SpeculativeWrites& writes, kv::Work& budget)
      : source_(source), executor_(executor), writes_(writes), budget_(budget) {}

  std::optional<Refusal> run_operation(const proto::Operation& operation,
                                       proto::OperationResult& result) {
    try {
      for (const proto::VersionCheck& check : operation.version_checks()) check_version(check);
      if (operation.has_reservation() && try_reservation(operation.reservation())) {
        result.set_row_count(1);
      } else {
        run_program(operation, result);
      }
    } catch (const std::exception&) {
      refuse_result(Refusal::negative);
    }
    if (result.row_count() == 0) refuse_result(Refusal::negative);
    if (!result.resume_key().empty()) refuse_result(Refusal::large);
    return refusal_;
  }

  void charge_work(kv::Work work) override {
    budget_ -= work;
    if (budget_ < kv::Work{}) throw_refusal(Refusal::large);
  }

  bool read_row(std::string_view key, kv::Access, std::string& row) override {
    OptionalRow found = find_row(key);
    if (found) row = std::move(*found);
    return found.has_value();
  }

  void scan_rows(const kv::KeyRange& range, kv::Access, kv::ScanOrder order,
                 kv::RowVisitor visitor) override {
    if (range.begin >= range.end) return;
    const bool is_ascending = order == kv::ScanOrder::ascending;
    std::vector<std::string> changed_keys = list_changed_keys(range);
    if (is_ascending) std::ranges::reverse(changed_keys);  // The next one is last.
    bool should_continue = true;
    const auto visit_changed_key = [&] {
      const OptionalRow row = find_row(changed_keys.back());
      should_continue = !row || visitor(changed_keys.back(), *row);
      changed_keys.pop_back();
    };
    source_.snapshot.scan_rows(range, order, [&](std::string_view key, std::string_view row) {
      while (!changed_keys.empty() &&
             (is_ascending ? changed_keys.back() <= key : changed_keys.back() >= key)) {
        const bool replaces_row = changed_keys.back() == key;
        visit_changed_key();
        if (replaces_row || !should_continue) return should_continue;
      }
      charge_work(row_read_work + kv::Work(row.size()));
      should_continue = visitor(key, row);
      return should_continue;
    });
    while (should_continue && !changed_keys.empty()) visit_changed_key();
  }

  void scan_partitions(const kv::KeyRange& range, kv::Access, std::size_t,
                       kv::PartitionVisitor visitor) override {
    scan_rows(range, kv::Access::shared, kv::ScanOrder::ascending,
              [&](std::string_view key, std::string_view row) {
                visitor(0, key, row);
                return true;
              });
  }

  void read_rows(std::span<const std::string_view> keys, kv::Access access,
                 kv::RowVisitor visitor) override {
    read_each_row(keys, access, visitor);
  }
  void scan_leading_rows(const kv::KeyRange& range, kv::Access access, kv::ScanOrder order,
                         kv::RowVisitor visitor) override {
    scan_rows(range, access, order, visitor);
  }
  bool reserve_row(std::string_view, const kv::Reservation&) override { return false; }
  void update_row(std::string_view key, std::string_view old_row,
                  std::string_view update) override {
    std::string row(old_row);
    executor_.apply_uncommitted_update(row, update);
    put_row(key, row);
  }
  void put_row(std::string_view key, std::string_view row) override {
    write_row(key, std::string(row));
  }
  void erase_row(std::string_view key) override { write_row(key, std::nullopt); }

  // The results of SKIP LOCKED and NOWAIT depend on the site's locks.
  bool peek_row(std::string_view, std::string&) override { throw_refusal(Refusal::unavailable); }
  void peek_rows(const kv::KeyRange&, kv::ScanOrder, kv::RowVisitor) override {
    throw_refusal(Refusal::unavailable);
  }
  bool claim_row(std::string_view, kv::Access, std::string&) override {
    throw_refusal(Refusal::unavailable);
  }
  void refuse_waits() override { throw_refusal(Refusal::unavailable); }

  void scan_rows_unlocked(const kv::KeyRange&, kv::RowVisitor) override {
    throw_refusal(Refusal::large);
  }
  std::string find_split_key(const kv::KeyRange&, std::uint64_t) override {
    throw_refusal(Refusal::large);
  }
  void drop_range(const kv::KeyRange&) override { throw_refusal(Refusal::large); }

 private:
  // The value that the current run gives to a row that has several.
  struct Choice {
    std::string key;
    std::vector<OptionalRow> rows;
    std::size_t index = 0;
  };

  void refuse_result(Refusal refusal) { refusal_ = refusal_.value_or(refusal); }
  // The refusal stands even if the program handles the error.
  [[noreturn]] void throw_refusal(Refusal refusal) {
    refuse_result(refusal);
    throw Error(error_code::internal_error, "the operation must run at its site");
  }

  void require_coverage(mvcc::KeySpan span) {
    if (!kv::covers_keys(source_.key_spaces, span.begin, span.end)) {
      throw_refusal(Refusal::unavailable);
    }
  }

  void check_version(const proto::VersionCheck& check) {
    auto cached = source_.version_rows.find(check.key());
    if (cached == source_.version_rows.end()) {
      PossibleRows possible = find_possible_rows(check.key());
      if (possible.rows.size() != 1 || !possible.rows.front()) throw_refusal(Refusal::unavailable);
      cached = source_.version_rows.emplace(check.key(), std::move(*possible.rows.front())).first;
    }
    std::vector<const mvcc::Change*> later_changes;
    source_.recent_writes.find_changes({check.key()}, source_.snapshot.get_read_point().timestamp,
                                       later_changes);
    if (!later_changes.empty() || cached->second != check.expected_value()) {
      throw_refusal(Refusal::unavailable);
    }
  }

  std::vector<const mvcc::Change*> find_pending_changes(mvcc::KeySpan span) {
    require_coverage(span);
    std::vector<const mvcc::Change*> changes = source_.snapshot.find_conflicts(span);
    source_.recent_writes.find_changes(span, source_.snapshot.get_read_point().timestamp, changes);
    charge_work(row_read_work + pending_change_work * changes.size());
    for (const mvcc::Change* change : changes) {
      if (change->write.kind == kv::WriteKind::erase_range) throw_refusal(Refusal::pending_change);
    }
    return changes;
  }

  PossibleRows find_possible_rows(std::string_view key) {
    const std::vector<const mvcc::Change*> changes = find_pending_changes({key});
    PossibleRows possible;
    OptionalRow& stored = possible.rows.emplace_back(std::in_place);
    if (!source_.snapshot.read_row(key, *stored)) stored.reset();
    charge_work(kv::Work(stored ? stored->size() : 0));
    for (const mvcc::Change* change : changes) {
      if (change->write.kind == kv::WriteKind::update) {
        possible.updates.push_back(change->write.value);
        continue;
      }
      charge_work(kv::Work(change->write.value.size()));
      OptionalRow row;
      if (change->write.kind == kv::WriteKind::put) row = change->write.value;
      if (std::ranges::count(possible.rows, row) == 0) possible.rows.push_back(std::move(row));
    }
    return possible;
  }

  // Returns false if the program must decide. Bounds are an interval, so the extreme sums of the
  // pending deltas stand for all of their subsets, however many there are.
  bool try_reservation(const proto::Reservation& reservation) {
    const auto own = writes_.find(reservation.key());
    if (own != writes_.end() && own->second.state != State::reserved) return false;
    PossibleRows possible = find_possible_rows(reservation.key());
    for (OptionalRow& row : possible.rows) {
      if (!row) return false;
      if (own != writes_.end()) apply_own_reservations(own->second, *row);
      if (kv::evaluate_reservation(kv::decode_reservation(reservation), *row, possible.updates,
                                   executor_) != kv::ReservationOutcome::granted) {
        return false;
      }
    }
    writes_[reservation.key()].reservations.push_back(reservation);
    return true;
  }

  void apply_own_reservations(const SpeculativeRow& own, std::string& row) {
    for (const proto::Reservation& reservation : own.reservations) {
      executor_.apply_uncommitted_update(row, kv::decode_reservation(reservation).encode_update());
    }
  }

  // A depth-first search over the choices. Runs are deterministic, so one that repeats the leading
  // choices of the last meets the same keys in the same order.
  void run_program(const proto::Operation& operation, proto::OperationResult& result) {
    result = executor_.execute_operation(operation, *this);
    const State state = choices_.empty() ? State::written : State::uncertain;
    for (std::size_t run_count = 1; advance_choices(); ++run_count) {
      if (run_count == max_run_count) throw_refusal(Refusal::pending_change);
      for (auto& [key, row] : std::exchange(run_writes_, {})) uncertain_keys_.push_back(key);
      const proto::OperationResult other = executor_.execute_operation(operation, *this);
      if (other.row_count() != result.row_count() || other.data() != result.data() ||
          other.resume_key() != result.resume_key()) {
        return refuse_result(Refusal::pending_change);
      }
    }
    for (auto& [key, row] : run_writes_) writes_[key] = {state, std::move(row)};
    for (const std::string& key : uncertain_keys_) writes_[key] = {State::uncertain};
  }

  // Returns false after the last combination.
  bool advance_choices() {
    while (!choices_.empty() && ++choices_.back().index == choices_.back().rows.size()) {
      choices_.pop_back();
    }
    return !choices_.empty();
  }

  OptionalRow choose_row(std::string_view key) {
    const auto chosen = std::ranges::find(choices_, key, &Choice::key);
    if (chosen != choices_.end()) return chosen->rows[chosen->index];
    auto [rows, updates] = find_possible_rows(key);
    for (const std::string_view update : updates) {
      if (rows.size() > max_run_count) throw_refusal(Refusal::pending_change);
      for (std::size_t index = rows.size(); index-- > 0;) {
        OptionalRow row = rows[index];
        if (row) executor_.apply_uncommitted_update(*row, update);
        if (std::ranges::count(rows, row) == 0) rows.push_back(std::move(row));
      }
    }
    if (rows.size() == 1) return std::move(rows.front());
    return choices_.emplace_back(Choice{std::string(key), std::move(rows)}).rows.front();
  }

  OptionalRow find_row(std::string_view key) {
    charge_work(pending_change_work);
    if (const auto written = run_writes_.find(key); written != run_writes_.end()) {
      return written->second;
    }
    const auto own = writes_.find(key);
    if (own == writes_.end()) return choose_row(key);
    if (own->second.state == State::uncertain) throw_refusal(Refusal::pending_change);
    if (own->second.state == State::written) return own->second.row;
    OptionalRow row = choose_row(key);
    if (row) apply_own_reservations(own->second, *row);
    return row;
  }

  // Returns the keys of `range` with a pending change or a write of the transaction, in order.
  std::vector<std::string> list_changed_keys(const kv::KeyRange& range) {
    std::vector<std::string> keys;
    for (const mvcc::Change* change : find_pending_changes({range.begin, range.end})) {
      keys.emplace_back(change->write.key);
    }
    const auto add_keys = [&](const auto& rows) {
      for (auto row = rows.lower_bound(range.begin); row != rows.end() && row->first < range.end;
           ++row) {
        keys.push_back(row->first);
      }
    };
    add_keys(writes_);
    add_keys(run_writes_);
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    return keys;
  }

  void write_row(std::string_view key, OptionalRow row) {
    require_coverage({key});
    charge_work(row_read_work + kv::Work(row ? row->size() : 0));
    run_writes_.insert_or_assign(std::string(key), std::move(row));
  }

  const SpeculationSource& source_;
  kv::OperationExecutor& executor_;
  SpeculativeWrites& writes_;
  kv::Work& budget_;
  absl::btree_map<std::string, OptionalRow, std::less<>> run_writes_;
  std::vector<std::string> uncertain_keys_;  // Those that earlier runs wrote.
  std::vector<Choice> choices_;
  std::optional<Refusal> refusal_;
};

}  // namespace

std::optional<SpeculationRefusal> run_speculatively(const proto::Operation& operation,
                                                    const SpeculationSource& source,
                                                    kv::OperationExecutor& executor,
                                                    SpeculativeWrites& writes, kv::Work& budget,
                                                    proto::OperationResult& result) {
  return SpeculativeView(source, executor, writes, budget).run_operation(operation, result);
}

}  // namespace interlock::txn
