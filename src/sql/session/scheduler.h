#pragma once

#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/future.h"
#include "base/task.h"
#include "kv/transaction_service.h"
#include "sql/session/merged_round.h"
#include "sql/session/pending_statement.h"
#include "sql/session/rollback_tracker.h"
#include "sql/session/statement_numbers.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

class Session;

// Runs a session's statements in as few rounds as possible.
//
// A statement that has issued its last operations stays pending while later ones start, so that
// all their operations, and the commit, form one round. Afterwards the statements continue one at a
// time, so results are delivered in statement order. A read that stopped after a page takes further
// rounds then, which is why no write may share a round with a paged read.
// The tasks throw the first error in that order, after delivering the results before it; the caller
// must then call discard_statements(), suspend_attempt() or abort(). Only one task may run at a
// time, and it must be awaited at once: a method does what needs no wait before it returns, and may
// then throw, or return an empty task.
class Scheduler {
 public:
  explicit Scheduler(Session& session) : session_(session) {}

  // Begins an attempt and its deadline. Otherwise the first round does.
  void start_deadline() { get_attempt(); }

  // Begins an attempt too.
  TimePoint get_deadline();
  Error make_deadline_error();
  // In between, and at most until abort(), the session's waits have no deadline.
  void suspend_deadline() { is_deadline_suspended_ = true; }
  void resume_deadline() { is_deadline_suspended_ = false; }

  // Requires can_start_statement(). If `cursor` is not null, it receives the result.
  void start_statement(std::shared_ptr<const Statement> statement, Row parameters,
                       bool is_whole_transaction, Cursor* cursor = nullptr);
  // Continues a cursor's suspended statement. Requires that none is pending.
  void resume_statement(std::unique_ptr<PendingStatement> statement);
  // Returns false if the attempt already has Statement::get_definition_check() of `statement`.
  bool record_definition_check(const std::shared_ptr<const Statement>& statement);
  bool can_start_statement() const;
  bool has_pending_statements() const { return !statements_.empty(); }
  // Also true if only a description awaits the confirmation of the catalog.
  bool has_pending_output() const;

  // Runs rounds until can_start_statement().
  Task<> run_dependencies();
  // Runs and delivers every pending statement. If `withholds_last_result`, that one waits for
  // commit() or release_last_result(), and only internal statements and cursors may run until then.
  Task<> finish_statements(bool withholds_last_result = false);
  void release_last_result();  // Makes it pending again.
  // As finish_statements(), and commits. If `withholds_last_result`, a failure to commit is the
  // error of the last statement.
  Task<> commit(bool withholds_last_result);

  // For the task of the only pending statement, a procedure: commits or aborts the attempt. The
  // statement continues in a new one, and can no longer be repeated. Returns whether it has
  // committed a write.
  Task<bool> end_attempt(bool should_commit);

  // True from a task's error until discard_statements() or abort().
  bool has_thrown() const { return has_thrown_; }
  // True if the statement whose error was thrown had run no round, so the transaction is intact.
  bool is_failure_local() const;
  // True if nothing that the client has received depends on the running attempt.
  bool can_restart() const { return can_restart_; }
  // True if a round has ended an attempt of which no result was delivered and no part committed. A
  // schema change is excluded, because its tables are blocked for as long as it waits.
  bool can_repeat_after_timeout() const {
    return can_restart_ && has_attempt_ended_ && !cancel_reason_ && !has_autonomous_commit_ &&
           !has_schema_change_;
  }
  // True if the attempt has only read, and at a timestamp that lasts until it writes.
  bool has_fixed_snapshot() const {
    return !has_written_ && transaction_ && transaction_->has_fixed_snapshot();
  }
  // Runs `operations` on the attempt's snapshot, ahead of the pending statements. A write will not
  // validate their results. Requires has_fixed_snapshot(), unless the attempt has sent no round and
  // will not write: it then begins its snapshot here.
  Task<OperationResults> read_snapshot(SiteOperations operations);
  // Call it before an `error` ends the attempt. See keeps_read_locks().
  void count_schema_conflict(const Error& error);
  bool has_tentative_snapshot() const {
    return can_restart_ && transaction_ && transaction_->has_tentative_timestamp();
  }
  bool has_failed_validation() const {
    return transaction_ && transaction_->has_failed_validation();
  }
  // The client has received something that may rest on speculative results, such as a function's
  // notice.
  void forbid_restart() { can_restart_ = can_restart_ && !has_speculated_; }
  // Returns 0 unless the attempt holds locks or has been given an id.
  TransactionId get_transaction_id() const {
    return transaction_ ? transaction_->get_id() : TransactionId{};
  }
  // Of all of the session's rounds so far.
  const kv::RoundTripCounts& get_round_trips() const { return round_trips_; }
  bool has_sent_round() const { return has_sent_round_; }  // In this attempt.
  // See StatementContext::lock_schema(). The attempt's end releases it.
  bool has_schema_lock() const { return has_schema_lock_; }
  void record_schema_lock() { has_schema_lock_ = true; }
  // True if a write or a locking clause awaits its round, or a mirror has answered it.
  bool has_outstanding_locks() const;
  bool has_written() const { return has_written_; }
  // True if the pending statements have committed observably, so none of them may fail.
  bool has_committed() const { return has_committed_; }

