#include "sql/session/transaction_catalog.h"

#include <algorithm>
#include <utility>

#include "kv/topology.h"
#include "sql/bind/catalog_overloads.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/parse/relation_name.h"
#include "sql/session/session.h"
#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {
namespace {

// After this, a statement continues on the earlier version of a table whose change is undecided.
constexpr Duration table_decision_timeout = 1s;

bool is_unknown_name(const Error& error) {
  return error.code == error_code::undefined_table || error.code == error_code::undefined_column ||
         is_missing_function_error(error) || error.code == error_code::undefined_object ||
         error.code == error_code::invalid_schema_name ||
         error.code == error_code::invalid_catalog_name;
}

[[noreturn]] void throw_outdated_read() {
  throw Error(error_code::stale_catalog, "the catalog changed after the transaction read it");
}

class SnapshotRunner final : public RoundRunner {
 public:
  explicit SnapshotRunner(Scheduler& scheduler) : scheduler_(scheduler) {}

  Task<OperationResults> run_operations(SiteOperations operations, Continuation) override {
    return scheduler_.read_snapshot(std::move(operations));
  }

 private:
  Scheduler& scheduler_;
};

Task<Catalog> read_catalog_rows(SiteId site, RoundRunner& runner, proto::Operation operation) {
  SiteOperations operations;
  operations.push_back({site, std::move(operation)});
  const OperationResults results =
      co_await runner.run_operations(std::move(operations), Continuation::more_rounds);
  co_return decode_catalog(results.front());
}

// A client that has only prepared statements has no transaction, and so no deadline.
template <typename T>
Task<T> wait_in_session(Session& session, Task<T> task) {
  return session.get_scheduler().wait_for_task(std::move(task),
                                               session.get_transaction().is_open());
}

Task<std::optional<Error>> wait_for_decision(Session& session, Duration timeout) {
  return wait_in_session(session, wait_for_catalog_decision(session.get_engine(), timeout));
}

}  // namespace

Error make_schema_conflict_error() {
  return {error_code::serialization_failure,
          "could not serialize access due to a concurrent schema change"};
}

Error make_dropped_database_error() {
  return {error_code::admin_shutdown, "terminating connection because its database was dropped"};
}

bool may_depend_on_catalog(const Error& error) {
  return !error.code.starts_with("40") && !error.code.starts_with("57") &&
         error.code != error_code::stale_catalog;
}

TransactionCatalog::TransactionCatalog(Session& session, DatabaseId database)
    : session_(session),
      cache_(session.get_engine().catalog_cache),
      database_(database),
      selection_(cache_.open_selection(database)) {}

bool TransactionCatalog::is_long_read() const { return session_.get_transaction().is_long_read(); }

const TransactionCatalog::Pointer& TransactionCatalog::get_pinned() const {
  static const Pointer none;
  if ((!at_snapshot_ && !listed_) || changed_ || session_.get_scheduler().has_written())
    return none;
  if (at_snapshot_) return at_snapshot_;
  return session_.get_settings().is_read_only() || is_long_read() ? listed_ : none;
}

bool TransactionCatalog::is_pin_final() const {
  return get_pinned() && session_.get_settings().is_read_only() && (is_long_read() || listed_);
}

SiteMap TransactionCatalog::get_site_map(const Catalog& catalog) const {
  return catalog.get_site_map(session_.get_engine().transactions.get_founding_site_count());
}

SiteMap TransactionCatalog::get_site_map() const {
  const Pointer& pinned = get_pinned();
  return get_site_map(pinned ? *pinned : *get_current());
}

void TransactionCatalog::add_site_checks(SiteOperations& operations) const {
  if (session_.get_scheduler().has_written() || session_.get_settings().get_max_staleness() == 0s)
    return;
  const Pointer& pinned = get_pinned();
  const std::string& row = (pinned ? pinned : get_current())->get_topology_row();
  SiteSet checked_sites;
  for (SiteOperation& added : operations) {
    if (row.empty() || checked_sites.contains(added.site)) continue;
    checked_sites.insert(added.site);
    proto::Operation checked = added.operation.make_message();
    proto::VersionCheck& check = *checked.add_version_checks();
    check.set_key(std::string(kv::topology_key));
    check.set_expected_value(row);
    added.operation = std::move(checked);
  }
}

