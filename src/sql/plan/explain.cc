#include "sql/plan/explain.h"

#include "sql/plan/forwarding_context.h"
#include "sql/plan/plan_trace.h"

namespace interlock::sql {
namespace {

// Has no effect on the session or the database.
class DryRunContext final : public ForwardingContext {
 public:
  explicit DryRunContext(StatementContext& parent)
      : ForwardingContext(parent), trace_(parent.get_home_site()) {}

  Task<OperationResults> run_operations(SiteOperations operations,
                                        Continuation continuation) override {
    trace_.end_round(continuation);
    co_return OperationResults(operations.size());
  }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations> rounds,
                                                      std::uint32_t) override {
    AutonomousResults results;
    for (const SiteOperations& round : rounds) results.emplace_back(OperationResults(round.size()));
    co_return results;
  }
  Task<Value> call_session_function(const SessionFunction&, Row) override { co_return Value(); }
  Task<std::vector<Row>> read_virtual_table(const VirtualTable&) override {
    co_return std::vector<Row>();
  }
  Task<std::vector<std::int64_t>> allocate_identity_values(const Table&, std::uint32_t,
                                                           std::size_t count) override {
    co_return std::vector<std::int64_t>(count, 1);
  }
  PlanTrace* get_plan_trace() override { return &trace_; }

 private:
  PlanTrace trace_;
};

class Explanation final : public PlanNode {
 public:
  explicit Explanation(PlanPointer plan) : plan_(std::move(plan)) {}

  Task<StatementResult> run(Execution execution, Continuation) const override {
    DryRunContext context(execution.context);
    const Execution dry_run{context, execution.environment, execution.budget, execution.parameters};
    try {
      co_await plan_->run(dry_run, Continuation::cannot_fail);
    } catch (const Error&) {
      // After a round, the missing rows may be the cause, as in 1 / count(*).
      if (context.get_plan_trace()->get_round_count() == 0) throw;
      context.get_plan_trace()->mark_incomplete();
    }
    StatementResult result;
    for (std::string& line : context.get_plan_trace()->get_lines()) {
      result.rows.emplace_back().emplace_back(std::move(line));
    }
    co_return result;
  }

 private:
  PlanPointer plan_;
};

}  // namespace

PlanPointer plan_explanation(PlanPointer plan) {
  return std::make_unique<Explanation>(std::move(plan));
}

}  // namespace interlock::sql
