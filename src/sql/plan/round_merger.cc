#include "sql/plan/round_merger.h"

#include <coroutine>
#include <iterator>
#include <optional>

#include "sql/plan/forwarding_context.h"

namespace interlock::sql {
namespace {

// The plans never wait on the parent context. They leave a request and suspend, and run_plans()
// serves it. So only run_plans() resumes them, and the stack does not grow with their number.
class RoundMerger final : public ForwardingContext {
 public:
  explicit RoundMerger(const Execution& parent)
      : ForwardingContext(parent.context), budget_(parent.budget) {}

  Task<std::vector<StatementResult>> run_plans(std::vector<PlanRun> runs, PlanOrder order,
                                               Continuation continuation) {
    results_.resize(runs.size());
    tasks_.reserve(runs.size());
    while (true) {
      while (tasks_.size() < runs.size() &&
             (order == PlanOrder::concurrent || continuation_ != Continuation::more_rounds)) {
        start_plan(runs[tasks_.size()]);
        while (pending_call_) co_await serve_call();
      }
      if (waiters_.empty()) co_return std::move(results_);

      SiteOperations round = std::exchange(operations_, {});
      const std::vector<Waiter> waiters = std::exchange(waiters_, {});
      const Continuation round_continuation =
          std::min(continuation, std::exchange(continuation_, Continuation::cannot_fail));
      round_results_ =
          co_await ForwardingContext::run_operations(std::move(round), round_continuation);
      for (const Waiter& waiter : waiters) {
        resume_plan(waiter);
        while (pending_call_) co_await serve_call();
      }
    }
  }

  Task<OperationResults> run_operations(SiteOperations operations,
                                        Continuation continuation) override {
    const std::size_t begin = operations_.size();
    const std::size_t end = begin + operations.size();
    std::ranges::move(operations, std::back_inserter(operations_));
    continuation_ = std::min(continuation_, continuation);
    waiters_.push_back({running_plan_});
    Suspension suspension{{}, waiters_.back().handle};
    co_await suspension;
    const auto results = std::make_move_iterator(round_results_.begin());
    co_return OperationResults(results + begin, results + end);
  }

  Task<Value> call_session_function(const SessionFunction& function, Row arguments) override {
    return forward_call(ForwardingContext::call_session_function(function, std::move(arguments)));
  }
  Task<std::vector<Row>> read_virtual_table(const VirtualTable& table) override {
    return forward_call(ForwardingContext::read_virtual_table(table));
  }
  Task<AutonomousResults> run_autonomous_transactions(std::vector<SiteOperations> rounds,
                                                      std::uint32_t retry_count) override {
    return forward_call(
        ForwardingContext::run_autonomous_transactions(std::move(rounds), retry_count));
  }
  Task<std::vector<std::int64_t>> allocate_identity_values(const Table& table, std::uint32_t column,
                                                           std::size_t count) override {
    return forward_call(ForwardingContext::allocate_identity_values(table, column, count));
  }

 private:
  struct Waiter {
    std::size_t plan_index = 0;
    std::coroutine_handle<> handle;
  };

  struct Suspension : std::suspend_always {
    void await_suspend(std::coroutine_handle<> suspended) const { handle = suspended; }
    std::coroutine_handle<>& handle;
  };

  template <typename T>
  static Task<> store_result(Task<T> call, std::optional<T>& result) {
    result = co_await call;
  }

  template <typename T>
  Task<T> forward_call(Task<T> call) {
    std::optional<T> result;
    pending_call_ = store_result(std::move(call), result);
    caller_.plan_index = running_plan_;
    Suspension suspension{{}, caller_.handle};
    co_await suspension;
    co_return std::move(*result);
  }

  Task<> serve_call() {
    Task<> call = std::move(pending_call_);
    co_await call;
    resume_plan(caller_);
  }

  void start_plan(const PlanRun& run) {
    running_plan_ = tasks_.size();
    tasks_.push_back(run.plan->run({*this, get_environment(), budget_, run.parameters},
                                   Continuation::cannot_fail));
    tasks_.back().start();
    collect_result();
  }

  void resume_plan(Waiter waiter) {
    running_plan_ = waiter.plan_index;
    waiter.handle.resume();
    collect_result();
  }

  // Rethrows the error of the plan that has just run, if it failed.
  void collect_result() {
    Task<StatementResult>& task = tasks_[running_plan_];
    if (task.is_done()) results_[running_plan_] = std::exchange(task, {}).take_result();
  }

  GatewayBudget& budget_;
  std::vector<Task<StatementResult>> tasks_;
  std::vector<StatementResult> results_;
  std::size_t running_plan_ = 0;

  // The next round.
  SiteOperations operations_;
  std::vector<Waiter> waiters_;
  Continuation continuation_ = Continuation::cannot_fail;
  OperationResults round_results_;  // Of the previous round.

  // A request other than a round.
  Task<> pending_call_;
  Waiter caller_;
};

}  // namespace

Task<std::vector<StatementResult>> run_in_merged_rounds(Execution execution,
                                                        std::vector<PlanRun> runs, PlanOrder order,
                                                        Continuation continuation) {
  RoundMerger merger(execution);
  co_return co_await merger.run_plans(std::move(runs), order, continuation);
}

std::vector<PlanRun> make_runs(std::span<const PlanPointer> plans, std::span<Value> parameters) {
  std::vector<PlanRun> runs;
  runs.reserve(plans.size());
  for (const PlanPointer& plan : plans) runs.push_back({plan.get(), parameters});
  return runs;
}

}  // namespace interlock::sql
