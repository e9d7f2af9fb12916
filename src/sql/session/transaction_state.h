#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/plan/deferred_checks.h"
#include "sql/session/advisory_locks.h"
#include "sql/session/cursor.h"
#include "sql/session/scheduler.h"
#include "sql/session/schema_guard.h"
#include "sql/session/settings.h"
#include "sql/session/temporary_schema.h"
#include "sql/session/transaction_catalog.h"

namespace interlock::sql {

class Notifications;
class SessionLoad;

// The values are those of ReadyForQuery.
enum class TransactionStatus : char { idle = 'I', in_block = 'T', failed = 'E' };

// The transaction that the client sees: its block, modes, savepoints and uncommitted schema. Each
// transition also ends or rolls back the settings, and the scheduler's attempt at the sites. A
// transaction has several attempts only while no result of an earlier one has reached the client.
//
// No method waits. Unless it says otherwise, each requires that no statement is pending.
class TransactionState {
 public:
  TransactionState(Settings& settings, Scheduler& scheduler, TransactionCatalog& catalog,
                   TemporarySchema& temporary_schema)
      : settings_(settings),
        scheduler_(scheduler),
        catalog_(catalog),
        temporary_schema_(temporary_schema) {}

  TransactionStatus get_status() const { return status_; }
  // True in an implicit transaction too.
  bool is_open() const { return is_open_; }
  // Increases whenever a transaction ends.
  std::uint64_t get_number() const { return number_; }
  // Includes the running statement.
  std::uint64_t get_statement_count() const { return statement_count_; }
  // True if the running statement is the first of an implicit transaction.
  bool is_first_implicit_statement() const {
    return status_ == TransactionStatus::idle && statement_count_ == 1;
  }
  bool has_savepoints() const { return !savepoints_.empty(); }
  AdvisoryLocks& get_advisory_locks() { return advisory_locks_; }
  SchemaGuard& get_schema_guard() { return schema_guard_; }
  DeferredChecks& get_deferred_checks() { return deferred_checks_; }
  // Returns null until the session uses LISTEN or NOTIFY.
  Notifications* find_notifications() const { return notifications_.get(); }
  void set_notifications(std::shared_ptr<Notifications> value) {
    notifications_ = std::move(value);
  }

  // Begins an implicit transaction, and returns true, unless one is open. Statements may be
  // pending.
  bool open_transaction();
  void count_statement() {
    ++statement_count_;
    catalog_.get_statement_snapshot().reset();
  }
  // The statements of an implicit transaction that has sent no round are about to run again.
  void reset_statement_count() { statement_count_ = 0; }
  void open_block();
  // COMMIT is running, so its error ends the block.
  void close_block() { status_ = TransactionStatus::idle; }

  // Call it after Scheduler::commit() has succeeded.
  void finish_commit() { end_transaction(true); }
  void roll_back();
  // Call it after Scheduler::end_attempt(). The pending statement is the first of a new
  // transaction.
  void chain_transaction(bool is_committed);
  // Discards the pending statements, and ends the transaction or marks its block as failed. The
  // attempt and its locks remain only if ROLLBACK TO can continue it.
  void fail(const Error& error);
  // Discards the pending statements, and ends the attempt because its catalog was out of date.
  void restart_attempt();
  // As Scheduler::replace_attempt(), which also discards the transaction's schema changes.
  void replace_attempt();

  // The running statement truncates one table, and is the transaction's first use of a site.
  void record_truncation(std::uint64_t table_id) { truncation_ = {table_id, statement_count_}; }
  // True if the previous statement was that one.
  bool follows_truncation(std::uint64_t table_id) const {
    return truncation_ == std::pair(table_id, statement_count_ - 1);
  }
  // Keeps `load` until the transaction ends or fails.
  void set_load(std::shared_ptr<SessionLoad> load) { load_ = std::move(load); }

  // These throw Error.
  void add_savepoint(std::string_view name);
  void release_savepoint(std::string_view name);
  std::uint64_t roll_back_to_savepoint(std::string_view name);  // Returns its statement number.

  // `cursor` is closed by a rollback of the statement `statement_number`, and by a commit unless it
  // is holdable.
  void add_cursor(const std::shared_ptr<Cursor>& cursor, std::uint64_t statement_number,
                  std::vector<std::uint64_t> table_ids, std::shared_ptr<const Catalog> catalog);
  // Throws Error (55006) if a table of an open cursor has changed since `earlier_catalog`.
  void check_cursor_tables(const Catalog& earlier_catalog, const Catalog& catalog) const;
  // A cursor whose portal was closed or replaced lives until the end of the batch. `test` tells it
  // from an open one.
  void set_closed_cursor_test(std::function<bool(const Cursor&)> test) {
    is_cursor_closed_ = std::move(test);
  }
  void record_change(CursorEvent event);  // Calls Cursor::record_change() for each.
  void record_cursor_writes(const SiteOperations& operations);  // See Cursor::record_writes().
  bool has_cursors() const { return !cursors_.empty(); }
  // Returns a cursor that needs completion before `event`, or null. For a rename of a relation
  // or of a part of one, `renamed_relation` is its name without the schema.
  std::shared_ptr<Cursor> find_incomplete_cursor(CursorEvent event,
                                                 std::string_view renamed_relation = {});

  bool is_long_read() const;
  // Forgets the transaction's copies of the catalog, which must have no change that it keeps.
  void discard_catalogs();
  // A schema change that was planned with `catalog` is about to lock it.
  void begin_schema_change(const std::shared_ptr<const Catalog>& catalog);

 private:
  struct Savepoint {
    std::string name;
    std::uint64_t number = 0;  // See RollbackTracker.
    std::uint64_t statement_count = 0;
    TransactionModes modes;
    std::shared_ptr<const Settings::Snapshot> settings;
    std::size_t settings_snapshot_count = 0;  // Distinct ones, through this savepoint.
    std::shared_ptr<const Catalog> catalog;
    TemporarySchema::Pointer temporary_objects;
  };

  struct OpenCursor {
    std::weak_ptr<Cursor> cursor;
    std::uint64_t statement_number = 0;
    std::vector<std::uint64_t> table_ids;
    std::shared_ptr<const Catalog> catalog;  // When it was opened.
  };

  void close_cursors(std::uint64_t kept_statement_count, bool is_committed);
  std::vector<Savepoint>::iterator find_savepoint(std::string_view name);
  void end_transaction(bool is_committed);
  void discard_temporary_changes();

  Settings& settings_;
  Scheduler& scheduler_;
  TransactionCatalog& catalog_;
  TemporarySchema& temporary_schema_;
  TransactionStatus status_ = TransactionStatus::idle;
  bool is_open_ = false;
  std::uint64_t number_ = 0;
  std::uint64_t statement_count_ = 0;
  std::vector<Savepoint> savepoints_;
  std::vector<OpenCursor> cursors_;
  std::function<bool(const Cursor&)> is_cursor_closed_;
  DeferredChecks deferred_checks_;
  AdvisoryLocks advisory_locks_;
  SchemaGuard schema_guard_;
  std::shared_ptr<Notifications> notifications_;
  // The id of the table, and the number of the statement.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> truncation_;
  std::shared_ptr<SessionLoad> load_;
};

}  // namespace interlock::sql
