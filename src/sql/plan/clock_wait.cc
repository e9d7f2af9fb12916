#include "sql/plan/clock_wait.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "sql/expression/builtin_function.h"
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

// True if the result of `node` depends on the order of its arguments' values.
bool is_order_dependent(const Expression& node) {
  static constexpr auto names = std::to_array<std::string_view>({"-", "age", "greatest", "least"});
  if (node.kind == ExpressionKind::call) return std::ranges::count(names, node.function->name) != 0;
  return node.kind >= ExpressionKind::in_list && node.kind <= ExpressionKind::is_distinct;
}

}  // namespace

bool compares_clock_with_column(const Expression& value) {
  bool is_found = false;
  visit_nodes(value, [&](const Expression& node) {
    is_found = is_found || (is_order_dependent(node) && reads_clock(node) &&
                            contains_kind(node, ExpressionKind::column));
  });
  return is_found;
}

OperatorPointer add_clock_wait(OperatorPointer write) {
  return std::make_unique<ClockWait>(std::move(write));
}

bool must_lock_before_clock(const ProgramDefinition& definition, bool spans_read_clock) {
  // The next round could read a row that this one has skipped.
  if (definition.lock_wait == LockWait::skip || definition.lock_wait == LockWait::peek) {
    return false;
  }
  return spans_read_clock || (definition.filter && reads_clock(*definition.filter)) ||
         std::ranges::any_of(definition.assignments, [](const Assignment& assignment) {
           return reads_clock(assignment.value) && compares_clock_with_column(assignment.value);
         });
}

bool has_clock_in_spans(const AccessPath& path) {
  const auto has_clock = [](const KeyConditionPointer& condition) {
    return condition != nullptr && std::ranges::any_of(condition->values, reads_clock);
  };
  return std::ranges::any_of(path.patterns, [&](const KeyPattern& pattern) {
    return has_clock(pattern.lower_bound) || has_clock(pattern.upper_bound) ||
           std::ranges::any_of(pattern.prefix, has_clock);
  });
}

}  // namespace interlock::sql
