#include "txn/participant/round_executor.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>

#include "base/check.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/transaction_service.h"
#include "txn/errors.h"
#include "txn/participant/lock_plan.h"
#include "txn/participant/lock_refusal.h"
#include "txn/participant/reservations.h"

namespace interlock::txn {
namespace {

using lock::LockMode;
using lock::LockStatus;

// A part that may be declined locks no more rows than this.
constexpr std::size_t max_locked_read_row_count = 4096;
constexpr std::size_t max_reused_part_bytes = 4096;
constexpr std::size_t max_spare_part_count = 64;
// Above these sizes, parsing, encoding and freeing take about a millisecond, and use another
// thread.
constexpr std::size_t max_inline_part_bytes = std::size_t{256} << 10;
constexpr std::size_t max_inline_result_bytes = std::size_t{1} << 20;
// The log and the network do not report when they have capacity again.
constexpr Duration backpressure_poll_interval = 10ms;
// Small records queue behind large ones, so those wait while this much is unapplied.
constexpr std::size_t max_unapplied_log_bytes = std::size_t{8} << 20;
// Two transactions may each be prepared at one site and wait for the WriteAccount of the other.
constexpr Duration seal_timeout = 5s;

bool has_next_operation(const RoundProgress& round) {
  return !round.result.has_error() && round.differing_result_number == 0 &&
         round.operation_index < std::ssize(round.part->operations);
}

bool has_final_writes(const Branch& branch) {
  return branch.round->request.prepare() && !branch.round->result.has_error() &&
         !branch.workspace->writes.empty();
}

}  // namespace

void RoundExecutor::suspend_round(Branch& branch, Suspension reason) {
  CHECK(branch.round->suspension == Suspension::none);
  branch.round->suspension = reason;
}

Error RoundExecutor::make_capacity_error(SiteId site, std::string_view kind,
                                         std::size_t max_bytes) {
  Error error = make_site_error(
      site, fmt::format("has reached its limit of {} MiB for the writes of {} transactions",
                        max_bytes >> 20, kind));
  error.hint = "Retry the transaction, or run fewer large transactions at once.";
  return error;
}

RoundExecutor::RoundExecutor(LeaderContext& context, const BranchMap& branches,
                             lock::LockTable& lock_table, const CommittedRows& rows,
                             const ProvisionalWrites& provisional_writes,
                             kv::OperationExecutor& executor, Listener& listener)
    : context_(context),
      branches_(branches),
      lock_table_(lock_table),
      rows_(rows),
      provisional_writes_(provisional_writes),
      executor_(executor),
      listener_(listener),
      prefetcher_(context, branches, lock_table, rows.get_store(),
                  [this](TransactionId id) {
                    if (Branch* branch = resume_round(id, Suspension::prefetch))
                      start_part(*branch);
                  }),
      waits_(
          context, branches, lock_table, [this](std::string_view key) { return describe_key(key); },
          [this](Branch& branch, const Error& error) { listener_.on_round_aborted(branch, error); },
          std::bind_front(&RoundExecutor::requeue_request, this),
          std::bind_front(&RoundExecutor::skip_predicted_locks, this)) {}

void RoundExecutor::start_round(Branch& branch, proto::Execute request) {
  branch.workspace->is_aborted = false;
  branch.workspace->refused_keys.clear();
  branch.rank = std::min(branch.rank, decode_rank(request.rank()));
  if (has_priority(branch.rank))
    lock_table_.set_priority(branch.id, waits_.get_queue_priority(branch));
  branch.round = std::make_unique_for_overwrite<RoundProgress>();  // Zeroes no inline buffer.
  branch.round->deadline = context_.now + Duration(request.remaining_us());
  branch.round->is_part_predicted = request.has_predicted_locks();
  if (branch.start_time == TimePoint{}) branch.start_time = context_.now;
  branch.round->parts = PartQueue(request);
  branch.round->request = std::move(request);
  end_claims(branch);
  start_next_part(branch, /*is_first=*/true);
}

void RoundExecutor::start_next_part(Branch& branch, bool is_first) {
  RoundProgress& round = *branch.round;
  if (spare_parts_.empty()) {
    round.part = std::make_shared<RunningPart>();
  } else {
    round.part = std::move(spare_parts_.back());
    spare_parts_.pop_back();
  }
  round.part->encoding = round.parts.take_next_part();
  round.part_byte_count = round.part->encoding.size();
  if (round.part_byte_count > max_inline_part_bytes) return start_large_part(branch);
  if (!kv::parse_part(round.part->encoding, *round.part)) return abort_malformed_round(branch);
  // A round may have thousands of parts, which must not take a turn each.
  if (round.part->operations.empty() || (!is_first && !rows_.get_store().needs_prefetch()))
    return start_part(branch);
  suspend_round(branch, Suspension::prefetch);
  prefetcher_.add_part(branch.id);
}

Branch* RoundExecutor::resume_round(TransactionId id, Suspension reason) {
  Branch* branch = find_branch(branches_, id);
  if (branch == nullptr) return nullptr;
  CHECK(branch->round->suspension == reason);
  branch->round->suspension = Suspension::none;
  return branch;
}

void RoundExecutor::run_in_background(Branch& branch, WorkKind kind, std::function<void()> work,
                                      std::function<void(Branch&)> on_done) {
  suspend_round(branch, Suspension::worker);
  // A round with large results keeps its slot, so that those cannot queue for another thread.
  const std::size_t operation_count =
      kind == WorkKind::operation || branch.round->result_byte_count > max_inline_result_bytes ? 1
                                                                                               : 0;
  worker_operation_count_ += operation_count;
  context_.run_in_background(
      kind,
      // If the branch has ended meanwhile, this frees its data on the other thread.
      [work = std::move(work)]() mutable { std::exchange(work, nullptr)(); },
      [this, id = branch.id, operation_count, on_done = std::move(on_done)] {
        worker_operation_count_ -= operation_count;
        if (operation_count > 0) next_resume_time_ = context_.now;
        if (Branch* waiting = resume_round(id, Suspension::worker)) on_done(*waiting);
      });
}

void RoundExecutor::free_in_background(std::shared_ptr<void> object) {
  context_.run_in_background(
      WorkKind::serialization, [object = std::move(object)]() mutable { object.reset(); }, [] {});
}

void RoundExecutor::free_history(Workspace& workspace) {
  WriteHistory history = std::exchange(workspace.history, {});
  if (history.get_memory_bytes() > max_inline_result_bytes)
    free_in_background(std::make_shared<WriteHistory>(std::move(history)));
}

void RoundExecutor::start_part(Branch& branch) {
  plan_declared_locks(branch);
  apply_savepoints(branch);
}

// The other thread plans with a copy of the branch, because the branch may end meanwhile.
void RoundExecutor::start_large_part(Branch& branch) {
  const auto copy = std::make_shared<Branch>();
  copy->workspace = branch.workspace;
  copy->version_keys = branch.version_keys;
  copy->round = std::make_unique<RoundProgress>();
  copy->round->request = branch.round->request;
  copy->round->part = std::move(branch.round->part);
  run_in_background(
      branch, WorkKind::serialization,
      [copy] {
        RunningPart& part = *copy->round->part;
        kv::parse_part(part.encoding, part) ? plan_declared_locks(*copy) : copy->round.reset();
      },
      [this, copy](Branch& waiting) {
        if (!copy->round) return abort_malformed_round(waiting);
        copy->round->deadline = waiting.round->deadline;
        copy->round->part_byte_count = waiting.round->part_byte_count;
        copy->round->parts = std::move(waiting.round->parts);
        waiting.round = std::move(copy->round);
        apply_savepoints(waiting);
      });
}

void RoundExecutor::abort_malformed_round(Branch& branch) {
  listener_.on_round_aborted(branch,
                             Error(error_code::protocol_violation, "a round's part is malformed"));
}

void RoundExecutor::apply_savepoints(Branch& branch) {
  for (const kv::OperationView& operation : branch.round->part->operations)
    branch.precedence = std::max(branch.precedence, operation.precedence);
  upgrades_.revise_steps(branch, context_.site);
  Workspace& workspace = *branch.workspace;
  if (!workspace.undo_log.is_expensive(*branch.round->part, workspace.writes)) {
    revoke_reservations(branch,
                        workspace.undo_log.begin_part(*branch.round->part, workspace.writes));
    return continue_round(branch);
  }
  const auto revoked = std::make_shared<std::vector<std::string>>();
  run_in_background(
      branch, WorkKind::serialization,
      [revoked, workspace = branch.workspace, part = branch.round->part] {
        *revoked = workspace->undo_log.begin_part(*part, workspace->writes);
      },
      [this, revoked](Branch& waiting) {
        revoke_reservations(waiting, *revoked);
        continue_round(waiting);
      });
}

void RoundExecutor::revoke_reservations(Branch& branch, const std::vector<std::string>& keys) {
  Wakeups wakeups;
  for (const std::string& key : keys) revoke_reservation(branch, key, lock_table_, wakeups);
  add_wakeups(wakeups);
}

// Every other suspension ends by itself, and continue_round() then sees the flag.
void RoundExecutor::interrupt_round(Branch& branch) {
  if (!branch.round || branch.round->request.prepare()) return;
  branch.workspace->is_aborted = true;
  if (branch.round->suspension != Suspension::lock_wait) return;
  resume_round(branch.id, Suspension::lock_wait);
  waits_.end_wait(branch);
  add_wakeups(lock_table_.cancel_wait(branch.id));
  continue_round(branch);
}

void RoundExecutor::release_branch(Branch& branch) {
  if (context_.contention.learns_upgrades) upgrades_.record_upgrades(branch);
  if (branch.workspace) branch.workspace->is_aborted = true;
  if (branch.write_charge.open_bytes + branch.write_charge.sealed_bytes > max_inline_result_bytes) {
    free_in_background(std::move(branch.workspace));
  }
  write_account_.set_charge(branch.write_charge, {});
  if (!branch.round) return;
  waits_.end_wait(branch);
  yielded_ids_.erase(branch.id);
  branch.round->waiting_results.release_bytes();  // Another thread may free it after this term.
  if (branch.round->part_byte_count > max_inline_part_bytes)
    free_in_background(std::move(branch.round));
  branch.round.reset();
}

void RoundExecutor::continue_round(Branch& branch) {
  RoundProgress& round = *branch.round;
  CHECK(round.suspension == Suspension::none);
  while (has_next_operation(round)) {
    if (branch.workspace->is_aborted.load(std::memory_order_relaxed)) {
      *round.result.mutable_error() =
          kv::encode_error(Error(error_code::query_canceled, "the statement was canceled"));
    } else if (!acquire_locks(branch) || !run_next_operation(branch)) {
      return;
    }
  }
  finish_part(branch);
}

void RoundExecutor::finish_part(Branch& branch) {
  RoundProgress& round = *branch.round;
  round.differing_result_number = round.parts.get_differing_result_number();
  if (round.differing_result_number != 0) {
    return listener_.on_round_aborted(branch, make_validation_error(context_.site));
  }
  if (!round.parts.has_next_part()) return finish_round(branch);
  std::unique_ptr<RoundProgress> finished =
      std::exchange(branch.round, std::make_unique<RoundProgress>());
  branch.round->request = std::move(finished->request);
  branch.round->parts = std::move(finished->parts);
  branch.round->deadline = finished->deadline;
  finished->waiting_results.release_bytes();
  if (finished->part_byte_count > max_inline_part_bytes) free_in_background(std::move(finished));
  // Starting the next part here would deepen the stack with each one.
  suspend_round(branch, Suspension::next_turn);
  yielded_ids_.insert(branch.id);
}

// Encodes the result and, in the last round, the writes.
void RoundExecutor::finish_round(Branch& branch) {
  RoundProgress& round = *branch.round;
  if (round.result.has_error()) {
    Wakeups wakeups;
    revoke_unused_reservations(branch, lock_table_, wakeups);
    add_wakeups(wakeups);
  }
  const bool is_sealing = has_final_writes(branch);
  if (is_sealing && branch.workspace->history.get_memory_bytes() != 0)
    free_history(*branch.workspace);
  if (is_sealing && !charge_sealed_writes(branch)) return;
  if (round.part_byte_count <= max_inline_part_bytes &&
      round.result_byte_count <= max_inline_result_bytes &&
      !(is_sealing && branch.workspace->writes.is_large())) {
    append_message(round.result, round.encoded_result);
    // A worker may not have released its reference yet.
    if (round.part_byte_count <= max_reused_part_bytes && round.part.use_count() == 1 &&
        spare_parts_.size() < max_spare_part_count) {
      spare_parts_.push_back(std::move(round.part));
    }
    round.part.reset();
    return report_result(branch);
  }
  const auto result = std::make_shared<proto::PartResult>(std::move(round.result));
  const auto encoded_result = std::make_shared<std::string>(std::move(round.encoded_result));
  round.result.Clear();
  if (result->has_error()) *round.result.mutable_error() = result->error();
  run_in_background(
      branch, WorkKind::serialization,
      [result, encoded_result, is_sealing, workspace = branch.workspace,
       part = std::move(round.part)] {
        append_message(*result, *encoded_result);
        if (is_sealing) workspace->writes.encode_writes();
      },
      [this, encoded_result](Branch& waiting) {
        waiting.round->encoded_result = std::move(*encoded_result);
        report_result(waiting);
      });
}

// Returns false if the round waits for capacity, or has been aborted.
bool RoundExecutor::charge_sealed_writes(Branch& branch) {
  const std::size_t byte_count = branch.workspace->writes.get_byte_count();
  if (write_account_.can_seal(byte_count)) {
    write_account_.set_charge(branch.write_charge, {.sealed_bytes = byte_count});
    if (byte_count > WriteAccount::max_small_transaction_bytes) large_seal_time_ = context_.now;
    return true;
  }
  TimePoint& deadline = branch.round->seal_deadline;
  deadline = std::min(deadline, context_.now + seal_timeout);
  // While other large transactions are admitted, the queue is only slow.
  if (context_.now <
      std::max(deadline, std::min(large_seal_time_ + seal_timeout, branch.round->deadline))) {
    apply_backpressure(branch, &RoundExecutor::finish_round);
  } else {
    listener_.on_round_aborted(branch, make_capacity_error(context_.site, "committing and in-doubt",
                                                           WriteAccount::max_sealed_bytes));
  }
  return false;
}

void RoundExecutor::report_result(Branch& branch) {
  const std::size_t byte_count = branch.write_charge.sealed_bytes;
  const bool is_large = byte_count > WriteAccount::max_small_transaction_bytes;
  if ((is_large && (context_.now < next_large_record_time_ ||
                    context_.log.get_unapplied_bytes() > max_unapplied_log_bytes)) ||
      !context_.log.admit_write(byte_count)) {
    return apply_backpressure(branch, &RoundExecutor::report_result);
  }
  // The coordinator proposes a home site's writes a little later. A nanosecond a byte covers that.
  if (is_large) next_large_record_time_ = context_.now + Duration(byte_count / 1000);
  suspend_round(branch, Suspension::reply);
  listener_.on_round_finished(branch);
}

bool RoundExecutor::acquire_locks(Branch& branch) {
  RoundProgress& round = *branch.round;
  while (round.next_step < round.steps.size() || plan_lock_group(branch)) {
    // Other claims would skip those rows, although no claim returns them.
    if (round.is_group_step && !round.claimed_keys.empty() &&
        round.lock_groups->covers_other_rows()) {
      Error error(
          error_code::program_limit_exceeded,
          fmt::format("SKIP LOCKED needs more than {} locks on non-adjacent rows at one site",
                      LockGroups::max_exact_lock_count));
      error.hint = "Claim the rows with LIMIT, in several transactions.";
      *round.result.mutable_error() = kv::encode_error(error);
      round.is_group_step = false;
      free_in_background(std::move(round.lock_groups));
      finish_part(branch);
      return false;
    }
    if (round.steps.size() > max_bulk_lock_count_per_turn || round.is_group_step ||
        (has_lock_turn_ended_ && round.steps[round.next_step].reservation != nullptr)) {
      if (turn_lock_budget_ == 0) {
        suspend_round(branch, Suspension::next_turn);
        yielded_ids_.insert(branch.id);
        return false;
      }
      --turn_lock_budget_;
    }
    LockStep& step = round.steps[round.next_step];
    if (waits_.prioritize_table_lock(branch, step.request)) {
      lock_table_.set_priority(branch.id, waits_.get_queue_priority(branch));
    }
    // Both consume is_step_counted, so a step may use only one of them.
    if (!(round.part->may_decline ? check_small_read(branch) : choose_range_mode(branch)))
      return false;
    const LockStatus status = request_lock(branch, step);
    if (status == LockStatus::waiting && round.part->may_decline) {
      add_wakeups(lock_table_.cancel_wait(branch.id));
      decline_round(branch);
      return false;
    }
    if (status == LockStatus::waiting && round.is_group_step && round.lock_groups->split_group()) {
      add_wakeups(lock_table_.cancel_wait(branch.id));
      ++round.next_step;
      continue;
    }
    if (is_claim_step(round)) {
      if (status == LockStatus::waiting) {
        skip_claim(branch, lock_table_.get_blocking_holders(branch.id), branches_);
        add_wakeups(lock_table_.cancel_wait(branch.id));
        continue;
      }
      record_claim(branch);
    }
    if (status == LockStatus::waiting &&
        (round.refuses_waits || round.part->operations[step.operation_index].refuses_waits)) {
      add_wakeups(lock_table_.cancel_wait(branch.id));
      *round.result.mutable_error() = kv::encode_error(Error(
          error_code::lock_not_available, fmt::format("could not obtain lock on {}relation \"{}\"",
                                                      step.request.is_logged ? "" : "row in ",
                                                      describe_key(step.request.key).table_name)));
      finish_part(branch);
      return false;
    }
    if (status == LockStatus::waiting) {
      suspend_round(branch, Suspension::lock_wait);
      if (reserve_waiting_results(branch))
        waits_.begin_wait(branch, round.request.other_lock_count() + get_row_lock_count(branch));
      return false;
    }
    finish_lock_step(branch, status);
  }
  if (round.lock_groups) free_in_background(std::move(round.lock_groups));
  return true;
}

void RoundExecutor::requeue_request(Branch& branch, lock::Priority priority) {
  add_wakeups(lock_table_.cancel_wait(branch.id));
  lock_table_.set_priority(branch.id, priority);
  const LockStatus status = request_lock(branch, branch.round->steps[branch.round->next_step]);
  CHECK(status == LockStatus::waiting);
}

void RoundExecutor::skip_predicted_locks(Branch& branch) {
  resume_round(branch.id, Suspension::lock_wait);
  waits_.end_wait(branch);
  add_wakeups(lock_table_.cancel_wait(branch.id));
  branch.round->next_step = branch.round->steps.size();
  continue_round(branch);
}

LockStatus RoundExecutor::request_lock(const Branch& branch, LockStep& step) {
  lock::LockRequest& request = step.request;
  if (step.reservation != nullptr) {
    return lock_table_.acquire_reservation(branch.id, request.key, step.reservation->reservation);
  }
  // The counters of a program's reservation are locked only once it is granted. Refused ones go on
  // to read them, and would otherwise deadlock with each other.
  request.mode = request.mode.omit_reservation();
  if (std::string row; step.is_exclusive_if_absent && !rows_.read_row(request.key, row)) {
    request.mode = LockMode::exclusive;
  }
  return lock_table_.acquire_lock(branch.id, request);
}

// An UPDATE that turns out to be large needs whole rows. Two such statements may both hold the lock
// to assign their columns, so each gives that up first, or they would deadlock.
void RoundExecutor::release_unused_assignments(Branch& branch, OperationRun& run) {
  Workspace& workspace = *branch.workspace;
  const auto release_lock = [&](const lock::LockRequest& held) {
    if (held.mode.covers(LockMode::for_update) ||
        workspace.writes.has_write(held.key, held.end_key))
      return false;
    workspace.locks.remove_assignments(held.key, held.end_key);
    run.can_be_validated = false;  // It may have relied on that lock.
    return true;
  };
  for (const LockStep& step : branch.round->steps) {
    const lock::LockRequest& request = step.request;
    if (request.mode.covers(LockMode::for_update) && request.mode != LockMode::exclusive &&
        !workspace.locks.get_access(request.key).assigns.empty()) {
      add_wakeups(lock_table_.release_assignments(branch.id, request, release_lock));
    }
  }
}

// Counts the rows of a range before it is locked, so that a large read never holds up a writer.
bool RoundExecutor::check_small_read(Branch& branch) {
  RoundProgress& round = *branch.round;
  const lock::LockRequest& request = round.steps[round.next_step].request;
  if (round.counted_row_count + round.steps.size() > max_locked_read_row_count) {
    decline_round(branch);
    return false;
  }
  if (request.end_key.empty() || std::exchange(round.is_step_counted, false)) return true;
  count_step_rows(branch, round.counted_row_count + 1, max_locked_read_row_count);
  return false;
}

// An UPDATE of many rows will need them whole. To lock their columns first would make it wait
// twice. Returns false if the round is suspended.
bool RoundExecutor::choose_range_mode(Branch& branch) {
  RoundProgress& round = *branch.round;
  auto& [key, end_key, mode, is_logged] = round.steps[round.next_step].request;
  if (end_key.empty() || mode.is_read_only() || mode.covers(LockMode::for_update)) return true;
  if (!std::exchange(round.is_step_counted, false)) {
    count_step_rows(branch, 0, max_updated_row_count);
    return false;
  }
  if (round.counted_row_count > max_updated_row_count) {
    mode = mode.replace_reservation() | LockMode::for_update;
  }
  return true;
}

void RoundExecutor::count_step_rows(Branch& branch, std::size_t initial_count,
                                    std::size_t max_count) {
  const lock::LockRequest& request = branch.round->steps[branch.round->next_step].request;
  const auto row_count = std::make_shared<std::size_t>(initial_count);
  run_in_background(
      branch, WorkKind::prefetch,
      [row_count, max_count, &store = rows_.get_store(),
       range = kv::KeyRange{std::string(request.key), std::string(request.end_key)}] {
        store.scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view, std::string_view) {
          return ++*row_count <= max_count;
        });
      },
      [this, row_count](Branch& waiting) {
        waiting.round->counted_row_count = *row_count;
        waiting.round->is_step_counted = true;
        continue_round(waiting);
      });
}

