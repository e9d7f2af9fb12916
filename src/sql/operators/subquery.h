#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "sql/operators/operator.h"

namespace interlock::sql {

// Evaluates one Subquery. Immutable.
class SubqueryPlan {
 public:
  // Calls a session function with the values of `inputs`.
  using FunctionCall = std::function<Value(Frame&, Row)>;

  // `free_columns` are those that `query` uses but does not set.
  SubqueryPlan(const Subquery& subquery, OperatorPointer query, ColumnIds free_columns);
  SubqueryPlan(const Subquery& subquery, FunctionCall function);

  // Sets the inputs from the arguments of `expression`, and starts the query as Operator::start()
  // does. The query does not run again while its free columns keep their values, unless
  // `expression` is volatile.
  Continuation start(Frame& frame, const Expression& expression,
                     const EvaluationContext& context) const;
  // Follows start().
  Value finish(Frame& frame) const;

 private:
  struct State;

  Value compute_value(Frame& frame) const;
  void store_rows(Frame& frame, State& state) const;
  Value search_stored_rows(Frame& frame, const State& state) const;
  Value test_rows(Frame& frame, absl::FunctionRef<bool(RowConsumer)> produce_rows) const;

  SubqueryUse use_;
  ColumnIds inputs_;
  Expression result_;
  bool is_call_;
  OperatorPointer query_;
  FunctionCall function_;
  ColumnIds free_columns_;
  bool is_correlated_ = false;
  // For `any`. The columns of the query that `result_` uses.
  ColumnIds result_columns_;
  // For `any`, if `result_` is an equality: the index of its argument that uses those columns.
  std::optional<std::size_t> hashed_argument_;
};

// Computes `subqueries`, each an ExpressionKind::subquery, before `input` starts. They run in
// order, but share their rounds. `input_work` is set if `input` reads no table, and is then all
// that it does, so the last round of the subqueries can be the statement's last.
OperatorPointer add_leading_subqueries(OperatorPointer input,
                                       std::vector<ComputedColumn> subqueries,
                                       std::optional<Continuation> input_work = std::nullopt);

}  // namespace interlock::sql
