#pragma once

#include <coroutine>
#include <exception>
#include <memory>
#include <optional>
#include <vector>

#include "base/task.h"
#include "sql/plan/statement.h"
#include "sql/plan/statement_context.h"
#include "sql/session/merged_round.h"
#include "sql/session/settings.h"
#include "sql/session/temporary_schema.h"

namespace interlock::sql {

class Cursor;
class Session;
class SlicedStep;

// One execution of a statement. It never waits by itself: it suspends with a request, and the
// Scheduler resumes it once the request is served.
class PendingStatement final : public StatementContext {
 public:
  enum class State {
    awaiting_round,  // Its operations are in the scheduler's next round.
    awaiting_task,   // It has a task for the scheduler to run.
    has_results,     // Of its round. It continues once every earlier statement has ended.
    succeeded,       // For a cursor, it may only have produced a page; see is_suspended().
    failed,
  };

  // When the scheduler runs a requested task.
  enum class TaskOrder {
    after_earlier_statements,  // Once every earlier statement has ended.
    before_next_round,         // At once, so that earlier statements still share this one's round.
  };

  // Runs the statement until its first request. Operations are added to `next_round`. If `cursor`
  // is not null, it receives the result.
  PendingStatement(Session& session, MergedRound& next_round,
                   std::shared_ptr<const Statement> statement, Row parameters,
                   bool is_whole_transaction, Cursor* cursor);
  ~PendingStatement() override;

  State get_state() const { return state_; }
  // Requires State::awaiting_round.
  Continuation get_continuation() const { return continuation_; }
  MergedRound::Range get_operation_range() const { return operation_range_; }
  TaskOrder get_task_order() const { return task_order_; }  // Requires State::awaiting_task.
  bool may_write() const { return get_description().effect != StatementEffect::read; }
  bool counts_written_rows() const;  // It is an INSERT, an UPDATE or a DELETE.
  bool has_run_round() const { return round_count_ != 0; }
  bool is_suspended() const { return task_ && !task_.is_done(); }  // Requires State::succeeded.
  std::uint64_t get_position() const { return position_; }         // In its transaction, from 1.
  Cursor* get_cursor() const { return cursor_; }
  const StatementDescription& get_description() const { return statement_->get_description(); }
  StatementResult& get_result() { return result_; }   // Requires State::succeeded.
  const Error& get_error() const { return *error_; }  // Requires State::failed.

  // Takes its results, or its error, from those of `round`.
  void receive_results(const MergedRound& round, proto::RoundResult& round_result);
  void receive_error(Error error);
  // Each runs the statement until its next request. resume() requires State::has_results, or
  // is_suspended().
  void resume();
  Task<> run_requested_task();

  Task<OperationResults> run_operations(SiteOperations operations,
                                        Continuation continuation) override;
  SiteId get_home_site() const override;
  SiteMap get_site_map() const override;
  void record_site_reads(const SiteReads& reads) override;
  ClusterVersion get_cluster_version() const override;
  std::optional<std::string> peek_mirrored_row(SiteId site, std::string_view key) override;
  Task<> wait_for_clock_samples() override;
  Task<> wait_for_locks() override;
  Task<> sleep_for(Duration duration) override;
  Environment& get_environment() override;
  DeferredChecks& get_deferred_checks() override;
  void add_notice(std::string message) override;
  void add_warning(std::string message) override;
  void send_progress_notice(std::string message) override;
  Task<> drain_notices() override;
  double estimate_commit_rate() override;
  double estimate_row_count(const Table& table) override;
  SessionIdentity get_session_identity() override;
  std::string get_user_name() const override;
  std::uint32_t get_job_step_row_count() const override;
  Task<bool> acquire_table_lease(std::shared_ptr<const Table> table, bool refuses_waits) override;
  Task<> wait_for_table_leases(std::vector<std::shared_ptr<const Table>> tables) override;
  std::uint32_t get_process_id() const override;
  Task<> lock_schema(std::uint64_t planned_version, proto::Precedence precedence) override;
  bool has_schema_lock() const override;
  std::shared_ptr<const Catalog> find_catalog_before_changes() const override;
  std::string get_session_key() const override;
  void release_schema_lock() override;
  Task<std::shared_ptr<void>> share_schema_lock() override;
  // These two are defined in late_statements.cc.
  Task<> bind_late_statement(const std::function<void(const PrepareEnvironment&)>& bind) override;
  Task<std::uint64_t> run_utility_statement(const UtilityStatement& utility, const Row& values,
                                            bool may_change_schema) override;
  void record_effect() override { has_effect_ = true; }
  Task<std::uint64_t> add_savepoint() override;
  Task<> end_savepoint(std::uint64_t savepoint, bool rolls_back) override;
  Task<> restart_transaction(bool should_commit) override;
  void hide_row(Error& error) override;
  bool can_recover_from(const Error& error) const override;
  Task<> send_rows(RowPage page) override;
  bool has_cursor() const override { return cursor_ != nullptr; }
  CursorState get_cursor_state() const override;
  WriteFootprint take_cursor_footprint() override;
  std::uint64_t allocate_statement_number(bool is_cursor) override;
  std::size_t take_row_limit() override;
  kv::RoundTripCounts get_round_trips() const override;
  bool is_speculation_enabled() const override;
  void set_suspended_bytes(std::size_t byte_count) override;
  bool has_tentative_snapshot() const override;
  bool has_committed() const override;
  std::size_t get_round_count() const override { return round_count_; }
  Task<> run_on_worker(std::function<void()> slice) override;
  Task<> run_planning_step(std::function<void()> step) override;
  kv::QueryResources& get_query_resources() override;
  SessionScope get_session_scope() override;
  Task<Value> call_session_function(const SessionFunction& function, Row arguments) override;
  Task<std::vector<Row>> read_virtual_table(const VirtualTable& table) override;
  void set_transaction_catalog(std::shared_ptr<const Catalog> catalog) override;
  bool is_whole_transaction() const override { return is_whole_transaction_; }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations> rounds) override;
  Task<std::vector<std::int64_t>> allocate_identity_values(const Table& table, std::uint32_t column,
                                                           std::size_t count) override;

