// The methods of Session that execute BEGIN, COMMIT, ROLLBACK and savepoint commands.

#include <fmt/format.h>

#include "sql/ddl/temporary_commands.h"
#include "sql/parse/nodes.h"
#include "sql/session/access_statement.h"
#include "sql/session/cluster_sessions.h"
#include "sql/session/notifications.h"
#include "sql/session/session.h"
#include "sql/session/session_commands.h"

namespace interlock::sql {
namespace {

constexpr auto begin_kind = PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_BEGIN;
constexpr auto start_kind = PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_START;
constexpr auto commit_kind = PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_COMMIT;
constexpr auto rollback_kind = PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK;
constexpr auto savepoint_kind = PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_SAVEPOINT;
constexpr auto release_kind = PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_RELEASE;
constexpr auto rollback_to_kind = PG_QUERY__TRANSACTION_STMT_KIND__TRANS_STMT_ROLLBACK_TO;

const char* get_command_name(PgQuery__TransactionStmtKind kind) {
  switch (kind) {
    case begin_kind:
      return "BEGIN";
    case start_kind:
      return "START TRANSACTION";
    case commit_kind:
      return "COMMIT";
    case rollback_kind:
    case rollback_to_kind:
      return "ROLLBACK";
    case savepoint_kind:
      return "SAVEPOINT";
    case release_kind:
      return "RELEASE";
    default:
      throw Error(error_code::feature_not_supported, "prepared transactions are not supported");
  }
}

[[noreturn]] void throw_outside_block(std::string_view command) {
  throw_error(error_code::no_active_sql_transaction, "{} can only be used in transaction blocks",
              command);
}

}  // namespace

Task<> Session::execute_transaction_control(const PgQuery__TransactionStmt& statement) {
  StatementDescription description;
  description.command = get_command_name(statement.kind);
  const bool should_commit =
      statement.kind == commit_kind && transaction_.get_status() != TransactionStatus::failed;
  if (!should_commit && scheduler_.has_pending_output()) co_await scheduler_.finish_statements();

  if (statement.kind == begin_kind || statement.kind == start_kind) {
    begin_block(statement);
  } else if (statement.kind == commit_kind || statement.kind == rollback_kind) {
    const bool was_in_block = transaction_.get_status() != TransactionStatus::idle;
    if (statement.chain && !was_in_block) throw_outside_block(description.command + " AND CHAIN");
    const TransactionModes modes = settings_.get_transaction_modes();
    if (should_commit) {
      co_await commit_transaction(false);
    } else {
      description.command = "ROLLBACK";
      transaction_.roll_back();
    }
    if (!was_in_block) {
      send_notice(NoticeLevel::warning, Error(error_code::no_active_sql_transaction,
                                              "there is no transaction in progress"));
    }
    if (statement.chain) {
      begin_statement();
      transaction_.open_block();
      settings_.set_transaction_modes(modes);
    }
  } else {
    execute_savepoint_command(statement);
  }
  if (!transaction_.get_advisory_locks().is_empty())
    co_await transaction_.get_advisory_locks().wait_for_releases(*this);
  client_.deliver_result(description, {});
}

Task<> Session::run_deferred_checks(bool is_commit) {
  return run_internal_statement(
      transaction_.get_deferred_checks().prepare_checks(*get_unrecorded_catalog(), is_commit));
}

Task<> Session::discard_temporary_objects() {
  if (!temporary_schema_.get_objects()) co_return;
  co_await prepare_cursors(CursorEvent::schema_change);
  co_await run_internal_statement(prepare_temporary_discard(make_schema_environment(*this)));
}

Task<> Session::run_internal_statement(std::shared_ptr<const Statement> statement) {
  if (!statement) co_return;
  scheduler_.start_statement(std::move(statement), {}, false);
  co_await scheduler_.finish_statements();
}

Task<> Session::commit_transaction(bool is_implicit) {
  bool has_written = false;
  try {
    const bool has_actions =
        temporary_schema_.get_objects() && has_commit_actions(*get_unrecorded_catalog());
    if (has_actions || transaction_.find_incomplete_cursor(CursorEvent::commit) ||
        !transaction_.get_deferred_checks().is_empty()) {
      co_await scheduler_.finish_statements(is_implicit);
      transaction_.close_block();
      co_await prepare_cursors(CursorEvent::commit);
      co_await run_deferred_checks(true);
      // A job writes no temporary row, and a failed action could not roll the job back.
      if (has_actions && !scheduler_.is_job_statement()) {
        Task<> actions = run_internal_statement(
            prepare_commit_actions(make_schema_environment(*this), scheduler_.has_written()));
        co_await actions;
      }
    }
    if (AdvisoryLocks& locks = transaction_.get_advisory_locks(); !locks.is_empty()) {
      co_await scheduler_.run_dependencies();
      if (!locks.has_valid_leases()) co_await scheduler_.finish_statements(is_implicit);
      locks.prepare_commit();
    }
    const Notifications* notifications = transaction_.find_notifications();
    has_written = scheduler_.has_written() ||
                  (notifications != nullptr && notifications->has_unsent_notifications());
    co_await scheduler_.commit(is_implicit);
  } catch (const Error&) {
    // The error of an earlier statement leaves the block open, because COMMIT is then skipped.
    if (!scheduler_.has_pending_statements()) transaction_.close_block();
    throw;
  }
  if (has_written) client_.record_commit();
  const bool has_changed_catalog = catalog_.get_changed() != nullptr;
  const bool has_changed_access = access_transaction_number_ == transaction_.get_number();
  transaction_.finish_commit();
  if (!transaction_.get_advisory_locks().is_empty())
    co_await transaction_.get_advisory_locks().wait_for_releases(*this);
  activity_.record_commit();
  if (Notifications* notifications = transaction_.find_notifications())
    co_await notifications->wait_for_own_notification();
  if (has_changed_catalog) co_await publish_catalog(engine_, has_changed_access);
}

Task<> Session::restart_transaction(bool should_commit, const StatementDescription& description) {
  refuse_if(should_commit && has_commit_actions(*get_unrecorded_catalog()),
            "COMMIT in a procedure while a temporary table has ON COMMIT");
  AdvisoryLocks& locks = transaction_.get_advisory_locks();
  if (should_commit && !locks.is_empty()) locks.prepare_commit();
  const bool has_written = co_await scheduler_.end_attempt(should_commit);
  changes_.mark_irreversible();
  if (has_written) {
    has_partial_commit_ = true;
    client_.record_commit();
    activity_.record_commit();
  }
  transaction_.chain_transaction(should_commit);
  if (!locks.is_empty()) co_await locks.wait_for_releases(*this);
  environment_.transaction_timestamp = environment_.read_wall_clock();
  // Each transaction has the privileges of its time.
  catalog_.expire_confirmation();
  co_await catalog_.confirm_decided();
  authorization_.check_plan(description);
  catalog_.record_execution(description);
}

void Session::begin_block(const PgQuery__TransactionStmt& statement) {
  if (transaction_.get_status() == TransactionStatus::in_block) {
    send_notice(NoticeLevel::warning, Error(error_code::active_sql_transaction,
                                            "there is already a transaction in progress"));
  }
  apply_transaction_options(settings_, {statement.options, statement.n_options}, false);
  transaction_.open_block();
}

void Session::execute_savepoint_command(const PgQuery__TransactionStmt& statement) {
  if (transaction_.get_status() == TransactionStatus::idle) {
    throw_outside_block(statement.kind == savepoint_kind ? "SAVEPOINT"
                        : statement.kind == release_kind ? "RELEASE SAVEPOINT"
                                                         : "ROLLBACK TO SAVEPOINT");
  }
  const std::string_view name = statement.savepoint_name;
  if (statement.kind == savepoint_kind) {
    transaction_.add_savepoint(name);
  } else if (statement.kind == release_kind) {
    transaction_.release_savepoint(name);
  } else {
    client_.close_portals_after(transaction_.roll_back_to_savepoint(name));
  }
}

}  // namespace interlock::sql
