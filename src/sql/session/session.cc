#include "sql/session/session.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/bind/privilege_collector.h"
#include "sql/ddl/partitioned_write.h"
#include "sql/parse/large_parse.h"
#include "sql/parse/nodes.h"
#include "sql/plan/planned_statement.h"
#include "sql/plan/work_limit.h"
#include "sql/session/access_statement.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/database_statements.h"
#include "sql/session/notifications.h"
#include "sql/session/schema_change.h"
#include "sql/session/session_commands.h"
#include "sql/session/session_load.h"
#include "sql/session/sliced_step.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {
namespace {

constexpr int max_repeat_count = 5;
constexpr kv::Work max_planning_work = 5s;
constexpr kv::Work max_short_planning_work = 50ms;

// Ends a step of try_short_step(). It is no Error, which the step might handle.
struct SlowPlanning {};

[[noreturn]] void refuse_large_parse(const std::function<void()>&) { throw SlowPlanning(); }

}  // namespace

Session::Session(Engine& engine, SessionClient& client, std::string user_name,
                 std::uint64_t user_id, Database database, std::uint32_t process_id,
                 Settings settings)
    : engine_(engine),
      client_(client),
      database_(std::move(database)),
      authorization_(*this, std::move(user_name), user_id),
      activity_(*this),
      process_id_(process_id),
      settings_(std::move(settings)),
      temporary_schema_(engine, process_id, activity_.get_start_time()),
      catalog_(*this, database_.id),
      transaction_(settings_, scheduler_, catalog_, temporary_schema_),
      scheduler_(*this) {
  engine_.environment.fill_secure_random(
      {reinterpret_cast<char*>(&environment_.random_state), sizeof(environment_.random_state)});
  engine_.environment.fill_secure_random(environment_.secret_key);
  environment_.clock = [&source = engine_.environment] {
    return to_timestamp(source.get_wall_time());
  };
}

void Session::begin_batch() {
  activity_.begin_batch();
  repeater_.begin_batch();
  catalog_.expire_confirmation();
}

void Session::begin_transaction() {
  if (!transaction_.open_transaction()) return;
  repeater_.begin_transaction();
  environment_.transaction_timestamp = environment_.read_wall_clock();
}

void Session::check_not_failed(const CachedStatement& statement) const {
  if (transaction_.get_status() == TransactionStatus::failed && !statement.is_transaction_exit() &&
      statement.get_kind() != StatementKind::empty) {
    throw Error(error_code::in_failed_sql_transaction,
                "current transaction is aborted, commands ignored until end of transaction block");
  }
}

Task<> Session::prepare_catalog(CatalogUse use, absl::FunctionRef<bool()> uses_catalog,
                                absl::FunctionRef<bool()> will_execute) {
  if (catalog_.is_ready(use) || !uses_catalog()) return {};
  // A client that only prepares statements may be idle afterwards.
  if (will_execute()) {
    begin_transaction();
    scheduler_.start_deadline();
  }
  return catalog_.prepare_step(use);
}

Task<> Session::prepare_catalog() {
  const auto is_true = [] { return true; };
  if (Task<> task = prepare_catalog(CatalogUse::description, is_true, is_true)) co_await task;
}

const std::shared_ptr<const Catalog>& Session::get_planning_catalog() {
  const std::shared_ptr<const Catalog>& pinned = catalog_.get_pinned();
  return pinned ? apply_search_path(pinned) : get_unrecorded_catalog();
}

const std::shared_ptr<const Statement>& Session::get_plan(CachedStatement& statement) {
  check_not_failed(statement);
  if (const std::shared_ptr<const Statement>* plan = find_current_plan(statement)) {
    catalog_.record_description((*plan)->get_description());
    return *plan;
  }
  // The copy keeps the plan, which another session may replace meanwhile.
  if (is_in_large_step_) precompile_plan(*std::shared_ptr(select_plan(statement)));
  const std::shared_ptr<const Statement>* plan = nullptr;
  run_planning_work([&] { plan = &select_plan(statement); });
  return *plan;
}

