#pragma once

#include <span>
#include <vector>

#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Runs `plans` as if one after another, and returns their results. Each plan's first round is
// merged with the last round of the plan before it, so plans of one round each take one round
// together. No plan may need an earlier one's result. `plans` must outlive the task.
Task<std::vector<StatementResult>> run_in_merged_rounds(Execution execution,
                                                        std::span<const PlanNode* const> plans,
                                                        Continuation continuation);

// A list of plans that owns them.
class PlanSequence {
 public:
  void append(PlanPointer plan) {
    nodes_.push_back(plan.get());
    owners_.push_back(std::move(plan));
  }
  std::span<const PlanNode* const> get_nodes() const { return nodes_; }

 private:
  std::vector<PlanPointer> owners_;
  std::vector<const PlanNode*> nodes_;
};

}  // namespace interlock::sql
