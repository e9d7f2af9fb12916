#include "sql/session/scheduler.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/deque.h"
#include "kv/error_conversion.h"
#include "sql/session/notifications.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

using State = PendingStatement::State;

// These bound the memory that pending statements hold.
constexpr std::size_t max_pending_statement_count = 1000;
constexpr std::size_t max_pending_row_count = 1000;
constexpr std::size_t max_checked_statement_count = 8;

Error make_lost_attempt_error(const Error& cause) {
  Error error(cause.is_retryable() ? cause.code : error_code::in_failed_sql_transaction,
              "cannot roll back to the savepoint, because the whole transaction was aborted");
  error.detail = "It was aborted by this error: " + cause.message;
  error.hint = "Roll back the whole transaction.";
  return error;
}

// True if a later statement may start.
bool is_joinable(const PendingStatement& statement) {
  return statement.get_state() == State::succeeded ||
         (statement.get_state() == State::awaiting_round &&
          statement.get_continuation() != Continuation::more_rounds);
}

// True for an error, or a write that changed no row. A client may act on it without a COMMIT, so it
// must not rest on speculative results, even if only the gateway's part of a plan derived it.
bool has_negative_result(PendingStatement& statement) {
  return statement.get_state() == State::failed || statement.get_result().next_row_error ||
         (statement.get_state() == State::succeeded && statement.counts_written_rows() &&
          statement.get_result().row_count == 0 && statement.get_result().rows.size() == 0);
}

}  // namespace

void Scheduler::start_statement(std::shared_ptr<const Statement> statement, Row parameters,
                                bool is_whole_transaction, Cursor* cursor) {
  const bool is_write = statement->get_description().effect != StatementEffect::read;
  has_written_ = has_written_ || is_write;
  has_schema_change_ |= statement->get_description().effect == StatementEffect::schema_change;
  if (next_round_.is_paged() && (is_write || statements_.back()->may_write()))
    next_round_.disable_paging();
  statements_.push_back(
      std::make_unique<PendingStatement>(session_, next_round_, std::move(statement),
                                         std::move(parameters), is_whole_transaction, cursor));
}

// The attempt is serializable, so a second read of the same definitions could not differ.
bool Scheduler::record_definition_check(const std::shared_ptr<const Statement>& statement) {
  if (std::ranges::find(checked_statements_, statement) != checked_statements_.end()) return false;
  if (checked_statements_.size() < max_checked_statement_count)
    checked_statements_.push_back(statement);
  return true;
}

void Scheduler::resume_statement(std::unique_ptr<PendingStatement> statement) {
  statements_.emplace_back(std::move(statement))->resume();
}

void Scheduler::end_client_steps() {
  is_in_client_step_ = false;
  statement_timer_ = {};
  statement_deadline_ = TimePoint::max();
  cancel_reason_.reset();
}

void Scheduler::begin_client_step() {
  if (has_unfinished_statement()) return;
  end_client_steps();
  is_in_client_step_ = true;
  const Duration timeout = session_.get_settings().get_statement_timeout();
  if (timeout == 0s) return;
  statement_deadline_ = std::min(session_.get_engine().environment.get_time() + timeout,
                                 can_restart_ ? inherited_statement_deadline_ : TimePoint::max());
  statement_timer_ = session_.get_engine().timers.start_timer(statement_deadline_, [this] {
    cancel(Error(error_code::query_canceled, "canceling statement due to statement timeout"));
  });
}

bool Scheduler::can_start_statement() const {
  if (statements_.empty()) return true;
  if (statements_.size() >= max_pending_statement_count || unresumed_count_ != 0) return false;
  PendingStatement& last = *statements_.back();
  return is_joinable(*statements_.front()) && is_joinable(last) &&
         (statements_.size() == 1 || last.get_result().rows.size() < max_pending_row_count);
}

bool Scheduler::can_commit_with_round() const {
  // After an error the client may roll back to a savepoint, so no site may have prepared.
  if (rollback_tracker_.has_savepoints()) return !has_unfinished_statement();
  // The commit of a read-only transaction only releases locks, so an error may still follow it.
  if (next_round_.is_paged() && !is_commit_observable()) return false;
  return std::ranges::all_of(statements_, [&](const auto& statement) {
    if (statement->get_state() != State::awaiting_round) {
      return statement->get_state() == State::succeeded;
    }
    return statement->get_continuation() == Continuation::cannot_fail ||
           (statement->get_continuation() == Continuation::may_fail && !is_commit_observable());
  });
}

