#include "sql/plan/late_plan.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "sql/plan/placement.h"
#include "sql/plan/planned_statement.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

Task<SessionScope> bind_in_session(StatementContext& context,
                                   std::function<void(const PrepareEnvironment&)> bind) {
  Task<> binding = context.bind_late_statement(bind);
  co_await binding;
  co_return context.get_session_scope();
}

}  // namespace

LatePlan::LatePlan(Execution& execution, const LateStatement& statement, const LateInput& input)
    : execution_(execution) {
  auto scope = execution.get_from_context<SessionScope>([&](StatementContext& context) {
    return bind_in_session(context, [&](const PrepareEnvironment& environment) {
      compile_plan(environment, statement, input);
    });
  });
  state_.values.resize(compiled_.frame_size);
  state_.subqueries = &compiled_.subqueries;
  if (scope_changes_) {
    scope_tracker_ = std::make_unique<ScopeTracker>(execution, scope_changes_, std::move(scope),
                                                    /*can_repeat=*/false);
  }
  if (has_locked_row_check_ && !execution.write_footprint)
    execution.write_footprint = std::make_unique<WriteFootprint>();
  if (definition_check_) execution.submit({{execution.home_site, *definition_check_}});
  execution.numbered_statements.add_entries(numbered_statements_);
}

LatePlan::~LatePlan() {
  enter_plan([this] { execution_.coroutines_.clear(); });
  execution_.numbered_statements.remove_entries(numbered_statements_);
}

void LatePlan::compile_plan(const PrepareEnvironment& environment, const LateStatement& statement,
                            const LateInput& input) {
  BindBudget budget;
  BindContext context{*environment.catalog, *environment.system_objects, budget};
  PlanUnderConstruction& shared = *context.shared;
  shared.names = environment.names;
  shared.privileges.set_role(environment.role);
  LogicalPlan& plan = shared.plan;
  plan.allocate_columns(execution_.values.size());
  plan.root = statement.bind(context, input);
  if (const auto privileges = shared.privileges.take_privileges(context.catalog))
    environment.check_privileges(*privileges);
  plan.catalog = environment.catalog;
  plan.is_nested = environment.is_nested;
  if (ScopeChanges& changes = shared.scopes.get_changes(); !changes.changes.empty())
    scope_changes_ = plan.scope_changes = std::make_shared<ScopeChanges>(std::move(changes));
  forbids_schema_change_ = shared.late_routine_count != 0 && uses_table(plan, plan.root);
  rewrite_plan(plan, environment.estimate_row_count);
  GatewayCompiler compiler(plan, execution_.cluster_version, /*only_site=*/0);
  compiled_ = compiler.finish_plan(compiler.compile(plan.root, {}));
  definition_check_ = make_definition_check(plan, execution_.cluster_version);
  has_locked_row_check_ = compiler.has_locked_row_check();
}

void LatePlan::swap_state() {
  execution_.swap_plan_state(state_);
  execution_.numbered_statements.swap_entries(numbered_statements_);
  execution_.scope_tracker.swap(scope_tracker_);
  execution_.coroutines_.swap(coroutines_);
}

void LatePlan::enter_plan(absl::FunctionRef<void()> action) {
  const ScopedValue schema_change(execution_.may_change_schema,
                                  execution_.may_change_schema && !forbids_schema_change_);
  swap_state();
  const absl::Cleanup restore_state = [this] { swap_state(); };
  action();
}

void LatePlan::run_statement(absl::FunctionRef<void()> action) {
  const auto swap_variables = [this] {
    std::ranges::swap_ranges(execution_.values, state_.values);
  };
  swap_variables();
  const absl::Cleanup restore_variables = swap_variables;
  enter_plan(action);
}

std::uint64_t run_utility_statement(Execution& execution, const UtilityStatement& utility,
                                    const Row& values) {
  execution.wait_for_queue();
  const bool may_change_schema =
      execution.may_change_schema && !execution.numbered_statements.has_reader();
  const auto row_count = execution.get_from_context<std::uint64_t>([&](StatementContext& context) {
    return context.run_utility_statement(utility, values, may_change_schema);
  });
  ++execution.utility_statement_count;
  execution.clear_read_memos();
  return row_count;
}

}  // namespace interlock::sql
