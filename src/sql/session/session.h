#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "sql/session/authorization.h"
#include "sql/session/engine.h"
#include "sql/session/lock_timeout_repeater.h"
#include "sql/session/private_plans.h"
#include "sql/session/scheduler.h"
#include "sql/session/sequence_functions.h"
#include "sql/session/sequence_history.h"
#include "sql/session/session_activity.h"
#include "sql/session/session_changes.h"
#include "sql/session/settings.h"
#include "sql/session/statement_cache.h"
#include "sql/session/temporary_schema.h"
#include "sql/session/transaction_catalog.h"
#include "sql/session/transaction_state.h"
#include "sql/types/environment.h"

namespace interlock::sql {

// The protocol's side of a session.
class SessionClient {
 public:
  virtual ~SessionClient() = default;

  // Called once for each statement that succeeds, in the order of execution.
  virtual void deliver_result(const StatementDescription& description, StatementResult result) = 0;
  // Takes leading rows of the next result.
  virtual void deliver_page(const StatementDescription& description, RowPage rows) = 0;
  virtual bool is_output_full() const = 0;
  // Runs `callback` once the client can take more rows, possibly inside this call.
  virtual void notify_when_drained(std::function<void()> callback) = 0;
  // Called before the commit of a write is sent. May throw to end the connection instead.
  virtual void prepare_commit() = 0;
  virtual void record_commit() = 0;  // Called once it has succeeded.
  virtual void send_notice(NoticeLevel level, const Error& notice) = 0;
  virtual void flush_notices() = 0;    // Sends them now, instead of with the next result.
  virtual void discard_notices() = 0;  // Those of the running statement, which starts again.
  // Sends what Notifications has received, if the client is idle. It may destroy the session.
  virtual void send_notifications() {}
  // An empty `name` means all. These throw Error for an unknown name.
  virtual void deallocate_statement(std::string_view name) = 0;
  virtual void close_portal(std::string_view name) = 0;
  // Closes those that the transaction has bound after its statement `statement_number`.
  virtual void close_portals_after(std::uint64_t statement_number) = 0;
  // A query's result is that of the time of its Bind. So before the transaction changes anything,
  // each such portal that has not been executed gets its cursor.
  virtual bool has_unstarted_queries() const = 0;
  virtual Task<> start_queries() = 0;
};

struct ClusterActivity;
struct ClusterSizes;

// What the running statement has fetched for a function that it may call for many rows.
struct StatementMemo {
  bool has_refreshed_catalog = false;
  std::shared_ptr<const ClusterActivity> activity;
  std::shared_ptr<const ClusterSizes> sizes;
  // The statement's CatalogSnapshot under other search paths than its own.
  std::map<SearchPath, std::shared_ptr<const CatalogSnapshot>> catalog_snapshots;
};

// Executes one client's statements. Performs no I/O.
//
// The client executes statements, whose results may be delivered later, and then calls
// flush_results() or finish_batch(). After any Error, its own included, it calls
// resolve_failure(). Only one task may run at a time, and it must be destroyed before the session.
class Session {
 public:
  Session(Engine& engine, SessionClient& client, std::string user_name, std::uint64_t user_id,
          Database database, std::uint32_t process_id, Settings settings);

  // Call it when a batch of the client's messages arrives.
  void begin_batch();
  // Begins an implicit transaction, unless one is open. Executing a statement does so too.
  void begin_transaction();
  // For a statement that the client executes itself.
  void begin_statement();
  // Throws Error (25P02) if the transaction has failed and `statement` does not end it.
  void check_not_failed(const CachedStatement& statement) const;
  // Call it before each step that may plan, describe or execute a statement. `uses_catalog` tells
  // whether this one does, and is called only if that matters. Returns an empty task if there is
  // nothing to wait for. That wait counts toward a transaction's deadline if `will_execute`.
  Task<> prepare_catalog(CatalogUse use, absl::FunctionRef<bool()> uses_catalog,
                         absl::FunctionRef<bool()> will_execute);
  // For a step that executes a statement which uses the catalog, and cannot be repeated.
  Task<> prepare_catalog();
  // As get_catalog(), but TransactionCatalog::get_pinned() takes precedence.
  const std::shared_ptr<const Catalog>& get_planning_catalog();
  // Throws Error, including 25P02 in a failed transaction.
  const std::shared_ptr<const Statement>& get_plan(CachedStatement& statement);

  // Runs `step`, which prepares a large statement or converts large parameters, without blocking
  // other sessions. See run_sliced_step(). Other sessions' schema changes do not outdate its plan
  // meanwhile, because the transaction keeps its catalog.
  Task<> run_large_step(std::function<void()> step);
  // Runs `step` at once. Returns false if its planning took too long and ended it: the caller
  // must then repeat it with run_large_step().
  bool try_short_step(absl::FunctionRef<void()> step);
  // Combines these two. Returns an empty task if `step` has ended. Whatever may plan a client's
  // statement belongs in such a step.
  template <typename Step>
  Task<> run_planning_step(const Step& step) {
    return try_short_step(step) ? Task<>() : run_large_step(step);
  }
  // Runs `work`, which parses or plans, within the limit of the current step.
  void run_planning_work(absl::FunctionRef<void()> work);
  // As get_plan(), for a plan that `prepare` builds for one execution.
  std::shared_ptr<const Statement> make_plan(
      absl::FunctionRef<std::shared_ptr<const Statement>()> prepare);