void RoundExecutor::decline_round(Branch& branch) {
  *branch.round->result.mutable_error() =
      kv::encode_error(Error(declined_read_code, "the read should use a snapshot"));
  finish_part(branch);
}

void RoundExecutor::finish_lock_step(Branch& branch, LockStatus status) {
  RoundProgress& round = *branch.round;
  const LockStep& step = round.steps[round.next_step++];
  const lock::LockRequest& request = step.request;
  // Another site commits the intents before it handles the reply.
  if (get_home_site(branch.id) == context_.site) {
    lock::LockRequest granted = request;
    if (step.reservation != nullptr) granted.mode |= step.reservation->reservation.get_access();
    branch.required_index =
        std::max(branch.required_index, provisional_writes_.find_required_index(granted));
  }
  if (step.reservation != nullptr) {
    step.reservation->is_granted = status == LockStatus::granted;
    return;
  }
  CHECK(status == LockStatus::granted);
  if (request.is_logged) branch.version_keys.emplace_back(request.key);
  branch.workspace->locks.add_lock(request.key, request.end_key, request.mode);
}

void RoundExecutor::apply_backpressure(Branch& branch, RoundStep retry) {
  suspend_round(branch, Suspension::backpressure);
  if (reserve_waiting_results(branch)) delayed_rounds_.push_back({branch.id, retry});
}

