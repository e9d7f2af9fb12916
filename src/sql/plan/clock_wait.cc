#include "sql/plan/clock_wait.h"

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
    const Environment& environment = frame.get_context().environment;
    std::int64_t end_time = environment.read_clock();
    const bool needs_rows = input_->run(frame, [&] {
      ++end_time;
      return consumer();
    });
    if (const std::chrono::microseconds delay(end_time - environment.read_clock());
        delay.count() > 0) {
      Execution::from(frame).use_context(
          [&](StatementContext& context) { return context.sleep_for(delay); });
    }
    return needs_rows;
  }
};

}  // namespace

OperatorPointer add_clock_wait(OperatorPointer write) {
  return std::make_unique<ClockWait>(std::move(write));
}

bool must_lock_before_clock(const ProgramDefinition& definition) {
  return definition.lock_wait == LockWait::wait && definition.filter &&
         reads_clock(*definition.filter);
}

}  // namespace interlock::sql