void TransactionCatalog::begin_change() {
  if (!changed_) base_version_ = get_committed()->get_version();
}

Task<TransactionCatalog::Pointer> TransactionCatalog::read_in_attempt(RoundRunner& runner) {
  const SiteId site = session_.get_engine().transactions.get_home_site();
  Task<Catalog> read =
      read_catalog_rows(site, runner, make_get_operation(make_catalog_version_key()));
  const Catalog version_only = co_await read;
  for (const Pointer* known :
       {&get_cached(), &get_committed(), static_cast<const Pointer*>(&first_read_catalog_)}) {
    if (*known && (*known)->get_version() == version_only.get_version()) co_return *known;
  }
  read = read_catalog_rows(site, runner, make_catalog_read_operation());
  Catalog whole = co_await read;
  co_return select_database(std::make_shared<Catalog>(std::move(whole)), database_);
}

Task<> TransactionCatalog::read_listed(RoundRunner& runner) {
  if (changed_ || listed_) co_return;
  Pointer catalog = co_await read_in_attempt(runner);
  listed_ = std::move(catalog);
  statement_snapshot_.reset();
}

Task<> TransactionCatalog::pin_snapshot_catalog() {
  SnapshotRunner runner(session_.get_scheduler());
  Pointer catalog = listed_;
  if (!catalog) catalog = co_await read_in_attempt(runner);
  at_snapshot_ = std::move(catalog);
}

// The confirmed version may be that of a prepared change, which the cache may have learned to be
// committed since.
bool TransactionCatalog::is_confirmed() const {
  return is_confirmed_ && (changed_ || get_committed()->get_version() == cache_.get_site_version());
}

bool TransactionCatalog::has_advanced() const {
  return first_read_catalog_ &&
         first_read_catalog_->get_version() != cache_.get_catalog()->get_version();
}

bool TransactionCatalog::is_database_dropped() const {
  return database_ != initial_database && database_ != maintenance_database &&
         !get_cached()->get_created_databases().contains(database_);
}

void TransactionCatalog::end_batch() {
  committed_.reset();
  failed_names_.reset();
  has_planned_ = starts_with_snapshot_ = is_preparing_ = false;
}

// A statement that a round confirms needs no earlier confirmation, if it can be repeated. Otherwise
// an outdated plan would cost the transaction, so the lease must show that this is unlikely.
bool TransactionCatalog::needs_confirmation(CatalogUse use) const {
  if (is_confirmed_ || has_skipped_confirmation_) return false;
  const Scheduler& scheduler = session_.get_scheduler();
  if (use == CatalogUse::description || changed_ || scheduler.has_fixed_snapshot()) return true;
  if (use == CatalogUse::preparation || !scheduler.can_restart()) return !cache_.use_lease();
  return cache_.may_be_outdated() ||
         session_.get_engine().transactions.get_cluster_version() < ClusterVersion::v5;
}

// A long read must not depend on its site's history later. The read would wait for a prepared
// change, however.
bool TransactionCatalog::needs_early_pin() const {
  const Scheduler& scheduler = session_.get_scheduler();
  if (changed_ || cache_.get_prepared_catalog()) return false;
  if (starts_with_snapshot_ && !scheduler.has_sent_round()) return true;
  return scheduler.has_fixed_snapshot() && is_long_read() && !get_pinned();
}

bool TransactionCatalog::is_ready(CatalogUse use) {
  is_preparing_ = false;
  if (session_.get_transaction().get_status() == TransactionStatus::failed) return true;
  if (is_database_dropped()) return false;
  // Such a read uses only its snapshot's catalog, which a follower has without its leader.
  if (is_pin_final() && is_long_read()) {
    has_skipped_confirmation_ = true;
  } else if (needs_confirmation(use) || needs_early_pin() || !is_validated()) {
    return false;
  }
  is_preparing_ = use == CatalogUse::preparation;
  if (committed_ != get_cached()) committed_ = get_cached();
  return true;
}