bool Scheduler::has_unfinished_statement() const {
  if (statements_.empty()) return false;
  return !next_round_.is_empty() || statements_.front()->get_state() != State::succeeded ||
         statements_.back()->get_state() != State::succeeded;
}

Task<> Scheduler::run_dependencies() {
  while (!can_start_statement()) {
    co_await start_request(true);
    deliver_results(true);
  }
}

Task<> Scheduler::finish_statements(bool withholds_last_result) {
  Task<> request = serve_inline_requests(withholds_last_result);
  return request ? await_requests(std::move(request), withholds_last_result) : Task<>();
}

Task<> Scheduler::await_requests(Task<> request, bool withholds_last_result) {
  for (; request; request = serve_inline_requests(withholds_last_result)) {
    co_await request;
    deliver_results(withholds_last_result);
  }
}

// Returns the first request that needs a coroutine, or an empty task once the statements are done.
Task<> Scheduler::serve_inline_requests(bool withholds_last_result) {
  const auto needs_request = [this] {
    return has_unfinished_statement() || needs_validation() || needs_catalog_confirmation();
  };
  do {
    if (Task<> request = needs_request() ? start_request(withholds_last_result) : Task<>())
      return request;
    deliver_results(withholds_last_result);
  } while (needs_request());
  if (!withholds_last_result || statements_.empty()) return {};
  CHECK(statements_.size() == 1);
  withheld_statement_ = std::move(statements_.front());
  statements_.clear();
  return {};
}

void Scheduler::release_last_result() {
  if (withheld_statement_) statements_.push_front(std::move(withheld_statement_));
}

bool Scheduler::needs_validation() const {
  return speculative_sites_ != 0 && !statements_.empty() &&
         has_negative_result(*statements_.front());
}

// A round without operations validates the speculative results of the pending statements.
Task<> Scheduler::validate_speculation(bool checks_locks) {
  kv::Round empty_round;
  empty_round.checks_locks = checks_locks;
  empty_round.record_outcome = is_id_revealed_;
  Result<proto::RoundResult> result = co_await run_attempt_round(std::move(empty_round));
  speculative_sites_ = 0;
  if (!result.has_value()) report_failure(result.error());
}

bool Scheduler::has_outstanding_locks() const {
  return has_speculated_locks_ || std::ranges::any_of(statements_, [](const auto& statement) {
           return statement->get_state() == State::awaiting_round && statement->may_write();
         });
}

Task<> Scheduler::acquire_outstanding_locks() {
  if (has_speculated_locks_) co_await lock_speculative_results();
  has_speculated_locks_ = false;
}

Task<> Scheduler::commit(bool withholds_last_result) {
  release_last_result();
  // They may precede this attempt.
  has_written_ = has_written_ || has_unsent_notifications();
  while (!can_commit_with_round()) {
    co_await start_request(withholds_last_result);
    deliver_results(withholds_last_result);
  }
  if (has_unsent_notifications()) {
    SiteOperation operation =
        session_.get_transaction().find_notifications()->make_send_operation();
    notification_range_ = next_round_.add_operations({&operation, 1});
  }
  if (next_round_.is_empty() && needs_catalog_confirmation()) co_await confirm_catalog();
  if (next_round_.is_empty()) deliver_results(withholds_last_result);
  if (statements_.empty()) end_client_steps();  // A commit by itself is not interrupted.
  if (has_sent_round_ && next_round_.is_empty() && withholds_last_result &&
      !is_commit_observable() && !has_speculated_) {
    // Every result has been validated, so this round only releases locks, and cannot change them.
    kv::Round round;
    round.commit = true;
    transaction_->run_round(std::move(round), [](const Result<proto::RoundResult>&) {});
  } else if (has_sent_round_ || !next_round_.is_empty()) {
    next_round_.disable_paging();
    if (is_commit_observable()) session_.get_client().prepare_commit();
    co_await run_merged_round(true);
  }
  try {
    deliver_results(false);
    if (!statements_.empty()) co_await finish_statements();
  } catch (const Error&) {
    // The delivery of an earlier result can fail too, and its error would claim an abort.
    if (unknown_outcome_) throw Error(*unknown_outcome_);
    throw;
  }
  abort();
}

bool Scheduler::has_unsent_notifications() const {
  const Notifications* notifications = session_.get_transaction().find_notifications();
  return notifications != nullptr && notifications->has_unsent_notifications();
}

