#include "sql/plan/round_merger.h"

#include <iterator>

#include "sql/plan/forwarding_context.h"

namespace interlock::sql {
namespace {

// A plan that asks for its last round runs the remaining plans from inside that request. The
// innermost request sends the round, and the outer ones find their results when it returns.
class RoundMerger final : public ForwardingContext {
 public:
  RoundMerger(Execution execution, std::span<const PlanNode* const> plans,
              Continuation continuation)
      : ForwardingContext(execution.context),
        execution_{*this, execution.environment, execution.parameters},
        plans_(plans),
        plan_results_(plans.size()),
        final_continuation_(continuation) {}

  Task<> run_remaining_plans() {
    while (next_plan_ < plans_.size()) {
      const std::size_t index = next_plan_++;
      plan_results_[index] = co_await plans_[index]->run(execution_, Continuation::cannot_fail);
    }
  }

  std::vector<StatementResult> take_results() { return std::move(plan_results_); }

  Task<OperationResults> run_operations(SiteOperations operations,
                                        Continuation continuation) override {
    const std::size_t begin = results_.size() + pending_.size();
    const std::size_t end = begin + operations.size();
    std::ranges::move(operations, std::back_inserter(pending_));
    if (continuation != Continuation::more_rounds) {
      // This plan finishes after all later ones, so its continuation limits theirs.
      final_continuation_ = std::min(final_continuation_, continuation);
      co_await run_remaining_plans();
      continuation = final_continuation_;
    }
    if (results_.size() < end) {
      SiteOperations round = std::exchange(pending_, {});
      OperationResults results =
          co_await ForwardingContext::run_operations(std::move(round), continuation);
      std::ranges::move(results, std::back_inserter(results_));
    }
    const auto first = std::make_move_iterator(results_.begin());
    co_return OperationResults(first + begin, first + end);
  }

 private:
  Execution execution_;
  std::span<const PlanNode* const> plans_;
  std::vector<StatementResult> plan_results_;
  std::size_t next_plan_ = 0;
  Continuation final_continuation_;
  OperationResults results_;  // Of every operation that has run.
  SiteOperations pending_;
};

}  // namespace

Task<std::vector<StatementResult>> run_in_merged_rounds(Execution execution,
                                                        std::span<const PlanNode* const> plans,
                                                        Continuation continuation) {
  RoundMerger merger(execution, plans, continuation);
  co_await merger.run_remaining_plans();
  co_return merger.take_results();
}

}  // namespace interlock::sql
