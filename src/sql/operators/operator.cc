#include "sql/operators/operator.h"

namespace interlock::sql {

Continuation classify_work(std::span<const Expression> expressions) {
  Continuation work = Continuation::cannot_fail;
  for (const Expression& expression : expressions) {
    if (expression.kind == ExpressionKind::subquery) return Continuation::more_rounds;
    const bool is_widening = expression.kind == ExpressionKind::cast &&
                             expression.type.id == TypeId::bigint &&
                             expression.arguments.front().type.is_integer();
    const bool is_computation =
        expression.kind == ExpressionKind::call || expression.kind == ExpressionKind::cast;
    if (is_computation && !is_widening) work = std::min(work, Continuation::may_fail);
    work = std::min(work, classify_work(expression.arguments));
  }
  return work;
}

Continuation classify_work(std::span<const ComputedColumn> columns) {
  Continuation work = Continuation::cannot_fail;
  for (const ComputedColumn& column : columns) {
    work = std::min(work, classify_work({&column.value, 1}));
  }
  return work;
}

void RowTester::fold_conditions(const EvaluationContext& context) {
  folded_conditions_.assign(conditions_.begin(), conditions_.end());
  for (Expression& condition : folded_conditions_) fold_constants(condition, context);
  conditions_ = folded_conditions_;
}

}  // namespace interlock::sql