  // Executes any statement but an empty one, COPY or a client command. `ends_batch` is true if
  // finish_batch() is the next call. `statement` outlives the task.
  Task<> execute_statement(CachedStatement& statement, Row parameters, bool ends_batch);
  // Executes a plan that the client prepared against get_planning_catalog().
  Task<> execute_plan(std::shared_ptr<const Statement> plan, Row parameters);
  // As execute_plan(), for a part of the statement that begin_statement() has begun.
  Task<> execute_part(std::shared_ptr<const Statement> plan, Row parameters,
                      Cursor* cursor = nullptr);
  // As execute_plan() and flush_results(), but the result goes to the returned cursor. For a
  // portal, `statement_number` is that of the first statement after its Bind.
  Task<std::shared_ptr<Cursor>> open_cursor(std::shared_ptr<const Statement> plan, Row parameters,
                                            CursorOptions options,
                                            std::optional<std::uint64_t> statement_number = {});
  // Runs the checks of DeferredChecks::prepare_checks(). No statement may be pending.
  Task<> run_deferred_checks(bool is_commit);
  Task<> discard_temporary_objects();  // No statement may be pending.
  // See StatementContext::restart_transaction(). `description` is that of the running statement.
  Task<> restart_transaction(bool should_commit, const StatementDescription& description);
  // Delivers every pending result.
  Task<> flush_results() { return scheduler_.finish_statements(); }
  // As flush_results(), and commits unless a transaction block is open.
  Task<> finish_batch();

  // Returns nullopt if the catalog was out of date, and the client should repeat everything since
  // the last delivered result. Otherwise aborts the transaction, and returns the error to report in
  // place of the first undelivered result.
  Task<std::optional<Error>> resolve_failure(Error error, bool can_repeat);

  // Does nothing unless a statement is running.
  void cancel_statement();

  // True if the running statement is outside a block and alone in its batch.
  // As is_whole_transaction(), for a planned statement, and until its batch ends.
  bool is_single_query() const { return is_single_query_; }
  // The client fetches only `row_limit` rows of the next statement that has writes_for_each_row.
  void set_row_limit(std::size_t row_limit) { row_limit_ = row_limit; }
  std::size_t take_row_limit() { return std::exchange(row_limit_, 0); }
  bool is_whole_transaction() const { return is_whole_transaction_; }

  // Runs `task`, a session function or the read of a system view, with the role and the search path
  // of `scope`, which outlives it. The task has no way to see those of the routine's caller.
  template <typename T>
  Task<T> run_in_scope(const RoutineScope& scope, Task<T> task) {
    set_routine_scope(scope);
    const absl::Cleanup leave_scope = [this] { set_routine_scope(empty_scope); };
    co_return co_await task;
  }
  const RoutineScope& get_routine_scope() const { return *routine_scope_; }

  // Has the search path of get_routine_scope(), or else the session's. It adds all of the catalog
  // to the transaction's read set, so any concurrent schema change then conflicts.
  const std::shared_ptr<const Catalog>& get_catalog();
  // For a caller that records a narrower read, or checks a privilege, or only labels a result that
  // is not transactional.
  const std::shared_ptr<const Catalog>& get_unrecorded_catalog() const;
  // Returns `source` with the search path and the temporary objects of get_catalog(), until the
  // next call of either.
  const std::shared_ptr<const Catalog>& apply_search_path(
      const std::shared_ptr<const Catalog>& source) const;
  // The role whose schema "$user" stands for in that search path.
  const std::string& get_path_role_name() const;
  // As TransactionCatalog::refresh(), but only once in a statement. For a function that many rows
  // call.
  Task<> refresh_catalog_once(bool checks_privileges);

  // Throws Error (25001) unless the running statement is the first of an implicit transaction.
  void check_outside_block(std::string_view command) const;
  // Throws Error (25006) if the transaction is read-only and `description` writes.
  void check_writable(const StatementDescription& description) const;
  void send_notice(NoticeLevel level, const Error& notice);

  // Makes the commit of the open transaction notify every gateway; see publish_catalog().
  void record_access_change() { access_transaction_number_ = transaction_.get_number(); }

  const Database& get_database() const { return database_; }
  Engine& get_engine() { return engine_; }
  SessionClient& get_client() { return client_; }
  Scheduler& get_scheduler() { return scheduler_; }
  TransactionState& get_transaction() { return transaction_; }
  const TransactionState& get_transaction() const { return transaction_; }
  TransactionCatalog& get_transaction_catalog() { return catalog_; }
  TemporarySchema& get_temporary_schema() { return temporary_schema_; }
  SequenceHistory& get_sequence_history() { return sequence_history_; }
  // The memory of all cursors of this session, which may outlive it.
  const std::shared_ptr<std::size_t>& get_cursor_bytes() const { return cursor_bytes_; }
  Settings& get_settings() { return settings_; }
  Environment& get_environment() {
    environment_.time_zone = settings_.get_time_zone();
    environment_.output_style = settings_.get_output_style();
    environment_.is_read_only = settings_.is_read_only();
    return environment_;
  }
  Authorization& get_authorization() { return authorization_; }
  SessionActivity& get_activity() { return activity_; }
  // The client clears it once it will not repeat the statements so far.
  SessionChanges& get_changes() { return changes_; }
  StatementMemo& get_statement_memo() { return statement_memo_; }
  std::uint32_t get_process_id() const { return process_id_; }

