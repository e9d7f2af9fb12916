#include "txn/participant/precomputed_round.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "txn/participant/lock_plan.h"
#include "txn/participant/reservations.h"

namespace interlock::txn {
namespace {

constexpr std::size_t max_step_count = 64;
constexpr std::size_t max_output_bytes = std::size_t{16} << 10;
constexpr kv::Work max_work = std::chrono::milliseconds(2);

// Serves copied rows, and lists those that are read.
class RecordingReader final : public kv::RowReader {
 public:
  RecordingReader(std::span<const CopiedRow> rows, PrecomputedRound& output)
      : rows_(rows), output_(output) {}

  const CopiedRow* find_row(std::string_view key) const {
    const auto found = std::ranges::lower_bound(rows_, key, {}, &CopiedRow::key);
    return found != rows_.end() && found->key == key ? &*found : nullptr;
  }
  // True if it has answered a read for which it had no copy.
  bool has_missed() const { return has_missed_; }

  bool read_row(std::string_view key, std::string& row) const override {
    const CopiedRow* copy = find_row(key);
    has_missed_ = has_missed_ || copy == nullptr;
    if (copy == nullptr) return false;
    if (std::ranges::count(output_.reads, key, &CopiedRow::key) == 0)
      output_.reads.push_back(*copy);
    if (copy->row) row = *copy->row;
    return copy->row.has_value();
  }
  void scan_rows(const kv::KeyRange&, kv::ScanOrder, kv::RowVisitor) const override {
    has_missed_ = true;
  }
  void scan_partitions(const kv::KeyRange&, std::size_t, kv::PartitionVisitor) const override {
    has_missed_ = true;
  }

 private:
  std::span<const CopiedRow> rows_;
  PrecomputedRound& output_;
  mutable bool has_missed_ = false;
};

// Follows RoundExecutor on the path on which nothing waits, is refused or fails. Its methods return
// false wherever the round would leave that path.
class Precomputation {
 public:
  Precomputation(std::shared_ptr<proto::Part> part, std::span<const CopiedRow> rows,
                 kv::OperationExecutor& executor, PrecomputedRound& output)
      : executor_(executor), output_(output), reader_(rows, output), rows_(reader_) {
    branch_.workspace = std::make_shared<Workspace>();
    branch_.round = std::make_unique<RoundProgress>();
    branch_.round->part = std::move(part);
  }

  bool run_round(PartQueue& parts) {
    RoundProgress& round = *branch_.round;
    if (round.part->may_decline()) return false;
    plan_declared_locks(branch_);
    if (round.steps.size() > max_step_count) return false;
    branch_.workspace->locks.reserve_keys(round.steps.size());
    if (!std::ranges::all_of(round.steps, [this](LockStep& step) { return assume_grant(step); }))
      return false;
    output_.declared_step_count = output_.steps.size();
    for (const proto::Operation& operation : round.part->operations()) {
      if (!run_operation(operation) || reader_.has_missed()) return false;
    }
    if (parts.remove_expected_results(*round.part, round.result) != 0) return false;

    output_.encoded_result = serialize_message(round.result);
    output_.writes = std::move(branch_.workspace->writes);
    output_.writes.encode_writes();
    // Only now has `reservations` stopped moving.
    auto* reservation = output_.reservations.begin();
    for (LockStep& step : output_.steps) {
      if (step.reservation != nullptr) step.reservation = reservation++;
    }
    return output_.steps.size() <= max_step_count &&
           output_.encoded_result.size() + output_.writes.get_byte_count() <= max_output_bytes;
  }

 private:
  // `step` is for one row.
  bool add_step(LockStep step) {
    const CopiedRow* copy = reader_.find_row(step.request.key);
    if (copy == nullptr) return false;
    step.request.key = copy->key;
    if (step.reservation != nullptr) {
      output_.reservations.emplace_back().reservation = step.reservation->reservation;
    }
    output_.steps.push_back(step);
    return true;
  }

  bool assume_grant(LockStep& step) {
    if (!step.request.end_key.empty() || !add_step(step)) return false;
    if (step.reservation != nullptr) {
      step.reservation->is_granted = true;
      return true;
    }
    resolve_lock_mode(step, rows_);
    branch_.workspace->locks.add_lock(step.request.key, {}, step.request.mode);
    return true;
  }

  bool run_operation(const proto::Operation& operation) {
    RoundProgress& round = *branch_.round;
    Workspace& workspace = *branch_.workspace;
    if (operation.is_bulk() || !executor_.is_pure(operation) ||
        !has_current_versions(operation, workspace, rows_)) {
      return false;
    }
    if (operation.has_reservation()) {
      PlannedReservation* declared = find_declared_grant(round);
      if (declared == nullptr || !try_apply_reservation(branch_, *declared)) return false;
      round.result.add_results()->set_row_count(1);
      return true;
    }
    OperationRun run = run_operation_inline(operation, workspace, rows_, executor_, work_budget_);
    if (run.error || run.needs_worker || !run.missing_locks.empty()) return false;
    for (PlannedReservation& planned : run.reservations) {
      // The lock table must get the reservations of one key in the order of their operations.
      if (std::ranges::count(round.declared_reservations, planned.key, &PlannedReservation::key) !=
              0 ||
          !add_step({{planned.key, {}, planned.reservation.get_access()}, 0, &planned})) {
        return false;
      }
      workspace.record_reservation(planned.key);
    }
    *round.result.add_results() = std::move(run.result);
    workspace.merge_writes(std::move(run.writes));
    return true;
  }

  kv::OperationExecutor& executor_;
  PrecomputedRound& output_;
  const RecordingReader reader_;
  const CommittedRows rows_;
  Branch branch_;
  kv::Work work_budget_ = max_work;
};

}  // namespace

bool PrecomputedRound::are_reads_current(const CommittedRows& rows) const {
  thread_local std::string row;
  return std::ranges::all_of(reads, [&](const CopiedRow& read) {
    return rows.read_row(read.key, row) ? read.row == row : !read.row.has_value();
  });
}

bool precompute_round(std::shared_ptr<proto::Part> part, PartQueue parts,
                      std::span<const CopiedRow> rows, kv::OperationExecutor& executor,
                      PrecomputedRound& output) {
  return Precomputation(std::move(part), rows, executor, output).run_round(parts);
}

}  // namespace interlock::txn