Task<bool> Scheduler::end_attempt(bool should_commit) {
  CHECK(statements_.size() == 1);
  CHECK(next_round_.is_empty());
  const bool commits_writes = should_commit && has_sent_round_ && is_commit_observable();
  kv::Round round;
  round.commit = should_commit;
  round.record_outcome = is_id_revealed_;
  // The procedure may act on what a transaction has read, even after its rollback.
  speculative_sites_ = has_speculated_ ? ~std::uint64_t{0} : 0;
  if (commits_writes) session_.get_client().prepare_commit();
  if (commits_writes || has_speculated_) {
    const Result<proto::RoundResult> result = co_await run_attempt_round(std::move(round));
    if (!result.has_value()) throw Error(result.error());
    for (const proto::PartResult& part : result->parts()) {
      if (part.has_error()) throw kv::decode_error(part.error());
    }
  }
  release_attempt();
  speculative_sites_ = 0;
  has_speculated_ = has_speculated_locks_ = is_id_revealed_ = can_restart_ = false;
  rollback_tracker_.reset_sites();
  statement_numbers_.reset_sites();
  co_return commits_writes;
}

// The task may be empty. deliver_results() follows it.
Task<> Scheduler::start_request(bool withholds_last_result) {
  PendingStatement* last = statements_.empty() ? nullptr : statements_.back().get();
  if (needs_validation()) return validate_speculation();
  if (last != nullptr && last->get_state() == State::awaiting_task &&
      last->get_task_order() == PendingStatement::TaskOrder::before_next_round) {
    return run_requested_task(*last);
  }
  if (!next_round_.is_empty()) return run_merged_round(false);
  if (needs_catalog_confirmation()) return confirm_catalog();
  deliver_results(withholds_last_result);
  if (!statements_.empty() && statements_.front()->get_state() == State::awaiting_task &&
      !needs_catalog_confirmation()) {
    return run_requested_task(*statements_.front());
  }
  return {};
}

Task<> Scheduler::run_requested_task(PendingStatement& statement) {
  task_position_ = statement.get_position();
  return statement.run_requested_task();
}

kv::Transaction& Scheduler::get_attempt() {
  if (!transaction_) {
    transaction_ = session_.get_engine().transactions.begin_transaction(session_.get_process_id());
    start_time_ = session_.get_engine().environment.get_time();
  }
  return *transaction_;
}

Error Scheduler::make_deadline_error() {
  return kv::make_deadline_error(get_deadline() - start_time_);
}

TimePoint Scheduler::get_deadline() {
  if (is_deadline_suspended_) return TimePoint::max();
  get_attempt();
  const Settings& settings = session_.get_settings();
  const Duration timeout = settings.get_transaction_timeout();
  if (timeout != 0s) {
    return start_time_ + (has_written_ ? std::min(timeout, kv::transaction_timeout) : timeout);
  }
  const TransactionModes modes = settings.get_transaction_modes();
  return modes.is_read_only && modes.is_deferrable && !has_written_
             ? TimePoint::max()
             : start_time_ + kv::transaction_timeout;
}

void Scheduler::deliver_results(bool withholds_last_result) {
  while (!statements_.empty()) {
    PendingStatement& first = *statements_.front();
    if (first.get_state() == State::has_results) {
      --unresumed_count_;
      first.resume();
    }
    if (needs_validation() || needs_catalog_confirmation()) return;
    if (first.get_state() == State::failed) report_failure(first.get_error());
    if (first.get_state() != State::succeeded) return;
    if (withholds_last_result && statements_.size() == 1) return;
    if (first.has_run_round()) can_restart_ = false;
    session_.get_transaction_catalog().record_delivery(first.get_position(), first.has_run_round());
    if (Notifications* notifications = session_.get_transaction().find_notifications())
      notifications->record_delivery(first.get_position());
    if (Cursor* cursor = first.get_cursor()) {
      const StatementResult page = std::move(first.get_result());
      const bool is_suspended = first.is_suspended();
      std::unique_ptr<PendingStatement> statement = std::move(statements_.front());
      statements_.pop_front();
      cursor->add_page(page, is_suspended ? std::move(statement) : nullptr);
      continue;
    }
    try {
      if (!first.get_description().is_internal)
        session_.get_client().deliver_result(first.get_description(),
                                             std::move(first.get_result()));
    } catch (const Error& error) {
      report_failure(error);  // Otherwise the statement would be delivered again, without rows.
    }
    pop_front_in_place(statements_);
  }
  speculative_sites_ = 0;
}