  // Runs `task` in the scheduler's coroutine.
  template <typename T>
  Task<T> request_task(Task<T> task, TaskOrder order = TaskOrder::after_earlier_statements) {
    std::optional<T> value;
    Task<> request = request_void_task(store_result(std::move(task), value), order);
    co_await request;
    co_return std::move(*value);
  }

 private:
  struct Suspension : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { *destination = handle; }
    std::coroutine_handle<>* destination;
  };

  template <typename T>
  static Task<> store_result(Task<T> task, std::optional<T>& value) {
    value.emplace(co_await task);
  }

  Task<> request_void_task(Task<> task, TaskOrder order);
  bool try_single_round(std::span<Value> parameters);
  void request_round(SiteOperations& operations, Continuation continuation);  // Moves from them.
  Task<std::uint64_t> start_savepoint();
  void run_in_slices(std::function<void()> advance);
  void run_slice();
  void check_rows(const RowPage& rows) const;
  void collect_result();
  void reset_catalog_memos();
  void fail_with(Error error);

  Session& session_;
  MergedRound& next_round_;
  std::shared_ptr<const Statement> statement_;
  bool is_whole_transaction_;
  Cursor* cursor_;
  // Of allocate_statement_number(). For a cursor they keep the whole range readable.
  std::shared_ptr<const std::uint64_t> first_number_;
  std::shared_ptr<const std::uint64_t> last_number_;
  std::uint64_t position_;
  std::size_t round_count_ = 0;
  std::size_t secondary_count_ = 0;  // Of the operations of a single round. They come last.
  bool can_request_round_ = true;
  bool is_ending_transaction_ = false;  // In restart_transaction().
  bool has_autonomous_transactions_ = false;
  bool has_effect_ = false;      // So it must not start again in the same attempt.
  bool has_large_read_ = false;  // One of its reads has stopped after a page.
  struct Savepoint {
    std::shared_ptr<const Settings::Snapshot> settings;
    std::shared_ptr<const Catalog> catalog;  // Null until the transaction has the schema lock.
    TemporarySchema::Pointer temporary_objects;
  };
  std::vector<Savepoint> savepoints_;  // The open ones of this statement, the outermost first.
  bool is_in_utility_statement_ = false;
  bool had_savepoints_ = false;  // The transaction had one before the first of this statement.
  std::unique_ptr<Error> round_error_;  // For run_operations() to throw.
  State state_ = State::failed;
  Continuation continuation_ = Continuation::more_rounds;
  TaskOrder task_order_ = TaskOrder::after_earlier_statements;
  MergedRound::Range operation_range_;
  OperationResults operation_results_;
  std::exception_ptr task_exception_;
  StatementResult result_;
  std::unique_ptr<Error> error_;
  std::coroutine_handle<> suspended_;
  Task<StatementResult> task_;               // Empty if the statement is a single round.
  std::unique_ptr<SlicedStep> sliced_step_;  // Not null while task_ is between two slices.
  Task<> requested_task_;                    // Refers to a frame of task_, or to sliced_step_.
};

}  // namespace interlock::sql