// Returns what select_plan() would without planning, or null.
const std::shared_ptr<const Statement>* Session::find_current_plan(CachedStatement& statement) {
  if (is_in_large_step_ || catalog_.get_pinned()) return nullptr;
  const std::shared_ptr<const Catalog>& catalog = get_unrecorded_catalog();
  const std::shared_ptr<const Statement>* plan =
      select_plan_owner(statement, catalog).find_plan(catalog, [this](const Table& table) {
        return estimate_row_count(table);
      });
  return plan == nullptr || needs_role_plan((*plan)->get_description()) ? nullptr : plan;
}

CachedStatement& Session::select_plan_owner(CachedStatement& statement,
                                            const std::shared_ptr<const Catalog>& catalog) {
  if (!catalog->has_temporary_objects() || !statement.has_plan_per_catalog()) return statement;
  if (!private_plans_) {
    private_plans_ = std::make_unique<PrivatePlans>(
        engine_.environment.get_query_resources().get_cursor_memory());
  }
  return private_plans_->get_copy(statement, catalog);
}

double Session::estimate_row_count(const Table& table) {
  return engine_.row_count_cache.get_row_count(table, engine_.environment.get_time());
}

bool Session::needs_role_plan(const StatementDescription& description) {
  return description.privileges && description.privileges->has_procedure &&
         authorization_.find_missing_privilege(description) != nullptr;
}

std::shared_ptr<const Statement> Session::make_plan(
    absl::FunctionRef<std::shared_ptr<const Statement>()> prepare) {
  std::shared_ptr<const Statement> plan;
  run_planning_work([&] { plan = prepare(); });
  catalog_.record_description(plan->get_description());
  if (is_in_large_step_) precompile_plan(*plan);
  return plan;
}

void Session::precompile_plan(const Statement& plan) const {
  plan.precompile_plan(engine_.transactions.get_cluster_version(), catalog_.get_site_map());
}

void Session::run_planning_work(absl::FunctionRef<void()> work) {
  if (is_in_large_step_) return work();
  ScopedWorkLimit limit(is_in_short_step_ ? max_short_planning_work : max_planning_work,
                        environment_, engine_.environment.get_query_resources());
  if (!is_in_short_step_) return work();
  const LargeParseScope parse_scope(refuse_large_parse);
  try {
    work();
  } catch (const Error&) {
    if (limit.is_exceeded()) throw SlowPlanning();
    throw;
  }
}

const std::shared_ptr<const Statement>& Session::select_plan(CachedStatement& statement) {
  if (!catalog_.get_pinned() || !statement.uses_catalog())
    return plan_with_catalog(statement, get_unrecorded_catalog());
  if (catalog_.is_pin_final()) return plan_with_catalog(statement, get_planning_catalog());
  // A write needs the current catalog. A read that fails with the pinned one gets the current one's
  // error, or 40001 from its snapshot, so that the client retries.
  try {
    const std::shared_ptr<const Statement>& plan =
        plan_with_catalog(statement, get_planning_catalog());
    const StatementDescription& description = plan->get_description();
    if (description.effect == StatementEffect::read &&
        (transaction_.is_long_read() ||
         authorization_.find_missing_privilege(description) == nullptr)) {
      return plan;
    }
  } catch (const Error& error) {
    if (error.code.starts_with("5")) throw;  // A limit or a cancel.
  }
  return plan_with_catalog(statement, get_unrecorded_catalog());
}

const std::shared_ptr<const Statement>& Session::plan_with_catalog(
    CachedStatement& statement, const std::shared_ptr<const Catalog>& catalog) {
  CachedStatement& owner = select_plan_owner(statement, catalog);
  try {
    const std::shared_ptr<const Statement>& plan =
        owner.get_plan(catalog, [this](const Table& table) { return estimate_row_count(table); });
    if (&owner == &statement) {
      engine_.statement_cache.count_plan_bytes(statement.take_uncounted_bytes());
    } else {
      private_plans_->add_bytes(owner.take_uncounted_bytes());
      statement.set_plan_bytes(owner.get_plan_bytes());
    }
    const StatementDescription& description = plan->get_description();
    catalog_.record_description(description);
    if (!needs_role_plan(description)) return plan;
    return owner.get_role_plan(catalog, authorization_.get_current_role());
  } catch (const Error&) {
    catalog_.set_failed_names(owner.take_failed_names());
    throw;
  }
}

