#include "sql/session/session_load.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "kv/size_limit_hint.h"
#include "sql/bind/query_parameters.h"
#include "sql/catalog/name_reads.h"
#include "sql/catalog/pending_change.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/ownership.h"
#include "sql/session/access_statement.h"
#include "sql/session/gateway_job_context.h"
#include "sql/session/session.h"
#include "sql/session/staging_context.h"

namespace interlock::sql {
namespace {

Task<> await_started_task(Task<> task) { co_await StartedTask<void>{task}; }

}  // namespace

class SessionLoad::Publication final : public Statement {
 public:
  explicit Publication(SessionLoad& owner) : owner_(owner) {
    description_ = {.command = owner.mode_ == LoadMode::create
                                   ? "SELECT"
                                   : owner.plan_->get_description().command,
                    .has_row_count = true,
                    .effect = StatementEffect::schema_change};
  }

  Task<StatementResult> execute(StatementContext& session, Row) const override {
    while (true) {
      const PrepareEnvironment environment = make_schema_environment(owner_.session_);
      SchemaContext context(session, owner_.parsed_, environment);
      owner_.validate_plan(context);
      try {
        co_await publish_load(context, *owner_.load_, owner_.mode_);
        co_return StatementResult{.row_count = owner_.load_->get_row_count()};
      } catch (const OutdatedSchemaChange&) {
        continue;
      }
    }
  }