bool RoundExecutor::reserve_waiting_results(Branch& branch) {
  RoundProgress& round = *branch.round;
  std::size_t byte_count = round.result_byte_count;
  if (round.unvalidated_run) byte_count += round.unvalidated_run->result.data().size();
  if (round.reserving_run) byte_count += round.reserving_run->result.data().size();
  const std::optional<Error> error = round.waiting_results.reserve_bytes(context_, byte_count);
  if (error) listener_.on_round_aborted(branch, *error);
  return !error;
}

// A round that is still delayed queues again, in the same order. Those with large results go first,
// or each new round would add its results before any could release them.
void RoundExecutor::resume_delayed_rounds() {
  next_resume_time_ = context_.now + backpressure_poll_interval;
  std::ranges::stable_partition(delayed_rounds_, [this](const DelayedRound& delayed) {
    const Branch* branch = find_branch(branches_, delayed.id);
    return branch != nullptr && branch->round->result_byte_count > max_small_result_bytes;
  });
  for (const auto& [id, retry] : std::exchange(delayed_rounds_, {})) {
    if (Branch* branch = resume_round(id, Suspension::backpressure)) (this->*retry)(*branch);
  }
}

void RoundExecutor::add_wakeups(const std::vector<lock::Wakeup>& wakeups) {
  for (const lock::Wakeup& wakeup : wakeups) {
    Branch& branch = *resume_round(wakeup.transaction, Suspension::lock_wait);
    waits_.end_wait(branch, /*is_granted=*/true);
    suspend_round(branch, Suspension::lock_wakeup);
    wakeups_.push_back(wakeup);
  }
}