bool Session::try_short_step(absl::FunctionRef<void()> step) {
  is_in_short_step_ = true;
  const absl::Cleanup end_step = [this] { is_in_short_step_ = false; };
  try {
    step();
    return true;
  } catch (const SlowPlanning&) {
    return false;
  }
}

Task<> Session::run_large_step(std::function<void()> step) {
  catalog_.hold_current();
  is_in_large_step_ = true;
  const absl::Cleanup end_step = [this] { is_in_large_step_ = false; };
  Task<> task = scheduler_.wait_for_task(run_sliced_step(engine_, std::move(step)), has_deadline());
  co_await task;
}

void Session::begin_statement() {
  begin_transaction();
  transaction_.count_statement();
  statement_memo_ = {};
  settings_.reload_time_zone();
  environment_.sends_zone_checks = engine_.transactions.get_cluster_version() >= ClusterVersion::v6;
  if (transaction_.get_statement_count() == 1) {
    environment_.statement_timestamp = environment_.transaction_timestamp;
  } else if (!scheduler_.has_pending_statements()) {
    // Statements that share a round also share their timestamp, which saves reading the clock.
    environment_.statement_timestamp = environment_.read_wall_clock();
  }
}

Task<> Session::execute_statement(CachedStatement& statement, Row parameters, bool ends_batch) {
  const std::shared_ptr<const Statement>& plan = get_plan(statement);
  if (plan->get_description().may_change_schema && !settings_.is_read_only()) {
    begin_statement();
    is_single_query_ = is_whole_transaction_ = false;
    authorization_.check_plan(plan->get_description());
    return execute_schema_change(statement.get_parsed(), ends_batch, plan, std::move(parameters));
  }
  if (statement.get_kind() == StatementKind::planned) {
    is_single_query_ = ends_batch && transaction_.get_status() == TransactionStatus::idle &&
                       transaction_.get_statement_count() == 0;
    if (settings_.get_dml_mode() == DmlMode::partitioned && is_single_query_ &&
        can_partition(*statement.get_parsed().node)) {
      return execute_partitioned_write(statement.get_parsed(), plan, std::move(parameters));
    }
    if (is_single_query_ && should_stage_rows(*statement.get_parsed().node)) {
      begin_statement();
      return execute_staged_load(statement.get_parsed(), plan, std::move(parameters));
    }
    return execute_plan(plan, std::move(parameters));
  }
  begin_statement();
  is_whole_transaction_ = ends_batch && transaction_.is_first_implicit_statement();
  const ParsedStatement& parsed = statement.get_parsed();
  switch (statement.get_kind()) {
    case StatementKind::transaction_control:
      return execute_transaction_control(*parsed.node->transaction_stmt);
    case StatementKind::session_command:
      return execute_command(*this, *parsed.node, plan->get_description());
    default:
      if (is_whole_transaction_ && should_stage_rows(*parsed.node))
        return execute_staged_load(parsed, plan, std::move(parameters));
      return execute_schema_change(parsed, ends_batch, plan, std::move(parameters));
  }
}

Task<> Session::execute_plan(std::shared_ptr<const Statement> plan, Row parameters) {
  begin_statement();
  return execute_part(std::move(plan), std::move(parameters));
}

Task<> Session::execute_part(std::shared_ptr<const Statement> plan, Row parameters,
                             Cursor* cursor) {
  settings_.forbid_read_write_mode();
  if (settings_.is_read_only() && plan->get_description().writes_only_in_routines) {
    plan = make_read_only_statement(std::move(plan));
  }
  check_writable(plan->get_description());
  authorization_.check_plan(plan->get_description());
  const bool needs_schema_lock = transaction_.get_schema_guard().begin_statement(*this);
  if (needs_schema_lock || may_affect_cursors(*plan))
    return start_part_after_waits(std::move(plan), std::move(parameters), cursor,
                                  needs_schema_lock);
  return start_part(std::move(plan), std::move(parameters), cursor);
}

