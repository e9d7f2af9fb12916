#include "sql/plan/routine_planner.h"

#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/plan/planner.h"
#include "sql/plan/round_merger.h"

namespace interlock::sql {
namespace {

// Fails with stale_catalog if the routine was replaced or dropped after planning.
class DefinitionCheck final : public PlanNode {
 public:
  explicit DefinitionCheck(const Routine& routine)
      : operation_(make_check_operation(make_routine_key(routine.name), encode_routine(routine))) {}

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    SiteOperations operations;
    operations.push_back({execution.context.get_home_site(), operation_});
    co_await execution.context.run_operations(std::move(operations), continuation);
    co_return StatementResult{};
  }

 private:
  proto::Operation operation_;
};

class RoutineCall final : public PlanNode {
 public:
  explicit RoutineCall(BoundRoutineCall call)
      : call_(std::move(call)), can_result_fail_(can_fail(call_.results)) {
    body_.push_back(std::make_unique<DefinitionCheck>(*call_.routine));
    for (const BoundStatementPointer& statement : std::exchange(call_.body, {})) {
      body_.push_back(plan_statement(*statement));
    }
  }

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    Row arguments = execution.evaluate_row(call_.arguments);
    arguments.resize(call_.slot_count);
    std::vector<PlanRun> runs = make_runs(body_, arguments);
    std::vector<StatementResult> results =
        co_await run_in_merged_rounds(execution, std::move(runs), PlanOrder::sequential,
                                      add_local_step(continuation, can_result_fail_));
    co_return StatementResult{.rows = compute_result(execution, std::move(results.back().rows))};
  }

 private:
  std::vector<Row> compute_result(const Execution& execution, std::vector<Row> rows) const {
    if (call_.results.empty()) {
      if (call_.routine->is_procedure) return {};
      return {Row(1)};
    }
    if (!call_.returns_set) {
      if (rows.empty()) return {Row(call_.results.size())};
      rows.resize(1);
    }
    for (Row& row : rows) row = execution.evaluate_row(call_.results, row);
    return rows;
  }

  BoundRoutineCall call_;
  bool can_result_fail_;
  std::vector<PlanPointer> body_;
};

}  // namespace

PlanPointer plan_routine_call(BoundRoutineCall call) {
  return std::make_unique<RoutineCall>(std::move(call));
}

}  // namespace interlock::sql
