// The part of RoundExecutor that runs a round's operations once it has their declared locks.
#include <algorithm>
#include <memory>

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/transaction_service.h"
#include "kv/wire_format.h"
#include "txn/errors.h"
#include "txn/participant/lock_plan.h"
#include "txn/participant/lock_refusal.h"
#include "txn/participant/reservations.h"
#include "txn/participant/round_executor.h"

namespace interlock::txn {
namespace {

// Results are encoded at once while all of them have at most this size.
constexpr std::size_t max_small_encoded_result_bytes = std::size_t{16} << 10;

void add_result(RoundProgress& round, proto::OperationResult result) {
  if (round.parts.has_next_expected_result()) {
    if (!round.parts.validate_result(round.part->operations[round.operation_index], result))
      round.differing_result_number = round.parts.get_differing_result_number();
  } else if (round.result_byte_count <= max_small_encoded_result_bytes) {
    const std::size_t byte_count = result.ByteSizeLong();
    kv::append_varint(round.encoded_result,
                      kv::make_bytes_tag(proto::PartResult::kResultsFieldNumber));
    kv::append_varint(round.encoded_result, byte_count);
    append_measured_message(result, byte_count, round.encoded_result);
  } else {
    *round.result.add_results() = std::move(result);
  }
  ++round.operation_index;
}

const kv::OperationView& get_next_operation(const RoundProgress& round) {
  return round.part->operations[round.operation_index];
}

// True if the next operation must run again, because `run` read the clock before it had its locks.
// Their last holder may have acted on a later time, without a change that validation would find.
// Each run may find rows that have expired since, so only a wait causes any number of runs.
bool needs_later_clock(RoundProgress& round, const OperationRun& run) {
  constexpr int max_clock_rerun_count = 2;
  return get_next_operation(round).samples_clock &&
         (round.result.lock_wait_count() != round.earlier_lock_wait_count ||
          (run.unlocked_key_spaces != 0 && ++round.clock_rerun_count <= max_clock_rerun_count));
}

}  // namespace

bool RoundExecutor::run_next_operation(Branch& branch) {
  RoundProgress& round = *branch.round;
  const kv::OperationView& operation = get_next_operation(round);
  if (branch.workspace->history.is_obsolete(operation)) free_history(*branch.workspace);
  if (operation.program.empty() && round.parts.has_expected_results()) {
    add_result(round, {});
    return true;
  }
  if (const std::optional<Error> error = find_version_error(branch, operation)) {
    *round.result.mutable_error() = kv::encode_error(*error);
    return true;
  }
  if (round.reserving_run) {
    Wakeups wakeups;
    const bool is_confirmed = confirm_run_reservations(branch, lock_table_, wakeups);
    add_wakeups(wakeups);
    const auto run = std::move(round.reserving_run);
    if (is_confirmed) return accept_run(branch, std::move(*run));
  } else if (operation.reservation) {
    Wakeups wakeups;
    if (apply_declared_reservation(branch, lock_table_, wakeups)) {
      executor_.record_reservation(operation.reservation->key);
      proto::OperationResult result;
      result.set_row_count(1);
      add_result(round, std::move(result));
      return true;
    }
    add_wakeups(wakeups);
  }
  if (const auto run = std::move(round.unvalidated_run);
      run && !needs_later_clock(round, *run) &&
      are_reads_current(*run, branch.workspace->locks, rows_)) {
    return accept_run(branch, std::move(*run));
  }
  if (!operation.is_bulk) {
    OperationRun run =
        run_operation_inline(operation, *branch.workspace, rows_, executor_, turn_budget_);
    if (!run.needs_worker || run.has_missing_locks()) return accept_run(branch, std::move(run));
  }
  run_on_worker(branch);
  return false;
}

std::optional<Error> RoundExecutor::find_version_error(const Branch& branch,
                                                       const kv::OperationView& operation) const {
  for (const auto& [key, expected_value] : operation.version_checks) {
    const auto* written = branch.workspace->find_written_row(key, operation);
    if (written != nullptr ? written->value_or("") != expected_value
                           : !rows_.has_value(key, expected_value)) {
      return make_changed_table_error();
    }
  }
  return std::nullopt;
}

void RoundExecutor::run_on_worker(Branch& branch) {
  const kv::OperationView& operation = get_next_operation(*branch.round);
  // Its result and its writes may be large, so it starts only if they could leave again.
  if (worker_operation_count_ >= context_.max_worker_operation_count ||
      context_.is_congested(get_home_site(branch.id)) ||
      (operation.is_bulk && context_.log.is_overloaded())) {
    return apply_backpressure(branch, &RoundExecutor::run_on_worker);
  }
  if (rows_.has_unapplied_writes(branch.workspace->locks)) {
    suspend_round(branch, Suspension::barrier);
    context_.log.append_barrier([this, id = branch.id] {
      if (Branch* waiting = resume_round(id, Suspension::barrier)) run_on_worker(*waiting);
    });
    return;
  }
  auto run = std::make_shared<OperationRun>();
  run_in_background(
      branch, WorkKind::operation,
      [run, &operation, part = branch.round->part, workspace = branch.workspace,
       &store = rows_.get_store(), &executor = executor_] {
        if (!workspace->is_aborted)
          *run = run_operation_on_store(operation, *workspace, store, executor);
      },
      [this, run](Branch& waiting) {
        // An interrupted operation may not have run at all.
        if (waiting.workspace->is_aborted || accept_run(waiting, std::move(*run)))
          continue_round(waiting);
      });
}

void RoundExecutor::wait_for_pending_rows(Branch& branch) {
  if (collect_pending_rows(branch, branches_, context_, rows_.get_store(), executor_)) {
    return continue_round(branch);
  }
  apply_backpressure(branch, &RoundExecutor::wait_for_pending_rows);
}

bool RoundExecutor::accept_run(Branch& branch, OperationRun&& run) {
  RoundProgress& round = *branch.round;
  if (run.needs_pending_rows) {
    await_writers(branch, run, branches_, context_);
    if (collect_pending_rows(branch, branches_, context_, rows_.get_store(), executor_))
      return true;
    apply_backpressure(branch, &RoundExecutor::wait_for_pending_rows);
    return false;
  }
  if (run.has_missing_locks()) {
    begin_claims(round, run);
    plan_missing_locks(branch, std::exchange(run.missing_locks, {}));
    release_unused_assignments(branch, run);
    upgrades_.revise_steps(branch, context_.site);
    round.earlier_lock_wait_count = round.result.lock_wait_count();
    if (run.can_be_validated)
      round.unvalidated_run = std::make_unique<OperationRun>(std::move(run));
    return true;
  }
  const std::size_t result_byte_count = run.result.ByteSizeLong();
  if (round.result_byte_count + result_byte_count > kv::max_transaction_bytes) {
    run.error = make_result_size_error();
  }
  if (!run.reservations.empty()) {
    round.reserving_run = std::make_unique<OperationRun>(std::move(run));
    Wakeups wakeups;
    plan_run_reservations(branch, lock_table_, wakeups);
    add_wakeups(wakeups);
    upgrades_.revise_steps(branch, context_.site);
    return true;
  }
  end_claims(branch);
  branch.workspace->refused_keys.clear();
  round.result_byte_count += result_byte_count;
  round.clock_rerun_count = 0;
  if (run.error) {
    *round.result.mutable_error() = kv::encode_error(*run.error);
    return true;
  }
  if (!run.writes.empty()) {
    const std::size_t open_bytes =
        branch.workspace->get_memory_bytes() + run.writes.get_memory_bytes();
    if (!write_account_.can_open(branch.write_charge, open_bytes)) {
      free_in_background(std::make_shared<WriteBuffer>(std::move(run.writes)));
      listener_.on_round_aborted(
          branch, make_capacity_error(context_.site, "open", WriteAccount::max_open_bytes));
      return false;
    }
    write_account_.set_charge(branch.write_charge, {.open_bytes = open_bytes});
  }
  const kv::OperationView& operation = get_next_operation(round);
  add_result(round, std::move(run.result));
  if (run.writes.is_large()) {
    run_in_background(
        branch, WorkKind::serialization,
        [&operation, part = round.part, workspace = branch.workspace,
         later = std::make_shared<WriteBuffer>(std::move(run.writes))] {
          workspace->merge_writes(std::move(*later), operation);
        },
        [this](Branch& waiting) { continue_round(waiting); });
    return false;
  }
  branch.workspace->merge_writes(std::move(run.writes), operation);
  return true;
}

}  // namespace interlock::txn