// True if a cursor may have to run before `plan` writes.
bool Session::may_affect_cursors(const Statement& plan) const {
  return plan.get_description().effect != StatementEffect::read &&
         (transaction_.has_cursors() || client_.has_unstarted_queries());
}

Task<> Session::start_part_after_waits(std::shared_ptr<const Statement> plan, Row parameters,
                                       Cursor* cursor, bool needs_schema_lock) {
  if (needs_schema_lock) co_await transaction_.get_schema_guard().acquire_lock(*this);
  if (may_affect_cursors(*plan)) co_await prepare_cursors(CursorEvent::write);
  Task<> start = start_part(std::move(plan), std::move(parameters), cursor);
  co_await start;
}

Task<> Session::start_part(std::shared_ptr<const Statement> plan, Row parameters, Cursor* cursor) {
  catalog_.record_execution(plan->get_description());
  scheduler_.start_statement(std::move(plan), std::move(parameters), false, cursor);
  return scheduler_.can_start_statement() ? Task<>() : scheduler_.run_dependencies();
}

Task<std::shared_ptr<Cursor>> Session::open_cursor(std::shared_ptr<const Statement> plan,
                                                   Row parameters, CursorOptions options,
                                                   std::optional<std::uint64_t> statement_number) {
  const bool is_write = plan->get_description().effect != StatementEffect::read;
  const StatementDescription& description = plan->get_description();
  options.has_statement_number = engine_.transactions.get_cluster_version() >= ClusterVersion::v5;
  options.has_locked_rows = description.has_locked_rows && options.has_statement_number;
  const bool pauses_before_rows = description.pauses_before_rows || options.has_locked_rows;
  options.pauses_before_rows = pauses_before_rows;
  options.has_routine_reads = description.has_routine_reads;
  if (description.pauses_before_rows && description.privileges && !catalog_.get_changed()) {
    options.catalog = get_planning_catalog();
    options.role = authorization_.get_current_role();
  }
  const auto cursor = std::make_shared<Cursor>(*this, std::move(options));
  if (is_write) co_await prepare_cursors(CursorEvent::write);  // It may open other cursors.
  opening_cursor_ = cursor;
  begin_statement();
  Task<> execution = execute_part(plan, std::move(parameters), cursor.get());
  co_await execution;
  co_await flush_results();
  if (is_write && !pauses_before_rows) co_await cursor->run_to_end();
  transaction_.add_cursor(cursor, statement_number.value_or(transaction_.get_statement_count()),
                          plan->get_description().read_table_ids, get_unrecorded_catalog());
  co_return std::exchange(opening_cursor_, nullptr);
}

Task<> Session::prepare_cursors(CursorEvent event, std::string_view renamed_relation) {
  if (event != CursorEvent::commit) co_await client_.start_queries();
  while (const std::shared_ptr<Cursor> cursor =
             transaction_.find_incomplete_cursor(event, renamed_relation)) {
    co_await flush_results();
    // Its rows are not computed again if the running statement is.
    SessionChanges changes = std::exchange(changes_, {});
    co_await cursor->complete_before(event);
    changes_ = std::move(changes);
    if (event == CursorEvent::commit) cursor->report_row_error();
  }
  transaction_.record_change(event);
}

Task<> Session::execute_partitioned_write(ParsedStatement parsed,
                                          std::shared_ptr<const Statement> plan, Row parameters) {
  begin_statement();
  is_single_query_ = false;
  refuse_if(temporary_schema_.get_objects() != nullptr,
            "a partitioned statement in a session that has temporary objects");
  check_writable(plan->get_description());
  co_await catalog_.confirm_decided();
  settings_.forbid_read_write_mode();
  scheduler_.start_statement(prepare_partitioned_write(std::move(parsed), plan->get_description(),
                                                       make_schema_environment(*this)),
                             std::move(parameters), /*is_whole_transaction=*/true);
  co_await scheduler_.run_dependencies();
}

// `node` is the only statement of its batch and transaction.
bool Session::should_stage_rows(const Node& node) {
  may_stage_rows_ = node.node_case == PG_QUERY__NODE__NODE_INSERT_STMT ||
                    (node.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT &&
                     node.create_table_as_stmt->into->skip_data == 0);
  return may_stage_rows_ && (size_limit_error_ || settings_.get_dml_mode() == DmlMode::staged) &&
         !settings_.is_read_only();
}