  void discard_statements();
  // Also ends the attempt and releases its locks. The next round begins a new attempt.
  void abort();
  void end_batch() { inherited_statement_deadline_ = TimePoint::max(); }
  // Ends an attempt that has no writes, and its deadline. The pending statement continues.
  void release_attempt();
  // As release_attempt(), for a statement that continues as a job, which commits by itself.
  void release_attempt_to_job() {
    release_attempt();
    is_job_statement_ = true;
  }
  bool is_job_statement() const { return is_job_statement_; }
  // As abort(), but the client's step continues, with its cancel, its statement_timeout and
  // suspend_deadline(). The next attempt must have the effect of this one's writes.
  void replace_attempt();
  // As abort(), but the next attempt keeps the deadline.
  void restart();

  // True if the commit round has reported that. A routine can raise the same SQLSTATE.
  bool is_outcome_unknown() const { return unknown_outcome_.has_value(); }
  bool has_attempt_ended() const { return has_attempt_ended_; }
  bool has_savepoints() const { return rollback_tracker_.has_savepoints(); }
  std::uint64_t get_last_savepoint() const { return rollback_tracker_.get_last_savepoint(); }

  StatementNumbers& get_statement_numbers() { return statement_numbers_; }

  // These require that no statement has operations in the next round.
  std::uint64_t add_savepoint() { return rollback_tracker_.add_savepoint(); }
  void release_savepoints();  // All of them.
  // Undoes the attempt's writes since `savepoint`. Throws Error if the attempt cannot continue.
  void roll_back_to_savepoint(std::uint64_t savepoint);
  // As discard_statements() after `error`, for a transaction that may roll back to a savepoint.
  // Ends the attempt if the error rules that out.
  void suspend_attempt(const Error& error);

  // From here until end_client_steps(), a cancel applies even while no statement is pending.
  // statement_timeout starts again, unless the step may share a round with an earlier one.
  void begin_client_step();
  void end_client_steps();
  // Makes the next wait or round fail with `reason`, unless the statements commit first.
  void cancel(Error reason);
  // Throws the reason of a cancel(). For a loop that may never wait.
  void check_not_canceled() const;

  // Every wait of a statement, but that for a round, goes through these. They throw Error at once
  // after a cancel(), at statement_timeout and, if `has_deadline`, at get_deadline(). `task` is
  // then destroyed, so it must not cancel its own session.
  template <typename T>
  Task<T> wait_for_task(Task<T> task, bool has_deadline = true) {
    if (has_deadline) check_deadline();
    check_not_canceled();
    InterruptibleWait<T> wait{*this, task, has_deadline};
    co_await wait;
    end_wait();
    co_return task.take_result();
  }
  template <typename T>
  Task<T> wait_for_event(const Future<T>& event, bool has_deadline = true) {
    return wait_for_task(await_future(event), has_deadline);
  }

