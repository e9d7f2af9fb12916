#include "sql/operators/subquery.h"

#include <absl/container/inlined_vector.h>

#include "base/error.h"
#include "sql/operators/key_table.h"
#include "sql/operators/spool.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

class LeadingSubqueries final : public UnaryOperator {
 public:
  LeadingSubqueries(OperatorPointer input, std::vector<ComputedColumn> subqueries,
                    std::optional<Continuation> input_work)
      : UnaryOperator(std::move(input), input_work.value_or(Continuation::cannot_fail)),
        subqueries_(std::move(subqueries)),
        defers_input_(input_work.has_value()) {}

  void discard_rows(Frame& frame) const override {
    if (defers_input_) return Operator::discard_rows(frame);
    input_->discard_rows(frame);
  }

 private:
  struct Progress {
    std::size_t finished_count = 0;
    absl::InlinedVector<Continuation, 4> work;  // Of each subquery that has started.
  };

  Continuation start_inputs(Frame& frame) const override {
    auto& progress = frame.get_state<Progress>(this);
    progress.finished_count = 0;
    progress.work.clear();
    try {
      const ScopedValue in_advance(frame.is_running_in_advance,
                                   frame.is_running_in_advance || !defers_input_);
      start_subqueries(frame, progress);
      if (defers_input_) return get_remaining_work(progress);
      finish_subqueries(frame, progress);
    } catch (const Error&) {
      frame.has_leading_subquery_failed = true;
      throw;
    }
    frame.has_leading_subquery_failed = false;  // A routine may have caught such an error.
    return input_->start(frame);
  }

  void start_subqueries(Frame& frame, Progress& progress) const {
    bool has_volatile = false;
    for (const auto& [id, expression] : subqueries_) {
      // Side effects must follow all operations of the earlier subqueries, and precede later ones.
      has_volatile |= is_volatile(expression);
      if (has_volatile && get_remaining_work(progress) == Continuation::more_rounds) {
        finish_subqueries(frame, progress);
      }
      progress.work.push_back(
          frame.get_subquery(expression.index).start(frame, expression, frame.get_context()));
    }
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    if (defers_input_) {
      finish_subqueries(frame, frame.get_state<Progress>(this));
      input_->start(frame);
    }
    return input_->run(frame, consumer);
  }

  static Continuation get_remaining_work(const Progress& progress) {
    const auto remaining = std::span(progress.work).subspan(progress.finished_count);
    return remaining.empty() ? Continuation::cannot_fail : std::ranges::min(remaining);
  }

  void finish_subqueries(Frame& frame, Progress& progress) const {
    while (progress.finished_count < progress.work.size()) {
      const auto& [id, expression] = subqueries_[progress.finished_count++];
      const auto scope = add_later_work(frame, get_remaining_work(progress));
      frame.values[id] = frame.get_subquery(expression.index).finish(frame);
    }
  }

  std::vector<ComputedColumn> subqueries_;
  bool defers_input_;
};

}  // namespace

struct SubqueryPlan::State {
  explicit State(Frame& frame) : rows(frame), grant(frame) {}

  Row free_values;  // With which the query last started.
  bool has_result = false;
  bool is_repeated = false;
  Value value;
  // The result of an uncorrelated `any`: its rows, or their keys.
  Spool rows;
  KeyTable keys;
  MemoryGrant grant;
};

SubqueryPlan::SubqueryPlan(const Subquery& subquery, FunctionCall function)
    : use_(subquery.use),
      inputs_(subquery.inputs),
      is_call_(true),
      function_(std::move(function)) {}

SubqueryPlan::SubqueryPlan(const Subquery& subquery, OperatorPointer query, ColumnIds free_columns)
    : use_(subquery.use),
      inputs_(subquery.inputs),
      result_(subquery.result),
      is_call_(subquery.is_call),
      query_(std::move(query)),
      free_columns_(std::move(free_columns)),
      is_correlated_(is_call_ || inputs_.size() > subquery.operand_count) {
  const auto is_operand = [&](ColumnId column) {
    return std::ranges::count(std::span(inputs_).last(subquery.operand_count), column) != 0;
  };
  const auto uses_operand = [&](const Expression& expression) {
    bool is_found = false;
    visit_nodes(expression, [&](const Expression& node) {
      is_found |= node.kind == ExpressionKind::parameter && is_operand(node.index);
    });
    return is_found;
  };
  visit_nodes(result_, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column) result_columns_.push_back(node.index);
    // A cached value depends on the parameters of `result_` too. Stored rows do not.
    const bool is_tested_later = use_ == SubqueryUse::any && !is_correlated_;
    if (node.kind == ExpressionKind::parameter && !(is_tested_later && is_operand(node.index))) {
      free_columns_.push_back(node.index);
    }
  });
  for (std::size_t side = 0; side < 2 && result_.kind == ExpressionKind::equal; ++side) {
    if (!uses_operand(result_.arguments[side]) &&
        !contains_kind(result_.arguments[1 - side], ExpressionKind::column)) {
      hashed_argument_ = side;
    }
  }
}