Task<> Session::execute_staged_load(ParsedStatement parsed, std::shared_ptr<const Statement> plan,
                                    Row parameters) {
  const std::unique_ptr<Error> error = std::move(size_limit_error_);
  may_stage_rows_ = is_single_query_ = false;
  co_await catalog_.confirm_decided();
  Task<SessionLoad*> start = SessionLoad::start_load(*this, parsed, get_unrecorded_catalog(),
                                                     plan->get_description().parameter_types);
  SessionLoad* const load = co_await start;
  if (load != nullptr) {
    co_await load->stage_rows(std::move(parameters));
    co_await load->publish_rows();
    co_return;
  }
  if (error) throw Error(*error);
  Task<> execution = parsed.node->node_case == PG_QUERY__NODE__NODE_INSERT_STMT
                         ? execute_part(std::move(plan), std::move(parameters))
                         : execute_schema_change(parsed, /*ends_batch=*/true, std::move(plan),
                                                 std::move(parameters));
  co_await execution;
}

// A parallel pg_restore truncates each table in the transaction of its COPY. The client learns
// nothing from that, so a staged load can postpone it to its publication.
void Session::record_sole_truncation(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_TRUNCATE_STMT) return;
  const PgQuery__TruncateStmt& truncation = *node.truncate_stmt;
  if (truncation.n_relations != 1 || truncation.restart_seqs != 0 ||
      truncation.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE || scheduler_.has_sent_round() ||
      scheduler_.has_written() || transaction_.has_savepoints() || transaction_.has_cursors() ||
      !transaction_.get_advisory_locks().is_empty()) {
    return;
  }
  const Catalog& catalog = *get_unrecorded_catalog();
  const std::shared_ptr<const Table> table = catalog.find_table(catalog.resolve_name(
      NameKind::relation, get_qualified_name(*truncation.relations[0]->range_var)));
  if (table) transaction_.record_truncation(table->id);
}

Task<> Session::execute_schema_change(const ParsedStatement& parsed, bool ends_batch,
                                      std::shared_ptr<const Statement> prepared, Row parameters) {
  auto routine_plan = prepared->get_description().may_change_schema ? prepared : nullptr;
  if (routine_plan) catalog_.record_execution(routine_plan->get_description());
  co_await scheduler_.finish_statements();
  // Only this may change a table of an open cursor.
  const bool is_rename = parsed.node->node_case == PG_QUERY__NODE__NODE_RENAME_STMT;
  const PgQuery__RenameStmt* rename = is_rename ? parsed.node->rename_stmt : nullptr;
  // A sequence can be part of a table with another name.
  const bool renames_relation = is_rename && rename->relation != nullptr &&
                                rename->rename_type != PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE;
  co_await prepare_cursors(is_rename ? CursorEvent::rename : CursorEvent::schema_change,
                           renames_relation ? rename->relation->relname : "");
  co_await catalog_.confirm_decided();
  if (parsed.node->node_case == PG_QUERY__NODE__NODE_DROPDB_STMT)
    co_await wait_until_database_unused(*this, *parsed.node->dropdb_stmt);
  record_sole_truncation(*parsed.node);
  std::shared_ptr<const Statement> plan =
      prepare_schema_change(parsed, *this, repeat_count_ == 0 && scheduler_.can_restart(),
                            std::move(routine_plan), prepared->get_description().parameter_types);
  check_writable(plan->get_description());
  settings_.forbid_read_write_mode();
  const std::shared_ptr<const Catalog> earlier_catalog = get_unrecorded_catalog();
  scheduler_.start_statement(std::move(plan), std::move(parameters), is_whole_transaction_);
  if (transaction_.has_cursors() && !is_rename) {
    co_await scheduler_.finish_statements(true);
    transaction_.check_cursor_tables(*earlier_catalog, *get_unrecorded_catalog());
    scheduler_.release_last_result();
  }
  if (ends_batch) {
    co_await scheduler_.run_dependencies();
  } else {
    co_await scheduler_.finish_statements();
  }
}

