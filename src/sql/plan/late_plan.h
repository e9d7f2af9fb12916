#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "sql/bind/late_binding.h"
#include "sql/plan/execution.h"

namespace interlock::sql {

// The plan of one late statement (sql/bind/late_binding.h), for one run. It runs on the fiber of
// `execution` and shares its queue and savepoints, so it must be destroyed on that fiber. Methods
// throw Error.
class LatePlan {
 public:
  // Binds `statement` with the session's current catalog, search path and role.
  LatePlan(Execution& execution, const LateStatement& statement, const LateInput& input);
  LatePlan(const LatePlan&) = delete;
  LatePlan& operator=(const LatePlan&) = delete;
  ~LatePlan();

  const Operator& get_root() const { return *compiled_.root; }
  // Calls `action` with the plan's own state in the execution.
  void enter_plan(absl::FunctionRef<void()> action);
  // The same, and meanwhile the plan has the variables of the enclosing statement.
  void run_statement(absl::FunctionRef<void()> action);

 private:
  void compile_plan(const PrepareEnvironment& environment, const LateStatement& statement,
                    const LateInput& input);
  void swap_state();

  Execution& execution_;
  CompiledPlan compiled_;
  std::optional<kv::Operation> definition_check_;
  std::shared_ptr<const ScopeChanges> scope_changes_;
  bool has_locked_row_check_ = false;
  // A late routine may run while the plan uses a table, which a schema change would invalidate.
  bool forbids_schema_change_ = false;

  // While the plan is entered, these have the state of the enclosing one.
  Frame::PlanState state_;
  std::vector<NumberedStatements::Entry> numbered_statements_;
  std::unique_ptr<ScopeTracker> scope_tracker_;
  decltype(Execution::coroutines_) coroutines_;
};

// Runs LateStatement::utility, and returns its row count. Throws Error.
std::uint64_t run_utility_statement(Execution& execution, const UtilityStatement& utility,
                                    const Row& values);

}  // namespace interlock::sql
