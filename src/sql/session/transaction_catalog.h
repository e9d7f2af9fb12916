#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "proto/operation.pb.h"
#include "sql/plan/statement_context.h"
#include "sql/session/catalog_cache.h"
#include "sql/session/catalog_reads.h"
#include "sql/session/statement_cache.h"

namespace interlock::sql {

class CatalogSnapshot;
class RoundRunner;
class Session;
struct PlanPrivileges;
struct StatementDescription;

Error make_schema_conflict_error();
Error make_dropped_database_error();  // It ends the connection.
// False for an abort or a cancel, which tells the client nothing about the catalog.
bool may_depend_on_catalog(const Error& error);

// The catalog of a session's transaction: the version that it plans with, its own changes, and what
// it has read. See docs/catalog.md.
//
// A statement is planned with the gateway's cache, which may be out of date. Its reads are
// *unconfirmed* until the home site's version, at a time after the statement arrived, is one for
// which they are *validated*. Nothing that depends on them may leave the session until then.
//
// The tasks throw Error: stale_catalog if a read no longer holds, and 40001 if the home site does
// not answer or if a change that concerns a read is in doubt. Not thread-safe.
class TransactionCatalog {
 public:
  using Pointer = std::shared_ptr<const Catalog>;

  TransactionCatalog(Session& session, DatabaseId database);

  // These catalogs show the session's database, but lack its search path.

  // The gateway's, which the transaction may not have validated its reads with.
  const Pointer& get_cached() const { return selection_->catalog; }
  // Returns get_changed(), or else the latest that the transaction has validated its reads with.
  // Privileges always come from this one.
  const Pointer& get_current() const { return changed_ ? changed_ : get_committed(); }
  // Returns null unless the transaction reads a snapshot that precedes get_current(), or will keep
  // reading one. That snapshot's catalog then has the definitions to read with.
  const Pointer& get_pinned() const;
  // True if every later plan uses get_pinned(), because the transaction cannot write.
  bool is_pin_final() const;
  // Returns null unless the transaction has begun to change the schema. Its own copy is current for
  // as long as it holds the schema lock, so its later reads need no validation.
  const Pointer& get_changed() const { return changed_; }
  void set_changed(Pointer catalog) {
    changed_ = catalog ? select_database(std::move(catalog), database_) : nullptr;
  }
  // A schema change is about to lock the catalog.
  void begin_change();
  // Returns null until read_listed() has read the catalog like a table's rows, for pg_catalog.
  const Pointer& get_listed() const { return listed_; }
  Task<> read_listed(RoundRunner& runner);
  // What the running statement sees of pg_catalog. Null until it first looks.
  std::shared_ptr<const CatalogSnapshot>& get_statement_snapshot() { return statement_snapshot_; }
  // True if the gateway has loaded a later catalog than the first that the transaction has read.
  bool has_advanced() const;

  // True once the gateway has loaded a catalog without the session's database. No read holds then.
  bool is_database_dropped() const;

  // Returns the sites of the catalog that a statement would now be planned with.
  SiteMap get_site_map() const;

  // A stale read may get a timestamp at which the rows were at other sites, or a new site's copies
  // were incomplete. This makes `operations` fail with stale_catalog then.
  void add_site_checks(SiteOperations& operations) const;

  // Call it for each batch, and for each wait whose end may tell the client of a schema change.
  void expire_confirmation() { is_confirmed_ = has_skipped_confirmation_ = false; }
  void end_batch();

  // Call is_ready() before each step that plans with the catalog, and prepare_step() if that
  // returns false.
  bool is_ready(CatalogUse use);
  Task<> prepare_step(CatalogUse use);
  // Loads every change that was acknowledged before this call, and validates the reads.
  Task<> confirm();
  // Does nothing unless has_prepared_change(). Confirms the catalog once that change is decided.
  Task<> wait_for_prepared_change();
  // Combines these two.
  Task<> confirm_decided();
  // For a function that uses the current catalog without recording its reads. Unlike
  // confirm_decided(), it fails only for an undecided change of privileges, and only if
  // `checks_privileges`.
  Task<> refresh(bool checks_privileges);
  // For a function or command on the relation `name` that no round validates, such as nextval().
  // Makes the catalog include each acknowledged change of that name, and of privileges if
  // `checks_privileges`.
  Task<> prepare_effect(std::string_view name, bool checks_privileges);
  // True if get_current() is known to have each change that the client or a result may depend on.
  bool is_confirmed() const;
  bool has_prepared_change() const { return !changed_ && cache_.get_prepared_catalog(); }

  // Keeps get_current() from following the gateway's cache until the next step or validation.
  void hold_current() { committed_ = get_committed(); }