Task<> TransactionCatalog::prepare_step(CatalogUse use) {
  const Scheduler& scheduler = session_.get_scheduler();
  const bool is_long_snapshot = is_long_read() && scheduler.has_fixed_snapshot();
  if (is_long_snapshot && session_.get_settings().is_read_only() && !has_prepared_change())
    has_skipped_confirmation_ = true;
  try {
    if (needs_confirmation(use)) co_await confirm();
  } catch (const Error& error) {
    // A long read outlasts a failure of the home site, and needs the current catalog only to write.
    if (!error.is_retryable() || !is_long_snapshot || !scheduler.has_fixed_snapshot()) throw;
    has_skipped_confirmation_ = true;
  }
  if (needs_early_pin()) co_await pin_snapshot_catalog();
  co_await validate_reads();
}

Task<> TransactionCatalog::confirm() {
  Task<> load = wait_in_session(session_, load_catalog(session_.get_engine()));
  co_await load;
  // Only a round reports that the attempt has lost the schema lock. A statement without one, such
  // as setval(), would keep the privileges of the transaction's own copy.
  if (changed_ && cache_.get_catalog()->get_version() > base_version_)
    throw make_schema_conflict_error();
  is_confirmed_ = true;
  co_await validate_reads();
}

Task<> TransactionCatalog::confirm_decided() {
  if (changed_) co_return;
  co_await confirm();
  co_await wait_for_prepared_change();
}

Task<> TransactionCatalog::wait_for_prepared_change() {
  if (!has_prepared_change()) co_return;
  std::optional<Error> error = co_await wait_for_decision(session_, catalog_load_timeout);
  if (error) throw std::move(*error);
  co_await confirm();
}

Task<> TransactionCatalog::refresh(bool checks_privileges) {
  if (changed_) co_return;
  co_await confirm();
  if (!has_prepared_change()) co_return;
  const bool needs_decision = checks_privileges && cache_.has_prepared_access_change();
  std::optional<Error> error = co_await wait_for_decision(
      session_, needs_decision ? catalog_load_timeout : catalog_decision_timeout);
  if (error && needs_decision) throw std::move(*error);
  if (!error) co_await confirm();
}

Task<> TransactionCatalog::prepare_effect(std::string_view name, bool checks_privileges) {
  if (changed_) co_return;
  if (!is_confirmed_ && !cache_.use_lease()) {
    co_await confirm();
  } else {
    co_await validate_reads();
  }
  const Pointer& prepared = selection_->prepared_catalog;
  if (!prepared) co_return;
  const auto [schema, relation] = parse_qualified_name(name);
  const NameRead read{NameKind::relation, std::string(schema), std::string(relation)};
  if ((checks_privileges && cache_.has_prepared_access_change()) ||
      compare_name(read, get_scope(get_committed())->path, *get_committed(), *prepared) !=
          NameChange::none) {
    co_await wait_for_prepared_change();
  }
}

const CatalogReads::Scope& TransactionCatalog::get_scope(const Pointer& catalog) {
  const std::string& setting = session_.get_settings().get_search_path();
  const std::string& role_name = session_.get_path_role_name();
  if (!scope_ || scope_->catalog != catalog || scope_->path.setting != setting ||
      scope_->path.role_name != role_name) {
    scope_ = std::make_shared<CatalogScope>(
        catalog, SessionPath{setting, role_name, session_.get_engine().administrator_name});
  }
  return scope_;
}

void TransactionCatalog::begin_read(const Pointer& catalog, bool is_confirmed) {
  hold_current();
  if (!first_read_catalog_) {
    first_read_catalog_ = catalog;
    validated_version_ = catalog->get_version();
  }
  if (has_prepared_change() || validated_version_ != catalog->get_version())
    validated_version_.reset();
  has_unconfirmed_reads_ = has_unconfirmed_reads_ || !is_confirmed;
}

void TransactionCatalog::record_description(const StatementDescription& plan) {
  record_plan(plan, 0);
}

void TransactionCatalog::record_execution(const StatementDescription& plan) {
  record_plan(plan, session_.get_transaction().get_statement_count());
}