  // These are for the tasks of PendingStatement::request_task().
  // That of the task's statement, which for a cursor is the one that has opened it.
  std::uint64_t get_task_position() const { return task_position_; }
  Task<TransactionId> reveal_transaction_id();
  // Validates and locks the attempt's speculative results, so that they are true in the present.
  Task<> lock_speculative_results();
  // Likewise for all of its results. The task may be empty.
  Task<> validate_earlier_results();
  Task<> acquire_outstanding_locks();  // Requires that the earlier statements have ended.
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations> rounds);
  Task<> sleep_for(Duration duration, bool has_deadline = true);
  Task<> deliver_page(RowPage page);
  Task<> run_on_worker(std::function<void()> slice);

 private:
  // What the handling of a round's result needs from the round.
  struct RoundTraits {
    bool survives_errors = false;
    bool is_commit = false;
    bool may_lock = false;
    std::uint64_t sites = 0;  // Bit N is set if it has a part for site N.
  };

  template <typename T>
  struct InterruptibleWait {
    bool await_ready() { return task.await_ready(); }
    void await_suspend(std::coroutine_handle<> waiter) {
      task.await_suspend(waiter);
      scheduler.begin_wait(waiter, has_deadline);
    }
    void await_resume() const {}

    Scheduler& scheduler;
    Task<T>& task;
    bool has_deadline;
  };

  template <typename T>
  static Task<T> await_future(const Future<T>& future) {
    co_return co_await future;
  }

  void check_deadline();
  void begin_wait(std::coroutine_handle<> waiter, bool has_deadline);
  void end_wait();
  bool is_commit_observable() const { return has_written_ || is_id_revealed_; }
  bool can_commit_with_round() const;
  bool has_unsent_notifications() const;
  bool has_unfinished_statement() const;
  bool may_speculate() const;
  void mark_write_statements(MergedRound& merged) const;
  bool needs_validation() const;
  Task<> validate_speculation(bool checks_locks = false);
  Task<> await_requests(Task<> request, bool withholds_last_result);
  Task<> serve_inline_requests(bool withholds_last_result);
  Task<> start_request(bool withholds_last_result);
  Task<> run_requested_task(PendingStatement& statement);
  Task<> run_merged_round(bool should_commit);
  proto::RoundResult* try_inline_round(kv::Round& round);
  Task<> await_validation(Task<> validation, MergedRound merged, proto::RoundResult result);
  Task<> await_merged_round(MergedRound merged, bool should_commit);
  void distribute_results(const MergedRound& merged, proto::RoundResult* result,
                          const Error* first_error, bool should_commit);
  RoundTraits annotate_round(kv::Round& round);
  void record_result(const RoundTraits& traits, const proto::RoundResult* result);
  void start_round(kv::Transaction& transaction, kv::Round round,
                   std::function<void(Result<proto::RoundResult>)> on_result);
  bool keeps_read_locks() const;
  Task<Result<proto::RoundResult>> send_attempt_round(kv::Round round);
  void add_read_options(kv::Round& round) const;
  kv::Transaction& get_attempt();
  void deliver_results(bool withholds_last_result);
  [[noreturn]] void report_failure(const Error& error);

  // Defined in catalog_rounds.cc.
  Task<Result<proto::RoundResult>> run_attempt_round(kv::Round round);
  Task<> run_validated_commit(kv::Transaction& transaction, kv::Round round,
                              const Future<Result<proto::RoundResult>>& finished);
  void wake_commit();
  Error record_catalog_failure(const Error& error);
  bool needs_catalog_confirmation() const;
  Task<> confirm_catalog();

  Session& session_;
  std::unique_ptr<kv::Transaction> transaction_;
  TimePoint start_time_;      // Of transaction_.
  bool has_written_ = false;  // In this attempt.
  bool has_sent_round_ = false;
  bool has_schema_lock_ = false;
  bool is_deadline_suspended_ = false;
  bool is_job_statement_ = false;
  // The consecutive attempts that schema changes have ended, before this attempt and the next one.
  int schema_conflict_count_ = 0;
  int next_schema_conflict_count_ = 0;
  bool has_speculated_ = false;        // So its commit may fail, even if it has not written.
  bool has_speculated_locks_ = false;  // See has_outstanding_locks().
  // Bit N is set if the pending statements have results of site N that no lock protects.
  std::uint64_t speculative_sites_ = 0;
  bool can_restart_ = true;
  bool is_id_revealed_ = false;
  bool has_thrown_ = false;
  bool has_autonomous_commit_ = false;
  bool has_schema_change_ = false;
  TimePoint statement_deadline_ = TimePoint::max();  // By statement_timeout.
  // That of the attempt which this one repeats. It applies while `can_restart_`.
  TimePoint inherited_statement_deadline_ = TimePoint::max();
  std::optional<Error> unknown_outcome_;  // The error of a commit that may have succeeded.
  bool has_committed_ = false;
  bool has_attempt_ended_ = false;  // A round has reported that the sites released its locks.
  // Why the transaction cannot continue: it lost an attempt whose results the client has received.
  std::optional<Error> lost_attempt_error_;

  RollbackTracker rollback_tracker_;
  StatementNumbers statement_numbers_;
  kv::RoundTripCounts round_trips_;

  MergedRound next_round_;
  // The write of a commit round that sends the notifications. It belongs to no statement.
  std::optional<MergedRound::Range> notification_range_;
  std::size_t unresumed_count_ = 0;  // The statements in State::has_results.
  std::deque<std::unique_ptr<PendingStatement>> statements_;
  std::unique_ptr<PendingStatement> withheld_statement_;
  std::uint64_t task_position_ = 0;
  // Those whose definition check is part of the attempt, since its last error or rollback.
  std::vector<std::shared_ptr<const Statement>> checked_statements_;

  // Of run_validated_commit().
  std::optional<Result<proto::RoundResult>> commit_result_;
  std::optional<Future<bool>::Resolver> wake_commit_;

  std::optional<Error> cancel_reason_;
  std::function<void()> interrupt_wait_;
  bool is_in_client_step_ = false;
  TimerQueue::Timer statement_timer_;
  TimerQueue::Timer deadline_timer_;  // Of the current wait.
};

}  // namespace interlock::sql