 private:
  SessionLoad& owner_;
};

bool SessionLoad::may_stage_copy(Session& session, const Table& table, bool ends_query) {
  TransactionState& transaction = session.get_transaction();
  // A later statement could supply the parents.
  const bool may_defer_checks =
      (!ends_query || transaction.get_status() != TransactionStatus::idle) &&
      std::ranges::any_of(table.foreign_keys, &ForeignKey::is_deferrable);
  return session.get_engine().transactions.get_cluster_version() >= ClusterVersion::v5 &&
         (transaction.is_first_implicit_statement() || transaction.follows_truncation(table.id)) &&
         !may_defer_checks && is_loadable_table(table);
}

Task<SessionLoad*> SessionLoad::start_load(Session& session, ParsedStatement parsed,
                                           std::shared_ptr<const Catalog> catalog,
                                           std::vector<Type> parameter_types) {
  const auto load = std::make_shared<SessionLoad>(session, std::move(parsed), std::move(catalog));
  const auto plan = [&] {
    session.run_planning_work([&] { load->plan_statement(parameter_types); });
  };
  if (Task<> planning = session.run_planning_step(plan)) co_await planning;
  if (!load->plan_) co_return nullptr;
  session.get_transaction().set_load(load);
  const bool has_started = co_await load->start_job();
  co_return has_started ? load.get() : nullptr;
}

SessionLoad::SessionLoad(Session& session, ParsedStatement parsed,
                         std::shared_ptr<const Catalog> catalog)
    : session_(session), parsed_(std::move(parsed)), catalog_(std::move(catalog)) {}

SessionLoad::~SessionLoad() {
  end_load(Error(error_code::query_canceled, "the load's transaction has ended without a commit"));
}

void SessionLoad::end_load(const Error& error) {
  running_plan_ = {};
  if (load_) load_->end_load(error);
}

void SessionLoad::plan_statement(std::span<const Type> parameter_types) {
  PrepareEnvironment schema_environment = make_schema_environment(session_);
  schema_environment.catalog = catalog_;
  schema_environment.query_parameters = std::make_shared<QueryParameters>(
      std::vector<Type>(parameter_types.begin(), parameter_types.end()));
  const std::unique_ptr<StatementContext> binding_context =
      create_staging_context(session_, nullptr);
  SchemaContext schema(*binding_context, parsed_, schema_environment);
  PrepareEnvironment environment = make_query_environment(catalog_);
  environment.estimate_row_count = [&engine = session_.get_engine()](const Table& table) {
    return engine.row_count_cache.get_row_count(table, engine.environment.get_time());
  };
  environment.is_staged = true;
  std::shared_ptr<const Statement> plan;
  std::optional<Table> created_table;
  if (parsed_.node->node_case == PG_QUERY__NODE__NODE_COPY_STMT) {
    plan = prepare_copy_from(*parsed_.node->copy_stmt, parsed_, environment);
  } else if (parsed_.node->node_case == PG_QUERY__NODE__NODE_INSERT_STMT) {
    plan = prepare_statement(parsed_, environment, parameter_types);
  } else {
    mode_ = LoadMode::create;
    check_statement_permitted(schema);
    created_table = define_table_as(schema);
    if (!created_table) return;
    // This reports the errors that the publication would have now.
    CatalogChange creation;
    creation.put_table(*created_table);
    if (const auto busy_table = schema.complete_change(creation))
      throw make_busy_table_error(*busy_table);
    const TableQuery query = make_table_query(schema, *created_table);
    environment.catalog = query.catalog;
    exempt_tables_ = {query.table_name};
    plan = prepare_statement(parse_query(query.text).front(), environment, parameter_types);
  }
  const StatementDescription& description = plan->get_description();
  if (!description.staged_insert || !is_loadable_table(*description.staged_insert->target)) return;
  insert_ = *description.staged_insert;
  // A COPY cannot try its transaction first, and must not starve beside writers of these tables.
  if (parsed_.node->node_case == PG_QUERY__NODE__NODE_COPY_STMT && !insert_.sources.empty()) return;
  if (created_table) insert_.target = std::make_shared<const Table>(std::move(*created_table));
  if (session_.get_transaction().follows_truncation(insert_.target->id)) mode_ = LoadMode::truncate;
  try {
    schema.check_plan_privileges(description, *environment.catalog, exempt_tables_);
  } catch (const Error&) {
    return;  // A routine may never reach the statement that needs the privilege.
  }
  plan_ = std::move(plan);
}

Task<bool> SessionLoad::start_job() {
  Engine& engine = session_.get_engine();
  Scheduler& scheduler = session_.get_scheduler();
  std::unique_ptr<LeaderJobContext> context =
      create_gateway_job_context(engine, session_.get_environment());
  const SiteMap sites = context->get_site_map(*catalog_);
  if (engine.transactions.get_cluster_version() < ClusterVersion::v5 ||
      sites.get_sites(SiteRole::inserts) != sites.get_catalog_sites()) {
    co_return false;
  }
  try {
    Task<bool> probe = scheduler.wait_for_task(is_table_empty(*context, *insert_.target, sites));
    bool is_empty = mode_ != LoadMode::insert;
    if (!is_empty) is_empty = co_await probe;
    if (!is_empty) co_return false;
  } catch (const Error& error) {
    scheduler.check_not_canceled();
    if (!is_transient_failure(error)) throw;
    co_return false;  // The statement may need none of the sites that are unavailable.
  }

  session_.get_transaction().replace_attempt();
  scheduler.suspend_deadline();
  const bool is_superuser = session_.get_authorization().get_privileges().is_superuser();
  load_ = std::make_shared<StagedLoad>(
      std::move(context), *make_prepare_environment(nullptr).system_objects, insert_,
      JobDefinition{.description = describe_job_statement(parsed_.text),
                    .user_name = session_.get_authorization().get_user_name(),
                    .step_row_count = session_.get_settings().get_job_step_row_count()},
      is_superuser ? proto::PRECEDENCE_SUPERUSER : proto::PRECEDENCE_SCHEMA_CHANGE);
  engine.background_tasks.remove_if([](const Task<>& task) { return task.is_done(); });
  engine.background_tasks.emplace_back(StagedLoad::run_job(load_)).start();
  Task<> start = scheduler.wait_for_task(load_->wait_for_start());
  co_await start;
  if (load_->get_site_map() != sites)
    throw make_load_conflict_error(*insert_.target, "The sites of the cluster have changed.");
  co_return true;
}

Task<> SessionLoad::stage_rows(Row parameters) {
  co_await finish_plan();
  running_plan_ = run_plan(std::move(parameters));
  running_plan_.start();
  if (insert_.uses_session) co_await finish_plan();
}

Task<> SessionLoad::run_plan(Row parameters) {
  const std::unique_ptr<StatementContext> context = create_staging_context(session_, load_.get());
  Task<StatementResult> execution = plan_->execute(*context, std::move(parameters));
  co_await execution;
}

Task<> SessionLoad::finish_plan() {
  if (!running_plan_) co_return;
  Task<> end = await_started_task(std::move(running_plan_));
  // A plan that uses the session waits through its scheduler, which has only one wait at a time.
  if (!insert_.uses_session) end = session_.get_scheduler().wait_for_task(std::move(end));
  std::optional<Error> failure;
  try {
    co_await end;
  } catch (const Error& error) {
    failure = error;
  }
  if (failure) co_await confirm_error(std::move(*failure));
}

// Throws `error`, or 40001 if the statement may have read rows that never existed together.
Task<> SessionLoad::confirm_error(Error error) {
  if (may_depend_on_catalog(error)) {
    Task<> check = session_.get_scheduler().wait_for_task(load_->check_sources());
    co_await check;
  }
  if (parsed_.node->node_case != PG_QUERY__NODE__NODE_INSERT_STMT) error.position = 0;
  session_.get_authorization().hide_row(error);
  throw std::move(error);
}

void SessionLoad::validate_plan(SchemaContext& context) const {
  const SessionPath path{session_.get_settings().get_search_path(), session_.get_path_role_name(),
                         session_.get_engine().administrator_name};
  const StatementDescription& description = plan_->get_description();
  if (std::ranges::any_of(description.names->reads, [&](const NameRead& read) {
        return compare_name(read, path, *catalog_, context.get_catalog()) >=
               NameChange::table_columns;
      })) {
    Error error = make_load_conflict_error(*insert_.target, "An object that it uses was changed.");
    load_->fail_load(error);
    throw std::move(error);
  }
  if (mode_ == LoadMode::create) check_statement_permitted(context);
  context.check_plan_privileges(description, context.get_catalog(), exempt_tables_);
}

Task<> SessionLoad::publish_rows() {
  co_await finish_plan();
  Scheduler& scheduler = session_.get_scheduler();
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    std::optional<Error> failure;
    try {
      Task<> completion = scheduler.wait_for_task(load_->complete_rows());
      co_await completion;
      co_await session_.get_transaction_catalog().confirm_decided();
      scheduler.start_statement(std::make_shared<Publication>(*this), {}, false);
      co_await scheduler.finish_statements(/*withholds_last_result=*/true);
      scheduler.release_last_result();
      scheduler.resume_deadline();
      co_return;
    } catch (const Error& error) {
      failure = error;
    }
    session_.get_transaction().replace_attempt();
    // A job that rolls back, as after a cancel, makes the publication fail with another error.
    if (load_->get_error() && is_transient_failure(*failure)) failure = load_->get_error();
    if (is_size_limit_error(*failure) && !load_->get_error())
      throw make_load_conflict_error(*insert_.target, "The table is no longer empty.");
    if (!is_transient_failure(*failure) || load_->get_error()) co_await confirm_error(*failure);
    if (failure_count == JobDriver::max_statement_failure_count)
      throw make_stalled_job_error(*failure);
    co_await scheduler.sleep_for(get_job_backoff(failure_count));
  }
}

bool is_size_limit_error(const Error& error) {
  return error.code == error_code::out_of_memory ||
         (error.code == error_code::program_limit_exceeded && error.hint == kv::size_limit_hint);
}

}  // namespace interlock::sql