void TransactionCatalog::record_plan(const StatementDescription& plan,
                                     std::uint64_t statement_number) {
  if (!plan.names || changed_) return;
  has_planned_ = true;
  if (failed_names_) failed_names_.reset();
  const bool is_plan_confirmed =
      is_confirmed() || (has_skipped_confirmation_ && plan.effect == StatementEffect::read);
  if (statement_number == 0 && (is_plan_confirmed || is_preparing_)) return;
  const Pointer& pinned = get_pinned();
  const Pointer& catalog =
      pinned && pinned->get_version() == plan.names->catalog_version ? pinned : get_committed();
  begin_read(catalog, is_plan_confirmed);
  const CatalogReads::Scope& scope = get_scope(catalog);
  if (!pending_plans_.empty()) {
    PendingPlan& last = pending_plans_.back();
    // The earlier execution's reads last at least as long as this one's.
    if (last.names == plan.names && last.scope == scope && last.is_confirmed == is_plan_confirmed) {
      if (last.statement_number == 0) last.statement_number = statement_number;
      return;
    }
  }
  pending_plans_.push_back(
      {plan.names, plan.privileges, scope, get_committed(), statement_number, is_plan_confirmed});
}

void TransactionCatalog::record_call(const CatalogSnapshot& snapshot,
                                     const SystemFunction& function, const Row& arguments,
                                     const Value* result) {
  // The sites lock or validate the read of the listed catalog.
  if (changed_ || listed_ || session_.get_scheduler().has_committed()) return;
  const Pointer& catalog = snapshot.get_shared_catalog();
  const Pointer& pinned = get_pinned();
  const bool is_latest =
      catalog->get_version() == (pinned ? pinned : get_committed())->get_version();
  begin_read(catalog, is_latest && (pinned || is_confirmed()));
  pending_reads_.add_call(get_scope(catalog), function, arguments, result);
}

// The statement may have taken its SiteMap from an earlier catalog than the validated one.
void TransactionCatalog::record_site_reads(const SiteReads& reads, std::uint64_t statement_number) {
  if (changed_ || reads.is_empty() || session_.get_scheduler().has_committed()) return;
  const Pointer& pinned = get_pinned();
  const Pointer& catalog = pinned ? pinned : get_committed();
  const bool holds = reads.holds_in(get_site_map(*catalog));
  begin_read(catalog, holds && (pinned || is_confirmed() || has_skipped_confirmation_));
  if (!holds) validated_version_.reset();
  pending_site_reads_.merge(reads);
  site_read_statement_ = std::max(site_read_statement_, statement_number);
}

SiteSet TransactionCatalog::read_sites(SiteRole role) {
  SiteReader reader(get_site_map());
  const SiteSet sites = reader.list_sites(role);
  record_site_reads(reader.take_reads(), session_.get_transaction().get_statement_count());
  return sites;
}

// Returns null if the read need not be recorded.
const CatalogReads::Scope* TransactionCatalog::begin_function_read() {
  // A snapshot's reads are validated at its timestamp, and a function has used a later catalog.
  if (changed_ || get_pinned() || !session_.get_transaction().is_open() ||
      session_.get_scheduler().has_committed())
    return nullptr;
  begin_read(get_committed(), /*is_confirmed=*/true);
  return &get_scope(get_committed());
}

void TransactionCatalog::record_relation(std::string_view text) {
  const CatalogReads::Scope* scope = begin_function_read();
  if (scope == nullptr) return;
  try {
    const auto [schema, relation] = parse_qualified_name(text);
    pending_reads_.add_unchecked_name(
        *scope, {NameKind::relation, std::string(schema), std::string(relation)});
  } catch (const Error&) {
    return;  // A malformed name fails in every catalog.
  }
}

void TransactionCatalog::record_names(const PlanNames& names) {
  if (const CatalogReads::Scope* scope = names.reads.empty() ? nullptr : begin_function_read()) {
    for (const NameRead& read : names.reads) pending_reads_.add_unchecked_name(*scope, read);
  }
}