Task<> Session::finish_batch() {
  Task<> work;
  if (transaction_.get_status() == TransactionStatus::idle && transaction_.is_open()) {
    work = commit_transaction(true);
  } else if (scheduler_.has_pending_output()) {
    work = scheduler_.finish_statements();
  }
  if (work) return end_batch_after(std::move(work));
  end_batch();
  return {};
}

Task<> Session::end_batch_after(Task<> work) {
  co_await work;
  end_batch();
}

void Session::end_batch() {
  row_limit_ = 0;
  is_single_query_ = may_stage_rows_ = has_partial_commit_ = false;
  size_limit_error_.reset();
  if (private_plans_ && (!temporary_schema_.get_objects() || private_plans_->is_too_large()))
    private_plans_.reset();
  catalog_.end_batch();
  scheduler_.end_batch();
  repeat_count_ = 0;
}

// An error from outside the scheduler follows the pending statements, which may fail first. It may
// also be that of an outdated catalog.
Task<Error> Session::confirm_failure(Error error) {
  const std::uint64_t planned_version = catalog_.get_current()->get_version();
  const bool depends_on_catalog = may_depend_on_catalog(error);
  try {
    if (depends_on_catalog || scheduler_.has_pending_statements())
      co_await scheduler_.finish_statements();
    if (depends_on_catalog) co_await catalog_.confirm_error(error, planned_version);
  } catch (const Error& earlier_error) {
    error = earlier_error;
  }
  co_return error;
}

Task<std::optional<Error>> Session::resolve_failure(Error error, bool can_repeat) {
  if (!scheduler_.has_thrown()) {
    Task<Error> confirmation = confirm_failure(std::move(error));
    error = co_await confirmation;
  }
  const auto discard_undelivered_notifications = [this] {
    if (Notifications* notifications = transaction_.find_notifications())
      notifications->discard_undelivered_calls();
  };
  // The statement may succeed with the next catalog, or with newer rows.
  const bool is_stale = error.code == error_code::stale_catalog;
  if (is_stale) engine_.catalog_cache.expire_lease();
  // A step that has started no statement has left the attempt as it was.
  if (is_stale && can_repeat && !scheduler_.can_restart() && !scheduler_.has_thrown() &&
      !catalog_.get_changed() && catalog_.are_reads_current() &&
      ++repeat_count_ <= max_repeat_count && changes_.undo_changes(settings_)) {
    catalog_.discard_undelivered_reads();
    discard_undelivered_notifications();
    co_return std::nullopt;
  }
  const bool repeats_timeout = repeater_.should_repeat(*this, error) && can_repeat;
  const bool needs_load = may_stage_rows_ && is_size_limit_error(error);
  if (needs_load) size_limit_error_ = std::make_unique<Error>(error);
  const bool should_repeat =
      repeats_timeout ||
      (scheduler_.can_restart() &&
       (is_stale || needs_load || (error.is_retryable() && scheduler_.has_failed_validation())));
  scheduler_.count_schema_conflict(error);
  if (is_stale && is_single_query_ && !scheduler_.has_written() && repeat_count_ > 0)
    catalog_.start_with_snapshot();
  transaction_.get_schema_guard().record_error(*this, error);
  if (is_stale || should_repeat) transaction_.restart_attempt();
  catalog_.expire_confirmation();
  if (should_repeat && can_repeat && (repeats_timeout || ++repeat_count_ <= max_repeat_count) &&
      changes_.undo_changes(settings_)) {
    discard_undelivered_notifications();
    // The repeated statement must not count twice: it may have to be the whole transaction.
    if (transaction_.is_first_implicit_statement() && !scheduler_.has_sent_round()) {
      transaction_.reset_statement_count();
    }
    co_return std::nullopt;
  }
  if (error.code == error_code::stale_catalog) {
    error.code = error_code::serialization_failure;
    if (error.hint.empty()) error.message = make_schema_conflict_error().message;
  }
  // A client repeats a statement after 40001.
  if (has_partial_commit_ && error.is_retryable()) {
    error.code = error_code::statement_completion_unknown;
    error.hint = "The transactions that the procedure has committed stay committed.";
  }
  transaction_.fail(error);
  // The timeout is short, because the error may be that of a cancel or of the deadline.
  co_await transaction_.get_advisory_locks().wait_for_releases(*this, 1s);
  end_batch();
  co_return error;
}

