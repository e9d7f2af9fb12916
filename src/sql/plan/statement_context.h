#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/error.h"
#include "base/ids.h"
#include "base/task.h"
#include "base/time.h"
#include "kv/operation.h"
#include "kv/query_resources.h"
#include "kv/round_trips.h"
#include "proto/operation.pb.h"
#include "sql/bind/system_objects.h"
#include "sql/catalog/catalog.h"
#include "sql/operators/continuation.h"
#include "sql/parse/parser.h"
#include "sql/plan/write_footprint.h"
#include "sql/types/environment.h"
#include "sql/types/row_page.h"
#include "sql/types/value.h"

namespace interlock::sql {

class DeferredChecks;
struct PrepareEnvironment;
struct UtilityStatement;

struct SiteOperation {
  SiteId site = 0;
  kv::Operation operation;
  bool is_secondary = false;  // It completes a write, so its rows are not those of the statement.
};

using SiteOperations = std::vector<SiteOperation>;
using OperationResults = std::vector<proto::OperationResult>;
using AutonomousResults = std::vector<Result<OperationResults>>;  // One for each transaction.

// The part of a session's state on which names and privileges depend.
struct SessionScope {
  std::shared_ptr<const Catalog> catalog;
  std::string role;
  std::string search_path;                 // The value of that setting.
  std::function<void()> restore_settings;  // Undoes later changes. For the gateway's thread.
};

// The roles through which a session has its privileges, as the catalog stores their names.
struct SessionIdentity {
  std::string user;  // Who has logged in.
  std::uint64_t user_id = 0;
  std::string session_role;  // Of SET SESSION AUTHORIZATION, or else `user`.
  std::string current_role;  // Of SET ROLE, or else `session_role`.
};

// Thrown by StatementContext::lock_schema(). It is no Error, which the statement might handle.
struct OutdatedSchemaChange {};

// Runs operations in one transaction.
class RoundRunner {
 public:
  virtual ~RoundRunner() = default;

  // Runs `operations` in one round, and returns their results in the same order. A site may occur
  // more than once; its operations run in order. `operations` is not empty. On failure it throws
  // Error, or the suspended statement is destroyed.
  virtual Task<OperationResults> run_operations(SiteOperations operations,
                                                Continuation continuation) = 0;
};

// What the statement of a cursor learns each time it continues.
struct CursorState {
  std::uint64_t requested_row_count = 0;  // The client waits for this many.
  std::uint64_t change_count = 0;         // It grows when the transaction writes, or undoes writes.
};

// What a running statement needs from its session. A statement awaits one task at a time, and
// awaiting any task other than run_operations(), send_rows() and run_on_worker() implies
// Continuation::more_rounds.
class StatementContext : public RoundRunner {
 public:
  virtual SiteId get_home_site() const = 0;
  // Returns the sites in the statement's catalog. A schema change may use them freely, because it
  // checks that catalog's version. Any other statement uses a SiteReader, and passes its reads to
  // record_site_reads() before each request and before it ends.
  virtual SiteMap get_site_map() const = 0;
  virtual void record_site_reads(const SiteReads& /*reads*/) {}
  virtual ClusterVersion get_cluster_version() const = 0;
  // As in kv::TransactionService.
  virtual std::optional<std::string> peek_mirrored_row(SiteId /*site*/, std::string_view /*key*/) {
    return std::nullopt;
  }
  virtual Environment& get_environment() = 0;
  virtual DeferredChecks& get_deferred_checks() = 0;
  // These send a NOTICE or a WARNING to the client.
  virtual void add_notice(std::string message) = 0;
  virtual void add_warning(std::string message) = 0;
  // As add_notice(), but the client gets it at once, even if the statement is later repeated.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps the message.
  virtual void send_progress_notice(std::string /*message*/) {}
  // A statement that sends any number of those awaits this after each. It returns once the client
  // can take more.
  virtual Task<> drain_notices() { co_return; }

  // A savepoint within the statement. While there is one, a round's error for which
  // can_recover_from() is true is thrown by run_operations().
  virtual Task<std::uint64_t> add_savepoint() = 0;
  virtual Task<> end_savepoint(std::uint64_t savepoint, bool rolls_back) = 0;
  // Commits or aborts the transaction in the middle of a procedure, and begins the next one.
  virtual Task<> restart_transaction(bool /*should_commit*/) {
    throw Error(error_code::invalid_transaction_termination, "invalid transaction termination");
  }
  // Removes from `error` the values that the session's role may not read.
  virtual void hide_row(Error& /*error*/) {}
  // True if the transaction can continue after `error` by rolling back to a savepoint.
  virtual bool can_recover_from(const Error& error) const = 0;

  // Sends leading rows of the result, of about 256 KiB; StatementResult has the rest. Returns once
  // the client can take more. For a cursor, other statements may run meanwhile.
  virtual Task<> send_rows(RowPage page) = 0;
  // Takes a chunk of a plan with PrepareEnvironment::is_staged. Returns once it can take more.
  virtual Task<> stage_rows(const RowPage& /*rows*/) {
    throw Error(error_code::internal_error, "the statement is no staged load");
  }
  // Tells the cursor how much memory the statement keeps during the next send_rows().
  virtual void set_suspended_bytes(std::size_t /*byte_count*/) {}
  // True if a read of a further site could still require the statement to run again, which
  // send_rows() would make impossible. After an Error with stale_catalog, it is false.
  virtual bool has_tentative_snapshot() const { return false; }
  // True if the statement's last round has committed a write, so the statement must not fail.
  virtual bool has_committed() const { return false; }
  virtual std::size_t get_round_count() const { return 0; }           // Of this statement.
  virtual kv::RoundTripCounts get_round_trips() const { return {}; }  // Of the session so far.
  virtual bool is_speculation_enabled() const { return false; }
  virtual bool has_cursor() const { return false; }
  virtual CursorState get_cursor_state() const { return {}; }  // Requires has_cursor().
  // Returns the writes of other statements since the last call. Requires has_cursor().
  virtual WriteFootprint take_cursor_footprint() { return {}; }
  // See sql/plan/numbered_statements.h.
  virtual std::uint64_t allocate_statement_number(bool is_cursor) = 0;
  // Returns how many rows the client fetches, or 0 for all. Only for a statement that has
  // StatementDescription::writes_for_each_row.
  virtual std::size_t take_row_limit() { return 0; }