void TransactionCatalog::record_whole_catalog() {
  if (const CatalogReads::Scope* scope = begin_function_read())
    pending_reads_.add_whole_catalog(*scope);
}

void TransactionCatalog::record_skipped_change(const Pointer& catalog, std::string_view text) {
  if (changed_) return;
  begin_read(catalog, true);
  pending_reads_.add_statement(get_scope(catalog), text);
}

void TransactionCatalog::set_failed_names(std::shared_ptr<const PlanNames> names) {
  has_planned_ = has_planned_ || names;
  failed_names_ = std::move(names);
}

Task<> TransactionCatalog::confirm_error(const Error& error, std::uint64_t planned_version) {
  if (changed_ || !has_planned_ || has_skipped_confirmation_) co_return;
  record_plan({.names = failed_names_}, session_.get_transaction().get_statement_count() + 1);
  if (!is_confirmed() || has_unconfirmed_reads_) co_await confirm();
  if (is_unknown_name(error)) co_await wait_for_prepared_change();
  if (get_committed()->get_version() != planned_version) throw_outdated_read();
}

bool TransactionCatalog::needs_confirmation_of(const Error& error) const {
  if (has_unconfirmed_reads_) return may_depend_on_catalog(error);
  return has_prepared_change() && !is_validated() && is_unknown_name(error);
}

void TransactionCatalog::mark_reads_confirmed() {
  if (!std::exchange(has_unconfirmed_reads_, false)) return;
  std::erase_if(pending_plans_, [](const PendingPlan& plan) { return plan.statement_number == 0; });
  for (PendingPlan& plan : pending_plans_) plan.is_confirmed = true;
}

void TransactionCatalog::record_delivery(std::uint64_t statement_number, bool are_tables_checked) {
  if (!pending_reads_.is_empty()) delivered_reads_.merge(pending_reads_);
  delivered_site_reads_.merge(pending_site_reads_);
  if (statement_number >= site_read_statement_) pending_site_reads_ = {};
  auto end = pending_plans_.begin();
  for (; end != pending_plans_.end() && end->statement_number <= statement_number; ++end) {
    if (end->statement_number == 0) continue;
    if (are_tables_checked) {
      delivered_reads_.add_names(end->scope, std::move(end->names));
    } else {
      for (const NameRead& read : end->names->reads)
        delivered_reads_.add_unchecked_name(end->scope, read);
    }
  }
  pending_plans_.erase(pending_plans_.begin(), end);
}

void TransactionCatalog::record_failure(const Error& error) {
  if (has_unconfirmed_reads_) return discard_undelivered_reads();
  if (error.code == error_code::insufficient_privilege) record_whole_catalog();
  record_delivery(UINT64_MAX, /*are_tables_checked=*/!may_depend_on_catalog(error));
}

void TransactionCatalog::discard_undelivered_reads() {
  pending_plans_.clear();
  pending_reads_.clear();
  pending_site_reads_ = {};
  site_read_statement_ = 0;
  failed_names_.reset();
  has_unconfirmed_reads_ = false;
  validated_version_.reset();
  if (delivered_reads_.is_empty() && delivered_site_reads_.is_empty()) first_read_catalog_.reset();
  committed_.reset();
  expire_confirmation();
}

bool TransactionCatalog::are_reads_current() const {
  const Pointer& pinned = get_pinned();
  const Pointer& catalog = pinned ? pinned : get_cached();
  return delivered_reads_.holds_in(session_.get_engine(), catalog) &&
         delivered_site_reads_.holds_in(get_site_map(*catalog));
}

void TransactionCatalog::discard_reads() {
  pending_plans_.clear();
  pending_reads_.clear();
  pending_site_reads_ = {};
  site_read_statement_ = 0;
  delivered_reads_.clear();
  delivered_site_reads_ = {};
  has_unconfirmed_reads_ = false;
  first_read_catalog_.reset();
}

std::uint64_t TransactionCatalog::get_target_version() const {
  const Pointer& pinned = get_pinned();
  return pinned ? pinned->get_version() : cache_.get_site_version();
}

