// The methods of Session that execute BEGIN, COMMIT, ROLLBACK and savepoint commands.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/parse/nodes.h"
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

constexpr std::size_t max_savepoint_count = 1000;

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

Error make_unprotected_observation_error() {
  Error error(
      error_code::feature_not_supported,
      "cannot commit, because ROLLBACK TO SAVEPOINT released the locks of results that this "
      "transaction had already returned");
  error.hint = "Use ROLLBACK and a new transaction in place of ROLLBACK TO SAVEPOINT.";
  return error;
}

}  // namespace

Task<> Session::execute_transaction_control(const PgQuery__TransactionStmt& statement) {
  StatementDescription description;
  description.command = get_command_name(statement.kind);
  const bool should_commit = statement.kind == commit_kind && status_ != TransactionStatus::failed;
  if (!should_commit && scheduler_.has_pending_statements()) {
    co_await scheduler_.finish_statements();
  }

  if (statement.kind == begin_kind || statement.kind == start_kind) {
    begin_block(statement);
  } else if (statement.kind == commit_kind || statement.kind == rollback_kind) {
    const bool was_in_block = status_ != TransactionStatus::idle;
    if (statement.chain && !was_in_block) throw_outside_block(description.command + " AND CHAIN");
    const bool was_read_only = settings_.is_read_only();
    if (should_commit) {
      co_await commit_transaction(false);
    } else {
      description.command = "ROLLBACK";
      scheduler_.abort();
      if (status_ != TransactionStatus::failed) scheduler_.record_ending(false);
      end_transaction(false);
    }
    if (!was_in_block) {
      send_notice(NoticeLevel::warning, Error(error_code::no_active_sql_transaction,
                                              "there is no transaction in progress"));
    }
    if (statement.chain) {
      begin_statement();
      open_block();
      settings_.set_value("transaction_read_only", was_read_only ? "on" : "off", true);
    }
  } else {
    execute_savepoint_command(statement);
  }
  client_.deliver_result(description, {});
}

Task<> Session::commit_transaction(bool is_implicit) {
  const bool has_rounds = scheduler_.has_sent_round() || scheduler_.has_pending_statements();
  try {
    if (has_rounds && has_unprotected_observation_) {
      co_await scheduler_.finish_statements();
      throw make_unprotected_observation_error();
    }
    co_await scheduler_.commit(is_implicit);
  } catch (const Error&) {
    // The error of an earlier statement leaves the block open, because COMMIT is then skipped.
    if (!scheduler_.has_pending_statements()) status_ = TransactionStatus::idle;
    throw;
  }
  if (has_rounds) scheduler_.record_ending(false);
  const bool has_changed_catalog = transaction_catalog_ != nullptr;
  end_transaction(true);
  // If this fails, the first statement that uses the old catalog reloads it. The timeout is
  // short because a commit may be answered after 28.5 s.
  if (has_changed_catalog) co_await reload_catalog(engine_, 1s);
}

void Session::begin_block(const PgQuery__TransactionStmt& statement) {
  if (status_ == TransactionStatus::in_block) {
    send_notice(NoticeLevel::warning, Error(error_code::active_sql_transaction,
                                            "there is already a transaction in progress"));
  }
  apply_transaction_options(settings_, {statement.options, statement.n_options}, false);
  open_block();
}

void Session::open_block() {
  status_ = TransactionStatus::in_block;
  scheduler_.start_deadline();
}

void Session::execute_savepoint_command(const PgQuery__TransactionStmt& statement) {
  if (status_ == TransactionStatus::idle) {
    throw_outside_block(statement.kind == savepoint_kind ? "SAVEPOINT"
                        : statement.kind == release_kind ? "RELEASE SAVEPOINT"
                                                         : "ROLLBACK TO SAVEPOINT");
  }
  const std::string_view name = statement.savepoint_name;
  if (statement.kind == savepoint_kind) {
    if (savepoints_.size() == max_savepoint_count) {
      throw_error(error_code::program_limit_exceeded,
                  "a transaction can have at most {} savepoints", max_savepoint_count);
    }
    savepoints_.push_back({std::string(name), scheduler_.has_sent_round(),
                           scheduler_.get_write_count(), settings_.take_snapshot()});
    return;
  }
  const auto match = std::find_if(savepoints_.rbegin(), savepoints_.rend(),
                                  [&](const Savepoint& saved) { return saved.name == name; });
  if (match == savepoints_.rend()) {
    throw_error(error_code::invalid_savepoint_specification, "savepoint \"{}\" does not exist",
                name);
  }
  if (statement.kind == rollback_to_kind) roll_back_to_savepoint(*match);
  savepoints_.erase(match.base(), savepoints_.end());
  if (statement.kind == release_kind) savepoints_.pop_back();
}

// Sites cannot undo part of a transaction, so this works only if it undoes everything or nothing.
// Undoing everything releases the read locks too, although later writes may depend on those reads.
void Session::roll_back_to_savepoint(const Savepoint& savepoint) {
  const bool needs_undo =
      status_ == TransactionStatus::failed || savepoint.write_count != scheduler_.get_write_count();
  if (needs_undo && !savepoint.follows_round) {
    scheduler_.abort();
    transaction_catalog_.reset();
    has_unprotected_observation_ = has_observation_;
  } else if (needs_undo) {
    Error error(error_code::feature_not_supported,
                "ROLLBACK TO SAVEPOINT is not supported after a write or an error, unless the "
                "savepoint precedes every access to a table");
    error.hint = "Roll back the whole transaction.";
    throw error;
  }
  settings_.restore_snapshot(savepoint.settings);
  open_block();
}

}  // namespace interlock::sql
