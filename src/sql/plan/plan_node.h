#pragma once

#include <algorithm>
#include <memory>
#include <span>

#include "base/task.h"
#include "sql/execute/program.h"
#include "sql/expression/evaluator.h"
#include "sql/plan/gateway_budget.h"
#include "sql/plan/statement.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

// One execution of a plan. Cheap to copy.
struct Execution {
  Value evaluate(const Expression& expression, std::span<const Value> columns = {}) const {
    return evaluate_expression(expression, {columns, parameters, environment});
  }
  // Returns true if every one of `conditions` is true.
  bool evaluate_all(std::span<const Expression> conditions, std::span<const Value> columns) const {
    return std::ranges::all_of(conditions, [&](const Expression& condition) {
      return evaluate_condition(condition, {columns, parameters, environment});
    });
  }
  Row evaluate_row(std::span<const Expression> outputs, std::span<const Value> columns = {}) const;

  // Appends to `operations` a run of `program` at `site`, with the statement's parameters.
  void add_operation(const Program& program, SiteId site, Arguments arguments,
                     SiteOperations& operations) const;

  StatementContext& context;
  Environment& environment;
  GatewayBudget& budget;
  std::span<Value> parameters;  // Those of the client, then the slots of subqueries.
};

// A step of a plan, which runs on the gateway and materializes its result. Immutable.
class PlanNode {
 public:
  virtual ~PlanNode() = default;

  // `continuation` describes what the statement does after this node returns. Only writes set the
  // result's row_count. The task throws Error.
  virtual Task<StatementResult> run(Execution execution, Continuation continuation) const = 0;
  // Returns the operations of run() if it is one round and only combines their results.
  virtual SiteOperations build_single_round(const Execution& /*execution*/) const { return {}; }
};

using PlanPointer = std::unique_ptr<const PlanNode>;

// Returns `continuation` as it is with an additional local step that `can_fail`.
inline Continuation add_local_step(Continuation continuation, bool can_fail) {
  return can_fail ? std::min(continuation, Continuation::may_fail) : continuation;
}

// False only if evaluating `expressions` certainly raises no error.
bool can_fail(std::span<const Expression> expressions);

}  // namespace interlock::sql