void Session::cancel_statement() {
  scheduler_.cancel(Error(error_code::query_canceled, "canceling statement due to user request"));
}

const std::shared_ptr<const Catalog>& Session::get_catalog() {
  catalog_.record_whole_catalog();
  return get_unrecorded_catalog();
}

const std::shared_ptr<const Catalog>& Session::get_unrecorded_catalog() const {
  return apply_search_path(catalog_.get_current());
}

const std::string& Session::get_path_role_name() const {
  const std::optional<std::string>& definer_role = routine_scope_->role;
  if (!definer_role) return settings_.get_role_name();
  return *definer_role == bootstrap_role ? engine_.administrator_name : *definer_role;
}

const std::shared_ptr<const Catalog>& Session::apply_search_path(
    const std::shared_ptr<const Catalog>& source) const {
  const std::string& setting = settings_.get_search_path();
  const TemporarySchema::Pointer& temporary_objects = temporary_schema_.get_objects();
  if (!temporary_objects && source->get_schemas().empty() && setting == default_search_path &&
      is_default_search_path(source->get_search_path()))
    return source;  // NOLINT(bugprone-return-const-ref-from-parameter)
  const std::string& role_name = get_path_role_name();
  const bool is_for_definer = temporary_objects && routine_scope_->role;
  const bool is_current = source == catalog_.get_current();
  ResolvedCatalog& resolved = routine_scope_ != &empty_scope ? resolved_in_routine_
                              : is_current                   ? resolved_
                                                             : resolved_snapshot_;
  if (resolved.source != source || resolved.setting != setting || resolved.role_name != role_name ||
      resolved.is_for_definer != is_for_definer ||
      resolved.temporary_objects != temporary_objects) {
    resolved = {source,
                setting,
                role_name,
                temporary_objects,
                is_for_definer,
                engine_.search_path_cache.apply_search_path(
                    source, setting, {role_name, engine_.administrator_name})};
    if (temporary_objects) {
      Catalog catalog = attach_temporary_objects(*resolved.catalog, *temporary_objects);
      if (is_for_definer) catalog.set_search_path(make_definer_path(catalog.get_search_path()));
      resolved.catalog = std::make_shared<const Catalog>(std::move(catalog));
    }
  }
  return resolved.catalog;
}

void Session::set_routine_scope(const RoutineScope& scope) {
  routine_scope_ = &scope;
  settings_.override_search_path(scope.search_path ? &*scope.search_path : nullptr);
}

Task<> Session::refresh_catalog_once(bool checks_privileges) {
  if (!statement_memo_.has_refreshed_catalog ||
      (checks_privileges && engine_.catalog_cache.has_prepared_access_change()))
    co_await catalog_.refresh(checks_privileges);
  statement_memo_.has_refreshed_catalog = true;
}

void Session::check_outside_block(std::string_view command) const {
  if (transaction_.is_first_implicit_statement()) return;
  throw_error(error_code::active_sql_transaction, "{} cannot run inside a transaction block",
              command);
}

void Session::check_writable(const StatementDescription& description) const {
  if (description.effect == StatementEffect::read || !settings_.is_read_only()) return;
  const std::string_view command = description.command;
  if (command == "LOCK TABLE") {
    // It changes nothing, but locks as a write does. That would have to validate earlier reads,
    // which a read-only transaction does not record.
    if (scheduler_.has_written() || !scheduler_.has_sent_round()) return;
    Error error(error_code::read_only_sql_transaction,
                "cannot execute LOCK TABLE in SHARE or a stronger mode after a read-only "
                "transaction has used a table");
    error.hint = "Make it the transaction's first statement.";
    throw std::move(error);
  }
  throw_error(error_code::read_only_sql_transaction, "cannot execute {} in a read-only transaction",
              command.substr(0, command.find(" 0")));
}

void Session::send_notice(NoticeLevel level, const Error& notice) {
  if (settings_.should_send_notice(level)) client_.send_notice(level, notice);
}

}  // namespace interlock::sql
