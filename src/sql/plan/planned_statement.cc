#include "sql/plan/planned_statement.h"

#include <absl/cleanup/cleanup.h>

#include "sql/execute/program.h"
#include "sql/execute/raw_operations.h"
#include "sql/logical/tree_summary.h"
#include "sql/operators/row_operators.h"
#include "sql/parse/nodes.h"
#include "sql/plan/clock_wait.h"
#include "sql/plan/execution.h"
#include "sql/plan/gateway_operators.h"
#include "sql/plan/placement.h"
#include "sql/plan/result_sender.h"
#include "sql/plan/work_limit.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

// All that an execution needs. A worker may still use it after the statement has ended.
struct ExecutablePlan : CompiledPlan {
  ClusterVersion version{};
  ColumnIds result_columns;
  std::optional<kv::Operation> definition_check;  // See Statement::get_definition_check().
  std::vector<Program> table_checks;  // For `pauses_before_rows`: one for each scanned table.
  // For `pauses_before_rows`: the tables of pg_catalog that it reads.
  std::vector<const VirtualTable*> catalog_tables;
  std::vector<std::uint32_t> routine_subqueries;  // See Execution.
  SiteId only_site = 0;  // If not 0, the plan assumes that the cluster has no other site.
  bool returns_rows = false;
  bool is_copy_from = false;
  bool is_write = false;
  bool has_write = false;  // Unlike is_write, also under EXPLAIN.
  bool pauses_before_rows = false;
  bool locks_rows_at_open = false;  // It starts before its first pause.
  bool has_locked_row_check = false;
  bool reads_clock = false;
  bool is_nested = false;
  bool is_staged = false;
  LateReads late_reads{};
  std::shared_ptr<const ScopeChanges> scope_changes;
  // If one of these is set, the plan may need no Execution.
  const SingleRoundOperator* single_round = nullptr;
  std::unique_ptr<const BoundedQuery> bounded_query;
  std::optional<Expression> single_round_limit;  // Of either.
};

// Sets the members of `plan` for build_single_round(), if it needs no Execution.
void find_single_round(const GatewayCompiler& compiler, ExecutablePlan& plan) {
  if (plan.reads_clock || plan.scope_changes) return;
  const LogicalNode* node = &compiler.get_plan().root;
  while (node->get_if<logical::Project>() != nullptr) node = node->inputs.data();
  const Operator* root = plan.root.get();
  if (const auto* limit = node->get_if<logical::Limit>()) {
    if (!plan.returns_rows || !limit->count || limit->offset || !limit->tie_columns.empty() ||
        has_subquery(*limit->count) || is_volatile(*limit->count)) {
      return;
    }
    plan.single_round_limit = limit->count;
    if (!plan.is_write && !plan.is_nested && !plan.is_staged)
      plan.bounded_query = compiler.place_bounded_query(*node);
    root = find_limit_input(*root);
  }
  const auto* single_round = dynamic_cast<const SingleRoundOperator*>(root);
  if (single_round == nullptr) return;
  const ColumnIds* columns = single_round->get_row_columns();
  if (plan.returns_rows && (columns == nullptr || *columns != plan.result_columns)) return;
  plan.single_round = single_round;
}

// Sets the members of `plan` for `pauses_before_rows`.
void prepare_pauses(const LogicalPlan& logical, const TreeSummary& summary, ExecutablePlan& plan) {
  absl::btree_set<std::uint64_t> checked_table_ids;
  for (const logical::Scan* scan : summary.scans) {
    if (checked_table_ids.insert(scan->table->id).second)
      plan.table_checks.emplace_back(scan->table, ProgramDefinition{});
  }
  const auto add_catalog_table = [&](const LogicalNode& node) {
    const auto* scan = node.get_if<logical::ExternalScan>();
    if (scan != nullptr && scan->table->oid != 0) plan.catalog_tables.push_back(scan->table);
  };
  visit_statement_nodes(logical.root, add_catalog_table);
  for (const std::uint32_t index : summary.subqueries) {
    const Subquery& subquery = logical.subqueries[index];
    visit_statement_nodes(subquery.query, add_catalog_table);
    if (has_repeated_routine_read(logical, subquery)) plan.routine_subqueries.push_back(index);
  }
}

// A stale plan can be replaced only while its cursor opens, so this checks its versions first. An
// operation without keys still checks that of its table.
void wait_for_first_fetch(const ExecutablePlan& plan, Execution& execution) {
  SiteOperations checks;
  for (const Program& program : plan.table_checks) {
    program.build_operation({}, execution.get_context().environment,
                            checks.emplace_back(execution.home_site).operation);
  }
  execution.submit(std::move(checks));
  const auto scope = add_later_work(execution, Continuation::more_rounds);
  execution.wait_for_queue();
  execution.send_page();
}