 private:
  static inline const RoutineScope empty_scope;

  const std::shared_ptr<const Statement>* find_current_plan(CachedStatement& statement);
  double estimate_row_count(const Table& table);
  bool needs_role_plan(const StatementDescription& description);
  const std::shared_ptr<const Statement>& select_plan(CachedStatement& statement);
  const std::shared_ptr<const Statement>& plan_with_catalog(
      CachedStatement& statement, const std::shared_ptr<const Catalog>& catalog);
  void precompile_plan(const Statement& plan) const;
  void set_routine_scope(const RoutineScope& scope);
  bool may_affect_cursors(const Statement& plan) const;
  Task<> start_part_after_waits(std::shared_ptr<const Statement> plan, Row parameters,
                                Cursor* cursor, bool needs_schema_lock);
  Task<> start_part(std::shared_ptr<const Statement> plan, Row parameters, Cursor* cursor);
  Task<> end_batch_after(Task<> work);
  Task<> prepare_cursors(CursorEvent event, std::string_view renamed_relation = {});
  Task<> execute_partitioned_write(ParsedStatement parsed, std::shared_ptr<const Statement> plan,
                                   Row parameters);
  bool should_stage_rows(const PgQuery__Node& node);
  Task<> execute_staged_load(ParsedStatement parsed, std::shared_ptr<const Statement> plan,
                             Row parameters);
  void record_sole_truncation(const PgQuery__Node& node);
  // `prepared` is the result of get_plan().
  Task<> execute_schema_change(const ParsedStatement& parsed, bool ends_batch,
                               std::shared_ptr<const Statement> prepared, Row parameters);
  // A client that has only prepared statements has no transaction yet.
  bool has_deadline() const { return transaction_.is_open(); }
  Task<Error> confirm_failure(Error error);
  void end_batch();
  // Returns `statement`, or the copy that has this session's plan for `catalog`.
  CachedStatement& select_plan_owner(CachedStatement& statement,
                                     const std::shared_ptr<const Catalog>& catalog);

  // Defined in transaction_control.cc.
  Task<> execute_transaction_control(const PgQuery__TransactionStmt& statement);
  Task<> run_internal_statement(std::shared_ptr<const Statement> statement);  // It may be null.
  Task<> commit_transaction(bool is_implicit);
  void begin_block(const PgQuery__TransactionStmt& statement);
  void execute_savepoint_command(const PgQuery__TransactionStmt& statement);

  Engine& engine_;
  SessionClient& client_;
  const Database database_;
  Authorization authorization_;
  SessionActivity activity_;
  std::uint32_t process_id_;
  Settings settings_;
  Environment environment_;
  SequenceHistory sequence_history_;
  std::shared_ptr<std::size_t> cursor_bytes_ = std::make_shared<std::size_t>();

  StatementMemo statement_memo_;
  // The number of the last transaction that changed a role, an owner or a privilege.
  std::optional<std::uint64_t> access_transaction_number_;
  LockTimeoutRepeater repeater_;
  bool is_whole_transaction_ = false;
  bool is_single_query_ = false;
  bool may_stage_rows_ = false;  // The batch is one statement that a staged load could replace.
  // The error of that statement's transaction, after which the batch is repeated as a load.
  std::unique_ptr<Error> size_limit_error_;
  bool has_partial_commit_ = false;  // A procedure of this batch has committed writes.
  bool is_in_large_step_ = false;
  bool is_in_short_step_ = false;
  std::size_t row_limit_ = 0;
  SessionChanges changes_;
  int repeat_count_ = 0;  // Of this batch.
  // The last result of get_catalog(), and what it was derived from.
  struct ResolvedCatalog {
    std::shared_ptr<const Catalog> source;
    std::string setting;
    std::string role_name;
    TemporarySchema::Pointer temporary_objects;
    bool is_for_definer = false;
    std::shared_ptr<const Catalog> catalog;
  };
  std::unique_ptr<PrivatePlans> private_plans_;  // Null without temporary objects.
  mutable ResolvedCatalog resolved_;
  mutable ResolvedCatalog resolved_in_routine_;
  mutable ResolvedCatalog resolved_snapshot_;  // For an older catalog that the transaction reads.
  const RoutineScope* routine_scope_ = &empty_scope;
  // After an error its statement may be pending, although open_cursor() has ended.
  std::shared_ptr<Cursor> opening_cursor_;
  TemporarySchema temporary_schema_;
  TransactionCatalog catalog_;
  TransactionState transaction_;
  Scheduler scheduler_;  // Last, because its statements refer to the other members.
};

}  // namespace interlock::sql