void Scheduler::report_failure(const Error& error) {
  has_thrown_ = true;
  // A retryable reason would deny what the statement's own transactions have committed.
  if (!cancel_reason_ || error.code != error_code::query_canceled) throw Error(error);
  if (has_autonomous_commit_ && cancel_reason_->is_retryable())
    throw Error(error_code::statement_completion_unknown, cancel_reason_->message);
  throw Error(*cancel_reason_);
}

bool Scheduler::is_failure_local() const {
  return statements_.empty() || !statements_.front()->has_run_round();
}

void Scheduler::discard_statements() {
  statements_.clear();
  withheld_statement_.reset();
  checked_statements_.clear();
  unresumed_count_ = 0;
  speculative_sites_ = 0;
  has_thrown_ = false;
  if (!next_round_.is_empty()) next_round_ = {};
  notification_range_.reset();
  end_client_steps();
}

void Scheduler::release_attempt() {
  transaction_.reset();
  checked_statements_.clear();
  has_sent_round_ = false;
  has_schema_lock_ = false;
}

void Scheduler::abort() {
  discard_statements();
  release_attempt();
  has_written_ = is_deadline_suspended_ = is_job_statement_ = false;
  has_speculated_ = has_speculated_locks_ = false;
  can_restart_ = true;
  has_autonomous_commit_ = has_schema_change_ = false;
  inherited_statement_deadline_ = TimePoint::max();
  is_id_revealed_ = false;
  has_attempt_ended_ = false;
  has_committed_ = false;
  unknown_outcome_.reset();
  rollback_tracker_.reset_sites();
  statement_numbers_.reset_sites();
}

void Scheduler::replace_attempt() {
  TimerQueue::Timer statement_timer = std::move(statement_timer_);
  const auto step_state = std::tuple(is_in_client_step_, statement_deadline_, cancel_reason_,
                                     is_deadline_suspended_, can_restart_);
  abort();
  statement_timer_ = std::move(statement_timer);
  std::tie(is_in_client_step_, statement_deadline_, cancel_reason_, is_deadline_suspended_,
           can_restart_) = step_state;
}

void Scheduler::restart() {
  CHECK(!has_committed_);
  if (!can_restart_) {
    lost_attempt_error_ = make_lost_attempt_error(
        Error(error_code::serialization_failure, "the schema changed concurrently"));
  }
  const TimePoint statement_deadline = statement_deadline_;
  discard_statements();
  const std::unique_ptr<kv::Transaction> earlier = std::move(transaction_);
  abort();
  inherited_statement_deadline_ = statement_deadline;
  if (!earlier) return;
  const TimePoint start_time = start_time_;
  get_attempt().inherit_deadline(*earlier);
  start_time_ = start_time;
}

void Scheduler::release_savepoints() {
  rollback_tracker_.release_savepoints();
  lost_attempt_error_.reset();
}

void Scheduler::suspend_attempt(const Error& error) {
  if (!has_attempt_ended_ && !error.is_retryable()) {
    // An error reveals the rows that caused it, so their locks must last.
    if (!is_failure_local()) can_restart_ = false;
    return discard_statements();
  }
  // A new attempt can replace one whose results the client has not received.
  if (!can_restart_) {
    Error cause = error;
    session_.get_authorization().hide_row(cause);
    lost_attempt_error_ = make_lost_attempt_error(cause);
  }
  abort();
}

void Scheduler::roll_back_to_savepoint(std::uint64_t savepoint) {
  if (lost_attempt_error_) throw Error(*lost_attempt_error_);
  rollback_tracker_.roll_back_to_savepoint(savepoint);
  checked_statements_.clear();
  session_.get_transaction().get_advisory_locks().roll_back_to_savepoint(savepoint);
  if (Notifications* notifications = session_.get_transaction().find_notifications())
    notifications->roll_back_to_savepoint(savepoint);
}

void Scheduler::cancel(Error reason) {
  if ((statements_.empty() && !is_in_client_step_) || cancel_reason_ || has_committed_) return;
  cancel_reason_ = std::move(reason);
  if (const auto interrupt = std::exchange(interrupt_wait_, nullptr)) interrupt();
}

Task<TransactionId> Scheduler::reveal_transaction_id() {
  // An attempt that holds no locks has no id yet, and one that has only read may replace it.
  if (!is_id_revealed_) {
    kv::Round empty_round;
    empty_round.record_outcome = true;
    Result<proto::RoundResult> result = co_await run_attempt_round(std::move(empty_round));
    if (!result.has_value()) throw result.error();
  }
  is_id_revealed_ = true;
  can_restart_ = false;
  co_return transaction_->get_id();
}

}  // namespace interlock::sql