Continuation SubqueryPlan::start(Frame& frame, const Expression& expression,
                                 const EvaluationContext& context) const {
  for (std::size_t index = 0; index < expression.arguments.size() && !function_; ++index) {
    frame.values[inputs_[index]] = evaluate_expression(expression.arguments[index], context);
  }
  auto& state = frame.get_state<State>(this, frame);
  if (function_) {
    Row arguments;
    for (const Expression& argument : expression.arguments) {
      arguments.push_back(evaluate_expression(argument, context));
    }
    state.value = function_(frame, std::move(arguments));
    state.has_result = true;
    return Continuation::cannot_fail;
  }
  const Continuation own_work = std::min(
      is_call_ ? Continuation::cannot_fail : Continuation::may_fail, classify_work({&result_, 1}));
  if (!expression.value.is_true()) {
    const auto get_value = [&](ColumnId column) -> const Value& { return frame.values[column]; };
    if (state.has_result &&
        std::ranges::equal(free_columns_, state.free_values, are_identical, get_value)) {
      return own_work;
    }
    state.free_values.resize(free_columns_.size());
    std::ranges::transform(free_columns_, state.free_values.begin(), get_value);
  }
  state.has_result = false;
  // A probe must not abandon a query that runs only once. One without inputs still repeats if it
  // uses the arguments of a routine or the inputs of an enclosing subquery.
  state.is_repeated = is_correlated_ || frame.record_probed_start(this);
  const ScopedValue probing(frame.is_probing, frame.is_probing && state.is_repeated);
  return std::min(own_work, query_->start(frame));
}

Value SubqueryPlan::finish(Frame& frame) const {
  auto& state = frame.get_state<State>(this, frame);
  const bool stores_rows = use_ == SubqueryUse::any && !is_correlated_;
  if (!state.has_result) {
    const ScopedValue probing(frame.is_probing, frame.is_probing && state.is_repeated);
    const auto scope = add_later_work(
        frame, std::min(is_call_ ? Continuation::cannot_fail : Continuation::may_fail,
                        classify_work({&result_, 1})));
    if (stores_rows) {
      store_rows(frame, state);
    } else {
      state.value = compute_value(frame);
    }
    state.has_result = true;
  }
  return stores_rows ? search_stored_rows(frame, state) : state.value;
}

Value SubqueryPlan::compute_value(Frame& frame) const {
  if (use_ == SubqueryUse::exists) return Value(!query_->run(frame, [] { return false; }));
  if (use_ == SubqueryUse::any) {
    return test_rows(frame, [&](RowConsumer test) { return query_->run(frame, test); });
  }
  std::optional<Value> value;
  query_->run(frame, [&] {
    if (value) {
      throw_error(error_code::cardinality_violation,
                  "more than one row returned by a subquery used as an expression");
    }
    value = frame.evaluate(result_);
    return true;
  });
  return std::move(value).value_or(Value());
}

void SubqueryPlan::store_rows(Frame& frame, State& state) const {
  state.rows.clear();
  state.keys = {};
  std::string key;
  query_->run(frame, [&] {
    if (hashed_argument_) {
      key.clear();
      append_key_value(key, frame.evaluate(result_.arguments[*hashed_argument_]));
      state.keys.insert_key(key);
      state.grant.grow(state.keys.get_byte_count());
    } else {
      state.rows.add_row(result_columns_);
    }
    return true;
  });
}

Value SubqueryPlan::search_stored_rows(Frame& frame, const State& state) const {
  if (!hashed_argument_) {
    return test_rows(
        frame, [&](RowConsumer test) { return state.rows.replay_rows(result_columns_, test); });
  }
  if (state.keys.size() == 0) return Value(false);
  const Operand operand(result_.arguments[1 - *hashed_argument_], frame.get_context());
  if (operand->is_null()) return {};
  std::string key;
  append_key_value(key, *operand);
  if (state.keys.find_key(key)) return Value(true);
  return state.keys.find_key({&null_key_tag, 1}) ? Value() : Value(false);
}

Value SubqueryPlan::test_rows(Frame& frame,
                              absl::FunctionRef<bool(RowConsumer)> produce_rows) const {
  Value outcome(false);
  produce_rows([&] {
    Value is_match = frame.evaluate(result_);
    if (is_match.is_null() || is_match.is_true()) outcome = std::move(is_match);
    return !outcome.is_true();
  });
  return outcome;
}

OperatorPointer add_leading_subqueries(OperatorPointer input,
                                       std::vector<ComputedColumn> subqueries,
                                       std::optional<Continuation> input_work) {
  if (subqueries.empty()) return input;
  return std::make_unique<LeadingSubqueries>(std::move(input), std::move(subqueries), input_work);
}

}  // namespace interlock::sql