bool is_outdated(const ExecutablePlan& plan, const SiteReader& sites) {
  return plan.only_site != 0 && sites.find_only_site() != plan.only_site;
}

void run_plan(const ExecutablePlan& plan, Execution& execution) {
  if (is_outdated(plan, execution.sites))
    throw Error(error_code::stale_catalog, "a site was added after the statement was planned");
  if (plan.definition_check) {
    execution.definition_check = &*plan.definition_check;
    execution.submit({{execution.home_site, *plan.definition_check}});
  }
  StatementResult& result = execution.result;
  execution.returns_rows = plan.returns_rows && !execution.trace;
  ResultSender sender(execution, plan.late_reads);
  if (execution.has_cursor && !plan.has_write) {
    execution.routine_subqueries = plan.routine_subqueries;
    execution.numbered_statements.begin_cursor(execution);
    for (const VirtualTable* table : plan.catalog_tables) preload_catalog_table(execution, *table);
  }
  const bool pauses_at_open =
      plan.pauses_before_rows && execution.cursor_state.requested_row_count == 0;
  if (pauses_at_open && !plan.locks_rows_at_open) wait_for_first_fetch(plan, execution);
  const auto add_row = [&] {
    if (++result.row_count > execution.max_row_count) {
      throw_error(error_code::feature_not_supported,
                  "fetching only {} rows of a query that writes for each row is not supported",
                  execution.max_row_count);
    }
    if (!execution.returns_rows) return true;
    sender.send_full_page();
    const std::size_t size = result.rows.get_bytes().size();
    result.rows.add_row(execution.values, plan.result_columns);
    execution.charge_row(result.rows.get_bytes().size() - size);
    if (plan.pauses_before_rows && result.rows.size() >= execution.cursor_state.requested_row_count)
      execution.send_page();
    return true;
  };
  try {
    plan.root->start(execution);
    if (pauses_at_open && plan.locks_rows_at_open) execution.send_page();
    plan.root->run(execution, add_row);
  } catch (const Error& error) {
    if (!execution.has_cursor || plan.has_write || !execution.can_defer_error(error)) throw;
    result.next_row_error = std::make_shared<const Error>(error);
  }
}

// Not thread-safe: it compiles the plan on first use, when the cluster's version is known.
class PlannedStatement final : public Statement {
 public:
  PlannedStatement(StatementDescription description, LogicalPlan plan, ExplainMode explain_mode,
                   Rebinder rebind)
      : logical_plan_(std::make_shared<LogicalPlan>(std::move(plan))),
        explain_mode_(explain_mode),
        rebind_(std::move(rebind)) {
    description_ = std::move(description);
  }

  Task<StatementResult> execute(StatementContext& context, Row parameters) const override {
    return execute_attempt(context, std::move(parameters), 0);
  }

  void build_single_round(StatementContext& context, std::span<Value> parameters,
                          SiteOperations& operations) const override {
    const ExecutablePlan& plan = *get_plan(context);
    if (plan.single_round == nullptr && !plan.bounded_query) return;
    Environment& environment = context.get_environment();
    environment.next_row_id_suffix = 0;
    const ScopedWorkLimit limit(1ms, environment, context.get_query_resources());
    SiteReader sites(context.get_site_map());
    const absl::Cleanup record_reads = [&] { context.record_site_reads(sites.take_reads()); };
    try {
      const EvaluationContext values{parameters, parameters, environment};
      std::uint64_t row_limit = no_row_limit;
      if (plan.single_round_limit) {
        const Value count = evaluate_expression(*plan.single_round_limit, values);
        if (!count.is_null() && count.get_integer() < 1) return;
        if (!count.is_null()) row_limit = count.get_integer();
      }
      const SiteId home_site = context.get_home_site();
      if (plan.single_round != nullptr) {
        plan.single_round->build_operations(values, home_site, sites, operations);
      } else if (!is_outdated(plan, sites)) {
        plan.bounded_query->build_operations(values, row_limit, home_site, sites, operations);
      }
      // Only an Execution sends the written rows to the other copies.
      const auto is_replicated = [](const SiteOperation& added) {
        return added.operation.get_summary().has_replicated_writes ||
               added.operation.get_summary().has_replicated_locks;
      };
      if (std::ranges::any_of(operations, is_replicated)) operations.clear();
    } catch (const Error&) {
      if (!limit.is_exceeded()) throw;
      operations.clear();  // execute() starts again, and can move to a worker.
    }
  }

  const kv::Operation* get_definition_check() const override {
    return plan_->definition_check ? &*plan_->definition_check : nullptr;
  }

