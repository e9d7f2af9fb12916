#include "sql/plan/correlated_subqueries.h"

#include "sql/plan/planner.h"
#include "sql/plan/round_merger.h"
#include "sql/plan/subquery_planner.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_concurrent_run_count = 5000;
// The approximate size of a suspended run's coroutine frames and operation.
constexpr std::size_t run_byte_count = 1024;

class CorrelatedNode final : public PlanNode {
 public:
  CorrelatedNode(PlanPointer input, CorrelatedSubquery subquery)
      : input_(std::move(input)),
        plan_(plan_statement(*std::exchange(subquery.query, nullptr))),
        subquery_(std::move(subquery)) {}

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    StatementResult result = co_await input_->run(execution, Continuation::more_rounds);
    // The dry run of EXPLAIN has no rows, but must show the subquery's rounds.
    if (result.rows.empty() && execution.context.get_plan_trace() != nullptr) {
      co_await plan_->run(execution, add_local_step(continuation, true));
    }
    for (std::span<Row> rows = result.rows; !rows.empty();) {
      const std::span<Row> chunk = rows.first(std::min(rows.size(), max_concurrent_run_count));
      rows = rows.subspan(chunk.size());
      co_await extend_rows(
          execution, chunk,
          rows.empty() ? add_local_step(continuation, true) : Continuation::more_rounds);
    }
    co_return result;
  }

 private:
  Task<> extend_rows(Execution execution, std::span<Row> rows, Continuation continuation) const {
    std::vector<Row> parameters(rows.size());
    std::vector<PlanRun> runs;
    runs.reserve(rows.size());
    for (std::size_t index = 0; index < rows.size(); ++index) {
      parameters[index].assign(execution.parameters.begin(), execution.parameters.end());
      for (const OuterReference& reference : subquery_.outer_references) {
        parameters[index][reference.slot] = rows[index][reference.column];
      }
      execution.budget.add_bytes(run_byte_count + estimate_row_bytes(parameters[index]));
      runs.push_back({plan_.get(), parameters[index]});
    }
    std::vector<StatementResult> results = co_await run_in_merged_rounds(
        execution, std::move(runs), PlanOrder::concurrent, continuation);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      std::vector<Row>& values = results[index].rows;
      rows[index].push_back(subquery_.use == SubqueryUse::value_list
                                ? test_values(execution, rows[index], values)
                                : take_subquery_value(subquery_.use, values));
    }
  }

  // Returns the result of IN: true for a match, otherwise NULL if any comparison is NULL.
  Value test_values(const Execution& execution, const Row& row, std::span<Row> values) const {
    Value result(false);
    for (Row& value : values) {
      execution.parameters[subquery_.slot] = std::move(value.front());
      Value is_equal = execution.evaluate(*subquery_.test, row);
      if (is_equal.is_true()) return is_equal;
      if (is_equal.is_null()) result = Value();
    }
    return result;
  }

  PlanPointer input_;
  PlanPointer plan_;
  CorrelatedSubquery subquery_;
};

}  // namespace

PlanPointer add_correlated_subqueries(PlanPointer input,
                                      std::vector<CorrelatedSubquery> subqueries) {
  for (CorrelatedSubquery& subquery : subqueries) {
    input = std::make_unique<CorrelatedNode>(std::move(input), std::move(subquery));
  }
  return input;
}

}  // namespace interlock::sql