void RoundExecutor::run_pending_work() {
  turn_budget_ = max_inline_work_per_turn;
  turn_lock_budget_ = max_bulk_lock_count_per_turn;
  has_lock_turn_ended_ = false;
  while (turn_lock_budget_ > 0 && !yielded_ids_.empty()) {
    const TransactionId id = yielded_ids_.extract(yielded_ids_.begin()).value();
    Branch& branch = *resume_round(id, Suspension::next_turn);
    if (branch.round->part) {
      continue_round(branch);
    } else {
      --turn_lock_budget_;
      start_next_part(branch, /*is_first=*/false);
    }
  }
  prefetcher_.run_pending_work();
  if (!delayed_rounds_.empty() && context_.now >= next_resume_time_) resume_delayed_rounds();
  while (get_next_wait_deadline() <= context_.now) {
    if (wakeups_.empty()) {
      waits_.run_next_timer();
      continue;
    }
    const lock::Wakeup wakeup = wakeups_.front();
    wakeups_.pop_front();
    if (Branch* branch = resume_round(wakeup.transaction, Suspension::lock_wakeup)) {
      finish_lock_step(*branch, wakeup.status);
      continue_round(*branch);
    }
  }
}

TimePoint RoundExecutor::get_next_deadline() const {
  if (!yielded_ids_.empty() || prefetcher_.has_pending_work()) return TimePoint::min();
  return std::min(get_next_wait_deadline(),
                  delayed_rounds_.empty() ? TimePoint::max() : next_resume_time_);
}

TimePoint RoundExecutor::get_next_wait_deadline() const {
  if (!wakeups_.empty()) return TimePoint::min();
  return waits_.get_next_deadline();
}

std::size_t RoundExecutor::get_row_lock_count(const Branch& branch) const {
  const std::size_t lock_count = lock_table_.get_lock_count(branch.id);
  return lock_count - std::min(lock_count, branch.version_keys.size());
}

kv::KeyDescription RoundExecutor::describe_key(std::string_view key) const {
  return executor_.describe_key(key, rows_.get_store());
}

}  // namespace interlock::txn
