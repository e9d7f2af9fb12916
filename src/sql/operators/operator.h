#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>

#include "base/stack_guard.h"
#include "sql/operators/frame.h"

namespace interlock::sql {

// Takes the row that is in the frame. Returns false if it needs no more rows.
using RowConsumer = absl::FunctionRef<bool()>;

// A node of an executable plan, at a gateway or at a site. Immutable: its state is on the stack or
// in the frame. It produces a row by setting its columns in the frame and calling its consumer, so
// rows are not copied between operators, and nothing is evaluated before it is needed. At a gateway
// the plan runs on a fiber, and any call may suspend it. Methods throw Error.
//
// A consumer must leave the producer's columns as it found them.
class Operator {
 public:
  virtual ~Operator() = default;

  // Queues the operations that run() will wait for first, so that they share a round with those of
  // other operators. Precedes every run(), which may never follow if the operator has no side
  // effect. Returns what run() does after that round.
  Continuation start(Frame& frame) const {
    check_stack_depth();
    const auto scope = add_later_work(frame, Continuation::more_rounds);
    return std::min(own_work_, start_inputs(frame));
  }
  // Returns false if `consumer` did.
  bool run(Frame& frame, RowConsumer consumer) const {
    check_stack_depth();
    const auto scope = add_later_work(frame, own_work_);
    return produce_rows(frame, consumer);
  }
  bool start_and_run(Frame& frame, RowConsumer consumer) const {
    start(frame);
    return run(frame, consumer);
  }
  // Replaces run() if nothing needs the rows. It need not wait for the last operations.
  virtual void discard_rows(Frame& frame) const {
    run(frame, [] { return true; });
  }

 protected:
  // `own_work` is what this operator does with the rows of its inputs.
  explicit Operator(Continuation own_work = Continuation::cannot_fail) : own_work_(own_work) {}

  virtual Continuation start_inputs(Frame& frame) const = 0;
  virtual bool produce_rows(Frame& frame, RowConsumer consumer) const = 0;

 private:
  Continuation own_work_;
};

using OperatorPointer = std::unique_ptr<const Operator>;

// An operator with one input, which it always runs.
class UnaryOperator : public Operator {
 protected:
  UnaryOperator(OperatorPointer input, Continuation own_work)
      : Operator(own_work), input_(std::move(input)) {}

  Continuation start_inputs(Frame& frame) const override { return input_->start(frame); }

  OperatorPointer input_;
};

// Returns what evaluating `expressions` may do: run a round, raise an error, or neither.
Continuation classify_work(std::span<const Expression> expressions);
Continuation classify_work(std::span<const ComputedColumn> columns);

// Tests the rows of one run of an operator. For many rows it computes the constant parts once.
class RowTester {
 public:
  explicit RowTester(std::span<const Expression> conditions) : conditions_(conditions) {}

  bool test_row(const EvaluationContext& context) {
    if (++row_count_ == rows_before_folding) [[unlikely]]
      fold_conditions(context);
    return std::ranges::all_of(conditions_, [&](const Expression& condition) {
      return evaluate_condition(condition, context);
    });
  }

 private:
  static constexpr std::size_t rows_before_folding = 32;

  void fold_conditions(const EvaluationContext& context);

  std::span<const Expression> conditions_;
  std::vector<Expression> folded_conditions_;
  std::size_t row_count_ = 0;
};

}  // namespace interlock::sql
