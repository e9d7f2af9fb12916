#include "sql/plan/join_node.h"

#include <absl/container/flat_hash_map.h>

#include "sql/plan/round_merger.h"
#include "sql/plan/row_stages.h"

namespace interlock::sql {
namespace {

using Rows = std::vector<Row>;

class JoinNode final : public PlanNode {
 public:
  explicit JoinNode(JoinPlan plan) : plan_(std::move(plan)) {}

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    continuation = add_local_step(continuation, true);
    std::vector<StatementResult> inputs(2);
    if (plan_.inner_lookup != nullptr) {
      inputs[0] = co_await plan_.outer->run(execution, Continuation::more_rounds);
      inputs[1] = co_await plan_.inner_lookup->run_lookup(execution, inputs[0].rows, continuation);
    } else {
      std::vector<PlanRun> runs = {{plan_.outer.get(), execution.parameters},
                                   {plan_.inner.get(), execution.parameters}};
      inputs = co_await run_in_merged_rounds(execution, std::move(runs), PlanOrder::concurrent,
                                             continuation);
    }
    co_return StatementResult{.rows = join_rows(execution, inputs[0].rows, inputs[1].rows)};
  }

 private:
  // Returns nullopt if a key is NULL, which equals nothing.
  static std::optional<std::string> compute_key(const Execution& execution,
                                                std::span<const Expression> keys, const Row& row) {
    const Row values = execution.evaluate_row(keys, row);
    if (std::ranges::any_of(values, &Value::is_null)) return std::nullopt;
    std::string key;
    append_row_key(key, values);
    execution.budget.add_bytes(key.size());
    return key;
  }

  Row concatenate_rows(const Execution& execution, const Row& outer, const Row& inner) const {
    const Row& left = plan_.is_outer_right ? inner : outer;
    const Row& right = plan_.is_outer_right ? outer : inner;
    Row row;
    row.reserve(left.size() + right.size());
    row.insert(row.end(), left.begin(), left.end());
    row.insert(row.end(), right.begin(), right.end());
    execution.budget.add_row(row);
    return row;
  }

  Rows join_rows(const Execution& execution, const Rows& outer_rows, const Rows& inner_rows) const {
    absl::flat_hash_map<std::string, std::vector<const Row*>> inner_by_key;
    for (const Row& row : inner_rows) {
      if (auto key = compute_key(execution, plan_.inner_keys, row)) {
        inner_by_key[std::move(*key)].push_back(&row);
      }
    }
    const Row null_row(plan_.inner_column_count);
    Rows rows;

    for (const Row& outer : outer_rows) {
      const std::size_t previous_row_count = rows.size();
      const std::optional<std::string> key = compute_key(execution, plan_.outer_keys, outer);
      const auto matches = key ? inner_by_key.find(*key) : inner_by_key.end();
      if (matches != inner_by_key.end()) {
        for (const Row* inner : matches->second) {
          Row row = concatenate_rows(execution, outer, *inner);
          if (execution.evaluate_all(plan_.conditions, row)) rows.push_back(std::move(row));
        }
      }
      if (plan_.is_left_join && rows.size() == previous_row_count) {
        rows.push_back(concatenate_rows(execution, outer, null_row));
      }
    }
    return rows;
  }

  JoinPlan plan_;
};

}  // namespace

PlanPointer make_join_node(JoinPlan plan) { return std::make_unique<JoinNode>(std::move(plan)); }

}  // namespace interlock::sql