  // These record reads. Those of a plan that is only described end with their confirmation.
  void record_description(const StatementDescription& plan);
  void record_execution(const StatementDescription& plan);
  // `result` is null if the call has failed.
  void record_call(const CatalogSnapshot& snapshot, const SystemFunction& function,
                   const Row& arguments, const Value* result);
  void record_site_reads(const SiteReads& reads, std::uint64_t statement_number);
  SiteSet read_sites(SiteRole role);
  // These are for a function or command, which has refreshed get_current() as far as it needs.
  // `text` is such as 'public."Orders"'.
  void record_relation(std::string_view text);
  void record_names(const PlanNames& names);
  void record_whole_catalog();
  // `catalog` is the one that it was planned with.
  void record_skipped_change(const Pointer& catalog, std::string_view text);
  // Planning has failed after these look-ups. They count if the error reaches confirm_error().
  void set_failed_names(std::shared_ptr<const PlanNames> names);
  // Call it before `error`, which a step has met outside the scheduler with `planned_version`,
  // reaches the client. Throws stale_catalog if the step may now have another outcome.
  Task<> confirm_error(const Error& error, std::uint64_t planned_version);
  bool has_pending_calls() const { return !pending_reads_.is_empty(); }
  // The running schema change starts again if it finds another catalog under the schema lock.
  void discard_pending_calls() { pending_reads_.clear(); }

  bool has_unconfirmed_reads() const { return has_unconfirmed_reads_; }
  // True if confirm() must precede the delivery of a statement's `error`. After refresh(), a
  // function can miss a name that a prepared change creates.
  bool needs_confirmation_of(const Error& error) const;
  // The client has received the results of the statements through `statement_number`. Without
  // `are_tables_checked`, no site has checked the versions of that statement's tables.
  void record_delivery(std::uint64_t statement_number, bool are_tables_checked);
  // The client receives an error, and the transaction may continue from a savepoint.
  void record_failure(const Error& error);
  // The other statements will run again.
  void discard_undelivered_reads();
  // True if the reads hold in the gateway's cached catalog.
  bool are_reads_current() const;

  // True if the reads are known to hold in every version that the gateway has loaded.
  bool is_validated() const;
  // Makes that so, whether a prepared change commits or not. On a snapshot the reads must hold in
  // the catalog at its timestamp instead.
  Task<> validate_reads();
  // Returns nullopt if a round needs no check. Requires is_validated().
  std::optional<std::uint64_t> get_round_version() const;
  // Returns an empty task if the round's result may be used at once.
  Task<> validate_round_result(proto::CatalogStatus status, CatalogCache::Stamp round_start);
  // The commit has succeeded, so nothing may fail for the reads any more.
  void discard_reads();

  // The attempt has ended, with its snapshot and its locks.
  void end_attempt();
  // The next attempt of the batch's only query reads the catalog on its snapshot before it plans.
  void start_with_snapshot() { starts_with_snapshot_ = true; }
  void end_transaction();

 private:
  // The reads of a statement that has not been delivered.
  struct PendingPlan {
    std::shared_ptr<const PlanNames> names;
    std::shared_ptr<const PlanPrivileges> privileges;
    CatalogReads::Scope scope;
    Pointer privilege_catalog;
    std::uint64_t statement_number = 0;  // 0 if it is only described.
    bool is_confirmed = false;
  };

  const Pointer& get_committed() const { return committed_ ? committed_ : get_cached(); }
  SiteMap get_site_map(const Catalog& catalog) const;
  const CatalogReads::Scope& get_scope(const Pointer& catalog);
  bool is_long_read() const;
  bool needs_confirmation(CatalogUse use) const;
  bool needs_early_pin() const;
  Task<Pointer> read_in_attempt(RoundRunner& runner);
  Task<> pin_snapshot_catalog();
  void begin_read(const Pointer& catalog, bool is_confirmed);
  void record_plan(const StatementDescription& plan, std::uint64_t statement_number);
  const CatalogReads::Scope* begin_function_read();
  void mark_reads_confirmed();
  std::uint64_t get_target_version() const;
  NameChange compare_reads(const Pointer& definitions, const Catalog& privileges) const;

  Session& session_;
  CatalogCache& cache_;
  const DatabaseId database_;
  const std::shared_ptr<const CatalogCache::Selection> selection_;

  Pointer committed_;  // While it is null, the transaction follows the cache.
  Pointer changed_;
  std::uint64_t base_version_ = 0;  // The version that `changed_` was copied from.
  Pointer at_snapshot_;
  Pointer listed_;
  std::shared_ptr<const CatalogSnapshot> statement_snapshot_;
  bool starts_with_snapshot_ = false;

  bool is_confirmed_ = false;              // The cache has each change that the client may know of.
  bool has_skipped_confirmation_ = false;  // A long read continues without its home site.

  std::vector<PendingPlan> pending_plans_;
  CatalogReads pending_reads_;  // The others of the first statement that has not been delivered.
  CatalogReads delivered_reads_;
  SiteReads pending_site_reads_;  // Those of the statements through `site_read_statement_`.
  std::uint64_t site_read_statement_ = 0;
  SiteReads delivered_site_reads_;
  std::shared_ptr<const PlanNames> failed_names_;
  bool has_planned_ = false;   // In this batch.
  bool is_preparing_ = false;  // The batch is of CatalogUse::preparation, and has the lease.
  bool has_unconfirmed_reads_ = false;
  Pointer first_read_catalog_;  // Null until the transaction has a read.
  // The get_target_version() in which all reads hold, if that is known.
  std::optional<std::uint64_t> validated_version_;
  CatalogReads::Scope scope_;  // The last one, which most reads share.
};

}  // namespace interlock::sql
