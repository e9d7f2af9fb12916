#include "sql/plan/row_stages.h"

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "sql/parse/nodes.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

using Rows = std::vector<Row>;
using Transform = std::function<void(const Execution&, Rows&)>;

class Stage final : public PlanNode {
 public:
  Stage(PlanPointer input, bool can_fail, Transform transform)
      : input_(std::move(input)), can_fail_(can_fail), transform_(std::move(transform)) {}

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    StatementResult result =
        co_await input_->run(execution, add_local_step(continuation, can_fail_));
    transform_(execution, result.rows);
    co_return result;
  }

 private:
  PlanPointer input_;
  bool can_fail_;
  Transform transform_;
};

// Unlike a Stage, it evaluates its expressions first, so that nothing fails after the round.
class Limit final : public PlanNode {
 public:
  Limit(PlanPointer input, RowLimit limit) : input_(std::move(input)), limit_(std::move(limit)) {}

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    const RowRange range = evaluate_limit(limit_, execution);
    StatementResult result = co_await input_->run(execution, continuation);
    Rows& rows = result.rows;
    rows.resize(std::min(rows.size(), range.end));
    rows.erase(rows.begin(), rows.begin() + std::min(rows.size(), range.begin));
    co_return result;
  }

 private:
  PlanPointer input_;
  RowLimit limit_;
};

PlanPointer add_stage(PlanPointer input, bool can_fail, Transform transform) {
  return std::make_unique<Stage>(std::move(input), can_fail, std::move(transform));
}

// True if `outputs` are distinct input columns in their order. They can neither fail nor grow a
// row.
bool is_column_subset(std::span<const Expression> outputs) {
  return std::ranges::count(outputs, ExpressionKind::column, &Expression::kind) ==
             std::ssize(outputs) &&
         std::ranges::adjacent_find(outputs, std::greater_equal(), &Expression::index) ==
             outputs.end();
}

std::optional<std::uint64_t> evaluate_count(const std::optional<Expression>& expression,
                                            const Execution& execution, std::string_view clause,
                                            std::string_view code) {
  const Value value = expression ? execution.evaluate(*expression) : Value();
  if (value.is_null()) return std::nullopt;
  if (value.get_integer() < 0) throw_error(code, "{} must not be negative", clause);
  return value.get_integer();
}

}  // namespace

PlanPointer add_filter(PlanPointer input, std::vector<Expression> conditions) {
  if (conditions.empty()) return input;
  const bool is_fallible = can_fail(conditions);
  return add_stage(std::move(input), is_fallible,
                   [conditions = std::move(conditions)](const Execution& execution, Rows& rows) {
                     std::erase_if(rows, [&](const Row& row) {
                       return !execution.evaluate_all(conditions, row);
                     });
                   });
}

PlanPointer add_projection(PlanPointer input, std::size_t input_column_count,
                           std::vector<Expression> outputs) {
  const bool is_subset = is_column_subset(outputs);
  if (is_subset && outputs.size() == input_column_count) return input;
  return add_stage(
      std::move(input), !is_subset,
      [outputs = std::move(outputs), is_subset](const Execution& execution, Rows& rows) {
        for (Row& row : rows) {
          row = execution.evaluate_row(outputs, row);
          if (!is_subset) execution.budget.add_row(row);
        }
      });
}

PlanPointer add_aggregation(PlanPointer input, std::vector<Expression> group_keys,
                            std::vector<Aggregate> aggregates, bool is_partial) {
  auto aggregate_rows = [group_keys = std::move(group_keys), aggregates = std::move(aggregates),
                         is_partial](const Execution& execution, Rows& rows) {
    Aggregator aggregator(group_keys, aggregates);
    for (const Row& row : rows) {
      if (is_partial) {
        aggregator.merge_partial_row(row);
      } else {
        const std::size_t byte_count = aggregator.get_byte_count();
        aggregator.add_row({row, execution.parameters, execution.environment});
        execution.budget.add_bytes(aggregator.get_byte_count() - byte_count);
      }
    }
    rows = aggregator.get_final_rows();
  };
  return add_stage(std::move(input), true, std::move(aggregate_rows));
}

PlanPointer add_distinct(PlanPointer input) {
  return add_stage(std::move(input), false, [](const Execution&, Rows& rows) {
    absl::flat_hash_set<std::string> keys;
    std::erase_if(rows, [&](const Row& row) {
      std::string key;
      append_row_key(key, row);
      return !keys.insert(std::move(key)).second;
    });
  });
}

PlanPointer add_sort(PlanPointer input, std::vector<SortKey> sort_keys) {
  if (sort_keys.empty()) return input;
  return add_stage(std::move(input), false,
                   [sort_keys = std::move(sort_keys)](const Execution&, Rows& rows) {
                     const auto is_less = [&](const Row& left, const Row& right) {
                       return compare_rows(left, right, sort_keys) < 0;
                     };
                     if (!std::ranges::is_sorted(rows, is_less)) {
                       std::ranges::stable_sort(rows, is_less);
                     }
                   });
}

PlanPointer add_limit(PlanPointer input, RowLimit limit) {
  if (!limit.count && !limit.offset) return input;
  return std::make_unique<Limit>(std::move(input), std::move(limit));
}

RowRange evaluate_limit(const RowLimit& limit, const Execution& execution) {
  const std::uint64_t offset = evaluate_count(limit.offset, execution, "OFFSET",
                                              error_code::invalid_row_count_in_result_offset_clause)
                                   .value_or(0);
  const std::optional<std::uint64_t> count = evaluate_count(
      limit.count, execution, "LIMIT", error_code::invalid_row_count_in_limit_clause);
  return {offset, count ? offset + *count : no_row_limit};
}

void append_row_key(std::string& key, std::span<const Value> row) {
  for (const Value& value : row) append_key_value(key, value);
}

}  // namespace interlock::sql
