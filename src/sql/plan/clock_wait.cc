#include "sql/plan/clock_wait.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <utility>

#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

class ClockWait final : public UnaryOperator {
 public:
  explicit ClockWait(OperatorPointer write)
      : UnaryOperator(std::move(write), Continuation::more_rounds) {}

 private:
  // A write builds all of its operations when it starts.
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    Environment& environment = frame.get_context().environment;
    const std::int64_t start_time = environment.read_clock();
    std::int64_t row_count = 0;
    const bool needs_rows = input_->run(frame, [&] {
      ++row_count;
      return consumer();
    });
    environment.min_clock_time = std::max(environment.min_clock_time, start_time + row_count);
    // It does not wait for a site whose clock is ahead.
    if (const std::chrono::microseconds delay(
            std::min(row_count, environment.min_clock_time - environment.clock()));
        delay.count() > 0) {
      Execution::from(frame).use_context(
          [&](StatementContext& context) { return context.sleep_for(delay); });
    }
    return needs_rows;
  }
};

class LockWaitBeforeClock final : public UnaryOperator {
 public:
  explicit LockWaitBeforeClock(OperatorPointer statement)
      : UnaryOperator(std::move(statement), Continuation::cannot_fail) {}

  void discard_rows(Frame& frame) const override { input_->discard_rows(frame); }

 private:
  static auto observe_clock(Execution& execution) {
    ++execution.clock_observer_count;
    return absl::Cleanup([&execution] { --execution.clock_observer_count; });
  }

  Continuation start_inputs(Frame& frame) const override {
    Execution& execution = Execution::from(frame);
    execution.wait_for_locks();
    const auto observation = observe_clock(execution);
    return input_->start(frame);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    Execution& execution = Execution::from(frame);
    execution.wait_for_sent_locks();  // Another statement's round may have had its operations.
    const auto observation = observe_clock(execution);
    return input_->run(frame, consumer);
  }
};

}  // namespace

OperatorPointer add_lock_wait(OperatorPointer statement) {
  return std::make_unique<LockWaitBeforeClock>(std::move(statement));
}

OperatorPointer add_clock_wait(OperatorPointer write) {
  return std::make_unique<ClockWait>(std::move(write));
}

}  // namespace interlock::sql
