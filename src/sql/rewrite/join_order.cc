#include "sql/rewrite/join_order.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "sql/rewrite/estimation.h"

namespace interlock::sql {
namespace {

using logical::JoinKind;
using InputIndexes = std::vector<std::size_t>;

// Relative to reading one row in a scan.
constexpr double lookup_cost = 2;
constexpr double hash_cost = 2;
// With more inputs than this, only the smallest are tried as the first.
constexpr std::size_t max_first_input_count = 8;

struct Step {
  std::size_t input_index = 0;
  Estimate estimate;  // Of all joins up to this one.
  bool hashes_left = false;
};

// Greedy: from each possible first input, it repeatedly adds the one that leaves the fewest rows.
class JoinOrderer {
 public:
  explicit JoinOrderer(JoinGraph graph) : graph_(std::move(graph)), inputs_(graph_.inputs.size()) {
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      for (const ColumnId id : get_output_columns(graph_.inputs[index].node)) owners_[id] = index;
    }
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      const JoinInput& input = graph_.inputs[index];
      ColumnSet columns = find_free_columns(input.node);
      inputs_[index].is_lateral = !find_owners(columns).empty();
      for (const Expression& condition : input.conditions) columns.merge(find_columns(condition));
      inputs_[index].prerequisites = find_owners(columns);
      std::erase(inputs_[index].prerequisites, index);
      inputs_[index].estimate = estimate_node(input.node);
    }
    for (const Expression& condition : graph_.conditions) {
      condition_inputs_.push_back(find_owners(find_columns(condition)));
      for (const std::size_t index : condition_inputs_.back()) {
        inputs_[index].condition_indexes.push_back(condition_inputs_.size() - 1);
      }
    }
  }

  LogicalNode order_joins() {
    InputIndexes candidates;
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      if (graph_.inputs[index].kind == JoinKind::inner && !inputs_[index].is_lateral) {
        candidates.push_back(index);
      }
    }
    std::ranges::stable_sort(candidates, {},
                             [&](std::size_t index) { return inputs_[index].estimate.row_count; });
    candidates.resize(std::min(candidates.size(), max_first_input_count));
    std::vector<Step> best;
    for (const std::size_t first_index : candidates) {
      std::vector<Step> steps = choose_steps(first_index);
      if (best.empty() || steps.back().estimate.cost < best.back().estimate.cost) {
        best = std::move(steps);
      }
    }
    return build_joins(best);
  }

 private:
  struct InputInfo {
    InputIndexes prerequisites;
    std::vector<std::size_t> condition_indexes;
    Estimate estimate;
    bool is_lateral = false;
  };

  InputIndexes find_owners(const ColumnSet& columns) const {
    absl::btree_set<std::size_t> indexes;
    for (const ColumnId id : columns) {
      if (const auto owner = owners_.find(id); owner != owners_.end())
        indexes.insert(owner->second);
    }
    return {indexes.begin(), indexes.end()};
  }

  // True if all of `indexes` are joined once `next_index` is.
  bool are_joined(const InputIndexes& indexes, std::size_t next_index) const {
    return std::ranges::all_of(
        indexes, [&](std::size_t index) { return is_joined_[index] || index == next_index; });
  }

  Step estimate_step(const Estimate& left, std::size_t index) const {
    const JoinInput& input = graph_.inputs[index];
    const InputInfo& info = inputs_[index];
    std::vector<const Expression*> conditions;
    for (const Expression& condition : input.conditions) conditions.push_back(&condition);
    for (const std::size_t condition_index : info.condition_indexes) {
      if (input.kind == JoinKind::inner && are_joined(condition_inputs_[condition_index], index)) {
        conditions.push_back(&graph_.conditions[condition_index]);
      }
    }
    const Estimate right =
        conditions.empty() ? info.estimate : estimate_node(input.node, conditions);
    double match_count = right.row_count;
    if (input.kind == JoinKind::left) match_count = std::max(match_count, 1.0);
    if (input.kind >= JoinKind::semi) match_count = 0.5;

    Step step{index, {std::clamp(left.row_count * match_count, 0.5, 1e100), left.cost}};
    step.estimate.cost += step.estimate.row_count;
    if (info.is_lateral || right.cost < info.estimate.cost) {
      step.estimate.cost += left.row_count * (lookup_cost + right.cost);
      return step;
    }
    // A left input that is one table is left to the choice of the first input.
    step.hashes_left = input.kind == JoinKind::inner && joined_count_ > 1 &&
                       hash_cost * left.row_count < info.estimate.row_count;
    step.estimate.cost +=
        info.estimate.cost + hash_cost * (step.hashes_left ? left : info.estimate).row_count;
    return step;
  }

  std::vector<Step> choose_steps(std::size_t first_index) {
    is_joined_.assign(inputs_.size(), false);
    std::vector<Step> steps = {{first_index, inputs_[first_index].estimate}};
    while (steps.size() < inputs_.size()) {
      is_joined_[steps.back().input_index] = true;
      joined_count_ = steps.size();
      std::optional<Step> best;
      for (std::size_t index = 0; index < inputs_.size(); ++index) {
        if (is_joined_[index] || !are_joined(inputs_[index].prerequisites, index)) continue;
        const Step step = estimate_step(steps.back().estimate, index);
        if (!best || std::tie(step.estimate.row_count, step.estimate.cost) <
                         std::tie(best->estimate.row_count, best->estimate.cost)) {
          best = step;
        }
      }
      steps.push_back(best.value());
    }
    return steps;
  }

  LogicalNode build_joins(std::span<const Step> steps) {
    is_joined_.assign(inputs_.size(), false);
    std::optional<LogicalNode> result;
    for (const Step& step : steps) {
      JoinInput& input = graph_.inputs[step.input_index];
      Conditions conditions;
      for (std::size_t index = 0; index < graph_.conditions.size(); ++index) {
        // A condition without columns that is not volatile applies to the first input.
        const InputIndexes& indexes = condition_inputs_[index];
        if (indexes.empty()
                ? &step == (is_volatile(graph_.conditions[index]) ? &steps.back() : &steps.front())
                : std::ranges::count(indexes, step.input_index) != 0 &&
                      are_joined(indexes, step.input_index)) {
          conditions.push_back(graph_.conditions[index]);
        }
      }
      is_joined_[step.input_index] = true;
      if (!result) {
        result = make_filter(std::move(input.node), std::move(conditions));
      } else if (input.kind != JoinKind::inner) {
        result = make_filter(make_join(input.kind, std::move(*result), std::move(input.node),
                                       std::move(input.conditions)),
                             std::move(conditions));
      } else {
        if (step.hashes_left) std::swap(*result, input.node);
        result =
            make_join(input.kind, std::move(*result), std::move(input.node), std::move(conditions));
      }
    }
    return std::move(result.value());
  }

  JoinGraph graph_;
  std::vector<InputInfo> inputs_;
  absl::flat_hash_map<ColumnId, std::size_t> owners_;
  std::vector<InputIndexes> condition_inputs_;  // For each of graph_.conditions.
  std::vector<bool> is_joined_;
  std::size_t joined_count_ = 0;
};

}  // namespace

LogicalNode order_joins(JoinGraph graph) {
  if (graph.inputs.size() > 1) return JoinOrderer(std::move(graph)).order_joins();
  return make_filter(std::move(graph.inputs.front().node), std::move(graph.conditions));
}

}  // namespace interlock::sql