  void precompile_plan(ClusterVersion version, const SiteMap& sites) const override {
    if (!plan_) plan_ = compile_plan(version, sites, false);
  }

 private:
  Task<StatementResult> execute_attempt(StatementContext& context, Row parameters,
                                        int repeat_count) const {
    const std::shared_ptr<const ExecutablePlan> plan = get_plan(context);
    constexpr int max_repeat_count = 32;
    const bool can_repeat = rebind_ && repeat_count < max_repeat_count;
    Row saved_parameters = can_repeat ? parameters : Row();
    Row copied_values;
    if (plan->is_copy_from) copied_values.swap(parameters);
    const auto execution = std::make_shared<Execution>(
        plan, std::move(parameters), context,
        [executable = plan.get()](Execution& running) { run_plan(*executable, running); });
    execution->copied_values = std::move(copied_values);
    execution->is_write = plan->is_write && !context.get_environment().is_read_only;
    execution->reads_clock = plan->reads_clock;
    execution->is_nested = plan->is_nested;
    execution->is_staged = plan->is_staged;
    execution->may_change_schema = description_.may_change_schema && !plan->is_nested;
    if (plan->has_locked_row_check) execution->write_footprint = std::make_unique<WriteFootprint>();
    if (plan->is_nested || plan->is_staged) execution->continuation = Continuation::more_rounds;
    if (!plan->scope_changes || explain_mode_ == ExplainMode::plan)
      return run_execution(execution, context);
    SessionScope scope = context.get_session_scope();
    execution->scope_tracker =
        std::make_unique<ScopeTracker>(*execution, plan->scope_changes, scope, can_repeat);
    return run_or_repeat(execution, context, std::move(scope), std::move(saved_parameters),
                         repeat_count);
  }

  // `execution` has a ScopeTracker, and started in `scope`.
  Task<StatementResult> run_or_repeat(std::shared_ptr<Execution> execution,
                                      StatementContext& context, SessionScope scope, Row parameters,
                                      int repeat_count) const {
    // A late statement that has failed leaves its own tracker in the execution.
    const ScopeTracker& tracker = *execution->scope_tracker;
    try {
      Task<StatementResult> attempt = run_execution(execution, context);
      co_return co_await attempt;
    } catch (const Error& error) {
      if (!tracker.needs_repetition() || !execution->is_repeatable ||
          error.code != error_code::internal_error)
        throw;
    }
    scope.restore_settings();
    std::shared_ptr<const Statement> statement;
    std::function<void()> step = [&] {
      statement = rebind_(tracker.get_observations());
      statement->precompile_plan(context.get_cluster_version(), context.get_site_map());
    };
    Task<> planning = context.run_planning_step(std::move(step));
    co_await planning;
    execution.reset();
    refuse_if(statement->get_description().effect > description_.effect,
              "a write that only a changed search_path reveals");
    Task<StatementResult> repetition =
        static_cast<const PlannedStatement&>(*statement)
            .execute_attempt(context, std::move(parameters), repeat_count + 1);
    co_return co_await repetition;
  }

  Task<StatementResult> run_execution(std::shared_ptr<Execution> execution,
                                      StatementContext& context) const {
    if (explain_mode_ != ExplainMode::none) co_return co_await explain(execution, context);
    if (const std::size_t row_limit =
            description_.writes_for_each_row ? context.take_row_limit() : 0) {
      execution->max_row_count = row_limit;
      execution->record_effect();
    }
    co_await Execution::run(execution, context);
    co_return std::move(execution->result);
  }

  const std::shared_ptr<const ExecutablePlan>& get_plan(const StatementContext& context) const {
    if (!logical_plan_) return plan_;
    const ClusterVersion version = context.get_cluster_version();
    const bool has_cursor_plan = description_.pauses_before_rows ||
                                 description_.has_fallible_outputs || description_.has_locked_rows;
    const bool is_for_cursor = has_cursor_plan && context.has_cursor();
    std::shared_ptr<const ExecutablePlan>& plan = is_for_cursor ? cursor_plan_ : plan_;
    if (!plan || plan->version != version)
      plan = compile_plan(version, context.get_site_map(), is_for_cursor);
    // The version never decreases, and placement knows no later one.
    if (version == latest_cluster_version && !has_cursor_plan) logical_plan_.reset();
    return plan;
  }