bool TransactionCatalog::is_validated() const {
  return changed_ || !first_read_catalog_ || validated_version_ == get_target_version();
}

std::optional<std::uint64_t> TransactionCatalog::get_round_version() const {
  return changed_ || !first_read_catalog_ ? std::nullopt : validated_version_;
}

Task<> TransactionCatalog::validate_round_result(proto::CatalogStatus status,
                                                 CatalogCache::Stamp round_start) {
  switch (status) {
    case proto::CATALOG_CONFIRMED:
      cache_.renew_lease(*validated_version_, round_start);
      is_confirmed_ = true;
      mark_reads_confirmed();
      return {};
    case proto::CATALOG_SPECULATED:
      if (!has_unconfirmed_reads_) return {};
      if (!cache_.use_lease() || !is_validated()) return confirm();
      mark_reads_confirmed();
      return {};
    case proto::CATALOG_SAME_SNAPSHOT:
      return has_unconfirmed_reads_ ? confirm() : Task<>();
    default:
      return confirm();
  }
}

// Returns NameChange::meaning for any difference but that of a table which only unconfirmed plans
// use.
NameChange TransactionCatalog::compare_reads(const Pointer& definitions,
                                             const Catalog& privileges) const {
  Engine& engine = session_.get_engine();
  const SiteMap sites = get_site_map(*definitions);
  if (!pending_site_reads_.holds_in(sites) || !delivered_site_reads_.holds_in(sites) ||
      !delivered_reads_.holds_in(engine, definitions) ||
      !pending_reads_.holds_in(engine, definitions))
    return NameChange::meaning;
  NameChange result = NameChange::none;
  for (const PendingPlan& plan : pending_plans_) {
    if (!plan.is_confirmed && plan.privilege_catalog->get_version() != privileges.get_version() &&
        !session_.get_authorization().has_same_privileges(plan.privileges.get(),
                                                          *plan.privilege_catalog, privileges)) {
      return NameChange::meaning;
    }
    const Catalog& before = *plan.scope->catalog;
    if (before.get_version() == definitions->get_version()) continue;
    for (const NameRead& read : plan.names->reads) {
      const NameChange change = compare_name(read, plan.scope->path, before, *definitions);
      if (!plan.is_confirmed || change == NameChange::meaning) result = std::max(result, change);
    }
  }
  return result;
}

Task<> TransactionCatalog::validate_reads() {
  const bool was_confirmed = is_confirmed_;  // The waits below only load later versions.
  for (bool has_waited = false; !changed_ && first_read_catalog_; has_waited = true) {
    if (has_advanced() && !get_pinned() && session_.get_scheduler().has_fixed_snapshot())
      co_await pin_snapshot_catalog();
    committed_ = get_cached();
    const Pointer& pinned = get_pinned();
    const Pointer& prepared = selection_->prepared_catalog;
    if (compare_reads(pinned ? pinned : committed_, *committed_) != NameChange::none)
      throw_outdated_read();
    const NameChange change =
        prepared ? compare_reads(pinned ? pinned : prepared, *prepared) : NameChange::none;
    if (change == NameChange::none || (change == NameChange::table_definition && has_waited)) {
      validated_version_ = get_target_version();
      break;
    }
    std::optional<Error> error = co_await wait_for_decision(
        session_,
        change == NameChange::table_definition ? table_decision_timeout : catalog_load_timeout);
    if (error && change != NameChange::table_definition) throw std::move(*error);
    if (error) continue;
    Task<> load = wait_in_session(session_, load_catalog(session_.get_engine()));
    co_await load;
  }
  if (is_database_dropped()) throw make_dropped_database_error();
  committed_ = get_cached();
  is_confirmed_ = was_confirmed;
  if (is_confirmed_) mark_reads_confirmed();
}

void TransactionCatalog::end_attempt() {
  at_snapshot_.reset();
  listed_.reset();
}

void TransactionCatalog::end_transaction() {
  end_attempt();
  discard_reads();
  if (std::exchange(changed_, nullptr)) {
    committed_.reset();
    expire_confirmation();
  }
  statement_snapshot_.reset();
}

}  // namespace interlock::sql
