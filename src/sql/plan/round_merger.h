#pragma once

#include <span>
#include <vector>

#include "sql/plan/plan_node.h"

namespace interlock::sql {

enum class PlanOrder {
  // As if one after another: a plan starts once the one before it is in its last round.
  sequential,
  // All start at once. For plans that do not write.
  concurrent,
};

struct PlanRun {
  const PlanNode* plan = nullptr;
  std::span<Value> parameters;
};

// Runs plans that need none of each other's results, sending their operations in shared rounds.
// Returns their results in order. The plans and parameters must outlive the task.
Task<std::vector<StatementResult>> run_in_merged_rounds(Execution execution,
                                                        std::vector<PlanRun> runs, PlanOrder order,
                                                        Continuation continuation);

// Returns a run of each of `plans` with the same `parameters`.
std::vector<PlanRun> make_runs(std::span<const PlanPointer> plans, std::span<Value> parameters);

}  // namespace interlock::sql