  std::shared_ptr<const ExecutablePlan> compile_plan(ClusterVersion version, const SiteMap& sites,
                                                     bool is_for_cursor) const {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): another session may reset it.
    const std::shared_ptr<const LogicalPlan> original = logical_plan_;
    const LogicalPlan& logical = *original;
    GatewayCompiler compiler(logical, version, sites.find_only_site(), is_for_cursor);
    const Demand demand{{logical.result_columns.begin(), logical.result_columns.end()}};
    auto plan = std::make_shared<ExecutablePlan>(
        ExecutablePlan{compiler.finish_plan(compiler.compile(logical.root, demand)), version,
                       logical.result_columns});
    plan->definition_check = make_definition_check(logical, version);
    plan->only_site = sites.find_only_site();
    plan->scope_changes = logical.scope_changes;
    plan->late_reads = predict_late_reads(logical);
    plan->returns_rows = description_.returns_rows;
    plan->is_nested = logical.is_nested;
    plan->is_staged = logical.is_staged;
    plan->is_write = description_.effect != StatementEffect::read;
    visit_tree(logical.root, [&](const LogicalNode& node) {
      const auto* scan = node.get_if<logical::ExternalScan>();
      plan->is_copy_from |= scan != nullptr && scan->table == nullptr;
    });
    const TreeSummary summary = summarize_tree(logical, logical.root);
    plan->has_write = summary.has_write;
    plan->has_locked_row_check = compiler.has_locked_row_check();
    plan->locks_rows_at_open = is_for_cursor && description_.has_locked_rows &&
                               !description_.pauses_before_rows && version >= ClusterVersion::v5;
    plan->pauses_before_rows =
        (is_for_cursor && description_.pauses_before_rows) || plan->locks_rows_at_open;
    if (plan->pauses_before_rows) prepare_pauses(logical, summary, *plan);
    plan->reads_clock = summary.reads_clock;
    if (summary.observes_clock) plan->root = add_lock_wait(std::move(plan->root));
    if (explain_mode_ == ExplainMode::none) find_single_round(compiler, *plan);
    return plan;
  }

  Task<StatementResult> explain(std::shared_ptr<Execution> execution,
                                StatementContext& context) const {
    const bool is_dry_run = explain_mode_ == ExplainMode::plan;
    execution->is_dry_run = is_dry_run;
    execution->trace = std::make_unique<PlanTrace>(
        context.get_home_site(), is_dry_run,
        get_plan(context)->has_write && context.is_speculation_enabled());
    PlanTrace& trace = *execution->trace;
    try {
      co_await Execution::run(execution, context);
    } catch (const Error& error) {
      // After a round, the missing rows may be the cause, as in 1 / count(*).
      if (!is_dry_run || trace.get_round_count() == 0 || error.code == error_code::query_canceled) {
        throw;
      }
      trace.mark_incomplete();
    }
    StatementResult result;
    for (std::string& line : trace.get_lines(execution->result.row_count)) {
      result.rows.add_row(Row{Value(std::move(line))});
    }
    result.row_count = result.rows.size();
    co_return result;
  }

  mutable std::shared_ptr<const LogicalPlan> logical_plan_;
  mutable std::shared_ptr<const ExecutablePlan> plan_;
  mutable std::shared_ptr<const ExecutablePlan> cursor_plan_;
  ExplainMode explain_mode_;
  Rebinder rebind_;
};

class ReadOnlyStatement final : public Statement {
 public:
  explicit ReadOnlyStatement(std::shared_ptr<const Statement> statement)
      : statement_(std::move(statement)) {
    description_ = statement_->get_description();
    description_.effect = StatementEffect::read;
  }

  Task<StatementResult> execute(StatementContext& context, Row parameters) const override {
    return statement_->execute(context, std::move(parameters));
  }

 private:
  std::shared_ptr<const Statement> statement_;
};

}  // namespace

std::optional<kv::Operation> make_definition_check(const LogicalPlan& logical,
                                                   ClusterVersion version) {
  proto::Operation check;
  for (const auto& [key, row] : logical.definitions)
    check.MergeFrom(make_check_operation(key, row));
  // A schema change checks the whole catalog, and may itself have created a name.
  if (version < ClusterVersion::v5 && !logical.is_nested) {
    for (const auto& [key, row] : logical.name_checks)
      check.MergeFrom(make_check_operation(key, row));
  }
  if (check.version_checks().empty()) return std::nullopt;
  return kv::Operation(std::move(check));
}

std::shared_ptr<const Statement> make_read_only_statement(
    std::shared_ptr<const Statement> statement) {
  return std::make_shared<ReadOnlyStatement>(std::move(statement));
}

std::shared_ptr<const Statement> make_planned_statement(StatementDescription description,
                                                        LogicalPlan plan, ExplainMode explain_mode,
                                                        Rebinder rebind) {
  return std::make_shared<PlannedStatement>(std::move(description), std::move(plan), explain_mode,
                                            std::move(rebind));
}

}  // namespace interlock::sql