  // Runs `slice`, of about 20 ms, on another thread. It must own its state, and must not throw.
  // After a cancel, statement_timeout or the deadline this throws Error, without waiting for it.
  virtual Task<> run_on_worker(std::function<void()> slice) = 0;
  // Runs `step`, which plans a statement, without blocking other sessions. It may run twice. Throws
  // Error, also after a cancel, statement_timeout or the deadline.
  virtual Task<> run_planning_step(std::function<void()> step) {
    step();
    co_return;
  }
  virtual kv::QueryResources& get_query_resources() = 0;
  // See RowCountCache and CommitRateCache.
  virtual double estimate_commit_rate() { return 0; }
  virtual double estimate_row_count(const Table& /*table*/) { return 0; }

  // These are for the late statements of a routine (sql/bind/late_binding.h). The first calls
  // `bind` as a planning step, and records the names that it reads.
  virtual Task<> bind_late_statement(
      const std::function<void(const PrepareEnvironment&)>& /*bind*/) {
    throw Error(error_code::feature_not_supported, "a job cannot run a routine with EXECUTE");
  }
  // Runs LOCK or, if `may_change_schema`, a schema change. Returns its row count.
  virtual Task<std::uint64_t> run_utility_statement(const UtilityStatement& /*utility*/,
                                                    const Row& /*values*/,
                                                    bool /*may_change_schema*/) {
    throw Error(error_code::internal_error, "the transaction has no session");
  }

  // The statement, or a query nested in it, has done something that must happen only once.
  virtual void record_effect() {}

  virtual SessionScope get_session_scope() = 0;
  virtual Task<Value> call_session_function(const SessionFunction& function, Row arguments) = 0;
  virtual Task<std::vector<Row>> read_virtual_table(const VirtualTable& table) = 0;

  // See sql/session/table_leases.h. The process id identifies the session's own leases.
  virtual Task<bool> acquire_table_lease(std::shared_ptr<const Table> /*table*/,
                                         bool /*refuses_waits*/) {
    co_return false;
  }
  virtual Task<> wait_for_table_leases(std::vector<std::shared_ptr<const Table>> /*tables*/) {
    co_return;
  }
  virtual std::uint32_t get_process_id() const { return 0; }
  virtual SessionIdentity get_session_identity() {
    throw Error(error_code::feature_not_supported, "a job cannot start another job");
  }
  virtual std::string get_user_name() const { return {}; }            // Who has logged in.
  virtual std::uint32_t get_job_step_row_count() const { return 0; }  // interlock.job_step_rows.

  // Takes the schema lock, unless the transaction has it. Schema changes queue for that one lock
  // before they lock the catalog at every site, so they neither deadlock nor outdate each other.
  // Throws OutdatedSchemaChange if the catalog no longer has `planned_version` by then, or the
  // Error stale_catalog if the statement has had an effect, and so cannot start again.
  virtual Task<> lock_schema(std::uint64_t /*planned_version*/, proto::Precedence /*precedence*/) {
    co_return;
  }
  virtual bool has_schema_lock() const { return false; }
  // Returns the committed catalog, or null unless the transaction has changed it at every site.
  virtual std::shared_ptr<const Catalog> find_catalog_before_changes() const { return nullptr; }
  // See sql/catalog/temporary_objects.h.
  virtual std::string get_session_key() const {
    throw Error(error_code::feature_not_supported, "a job cannot change a temporary object");
  }
  // Requires is_whole_transaction(), and that the statement has only written autonomously.
  virtual void release_schema_lock() {}
  // As JobContext::share_schema_lock().
  virtual Task<std::shared_ptr<void>> share_schema_lock() { co_return nullptr; }

  // Replaces the catalog with which the rest of this transaction is prepared. When the transaction
  // commits, the session must reload its shared catalog.
  virtual void set_transaction_catalog(std::shared_ptr<const Catalog> catalog) = 0;

  // True if this statement is all of its transaction: no BEGIN, and no other statement in its
  // batch. Such a statement may use autonomous transactions only, and then has no deadline.
  virtual bool is_whole_transaction() const = 0;
  // As run_operations() for each of `rounds`, but concurrently, and each in a new transaction that
  // commits with that round. A failure leaves the statement's own transaction intact. Throws Error
  // if the statement is canceled.
  virtual Task<AutonomousResults> run_autonomous_transactions(
      std::vector<SiteOperations> rounds) = 0;

  // Returns once Environment::min_clock_time covers the earlier statements.
  virtual Task<> wait_for_clock_samples() { co_return; }
  // Returns once the sites have granted the locks of all earlier writes and locking clauses.
  virtual Task<> wait_for_locks() { co_return; }
  // Throws Error if the statement is canceled.
  virtual Task<> sleep_for(Duration duration) = 0;

  // Returns `count` new values for an identity column. Unlike other tasks it neither waits for
  // earlier statements nor sends their operations, so it adds no round. `table` outlives the task.
  virtual Task<std::vector<std::int64_t>> allocate_identity_values(const Table& table,
                                                                   std::uint32_t column,
                                                                   std::size_t count) = 0;
};

}  // namespace interlock::sql
