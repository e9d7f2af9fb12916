#include "sql/plan/row_sources.h"

#include <functional>

#include "sql/expression/expression_builder.h"
#include "sql/parse/nodes.h"
#include "sql/types/array_format.h"

namespace interlock::sql {
namespace {

using Rows = std::vector<Row>;

class LocalSource final : public PlanNode {
 public:
  explicit LocalSource(std::function<Rows(const Execution&)> generate_rows)
      : generate_rows_(std::move(generate_rows)) {}

  Task<StatementResult> run(Execution execution, Continuation) const override {
    co_return StatementResult{.rows = generate_rows_(execution)};
  }

 private:
  std::function<Rows(const Execution&)> generate_rows_;
};

class VirtualTableScan final : public PlanNode {
 public:
  explicit VirtualTableScan(const VirtualTable& table) : table_(table) {}

  Task<StatementResult> run(Execution execution, Continuation) const override {
    StatementResult result;
    result.rows = co_await execution.context.read_virtual_table(table_);
    co_return result;
  }

 private:
  const VirtualTable& table_;
};

class SessionCall final : public PlanNode {
 public:
  explicit SessionCall(BoundSessionCall call) : call_(std::move(call)) {}

  Task<StatementResult> run(Execution execution, Continuation) const override {
    Row arguments = execution.evaluate_row(call_.arguments);
    Value value =
        co_await execution.context.call_session_function(*call_.function, std::move(arguments));
    StatementResult result;
    result.rows.emplace_back().push_back(std::move(value));
    co_return result;
  }

 private:
  BoundSessionCall call_;
};

[[noreturn]] void throw_zero_step() {
  throw_error(error_code::invalid_parameter_value, "step size cannot equal zero");
}

Rows generate_integers(Series series, GatewayBudget& budget) {
  const __int128 distance = static_cast<__int128>(series.last) - series.first;
  if (distance != 0 && (distance < 0) != (series.step < 0)) return {};
  const auto count = static_cast<std::size_t>(
      std::min<__int128>(distance / series.step, GatewayBudget::max_byte_count) + 1);
  budget.add_bytes(count * (sizeof(Row) + sizeof(Value)));
  Rows rows(count);
  for (std::size_t index = 0; index < count; ++index) {
    rows[index].emplace_back(
        static_cast<std::int64_t>(series.first + static_cast<__int128>(index) * series.step));
  }
  return rows;
}

// `successor` adds its column 1 to its column 0.
Rows generate_timestamps(const BoundSeries& series, const Expression& successor,
                         const Execution& execution) {
  Row state = {execution.evaluate(series.first), execution.evaluate(series.step)};
  const Value last = execution.evaluate(series.last);
  if (state[0].is_null() || state[1].is_null() || last.is_null()) return {};
  const __int128 step = get_interval_span(state[1].get_interval());
  if (step == 0) throw_zero_step();
  Rows rows;
  while (step * compare_values(state[0], last) <= 0) {
    execution.budget.add_row(rows.emplace_back(1, state[0]));
    state[0] = execution.evaluate(successor, state);
  }
  return rows;
}

}  // namespace

PlanPointer plan_values(BoundValues values) {
  return std::make_unique<LocalSource>([values = std::move(values)](const Execution& execution) {
    Rows rows;
    rows.reserve(values.rows.size());
    for (const auto& outputs : values.rows) {
      rows.push_back(execution.evaluate_row(outputs));
      // The select list of SELECT f(...) must not fail after the round of f.
      if (can_fail(outputs)) execution.budget.add_row(rows.back());
    }
    return rows;
  });
}

PlanPointer plan_array_elements(BoundArrayElements elements) {
  return std::make_unique<LocalSource>(
      [elements = std::move(elements)](const Execution& execution) {
        const Value array = execution.evaluate(elements.array);
        if (array.is_null()) return Rows(1, Row(1));
        Rows rows;
        visit_elements(array, [&](Value element) {
          rows.emplace_back().push_back(std::move(element));
          execution.budget.add_row(rows.back());
        });
        return rows;
      });
}

PlanPointer plan_series(BoundSeries series) {
  if (series.first.type.is_integer()) {
    return std::make_unique<LocalSource>([series = std::move(series)](const Execution& execution) {
      return generate_integers(evaluate_series(series, execution), execution.budget);
    });
  }
  Expression successor =
      make_call("+", make_column(0, series.first.type), make_column(1, series.step.type));
  return std::make_unique<LocalSource>(
      [series = std::move(series), successor = std::move(successor)](const Execution& execution) {
        return generate_timestamps(series, successor, execution);
      });
}

PlanPointer plan_virtual_table(const VirtualTable& table) {
  return std::make_unique<VirtualTableScan>(table);
}

PlanPointer plan_session_call(BoundSessionCall call) {
  return std::make_unique<SessionCall>(std::move(call));
}

PlanPointer plan_parameter_rows(std::size_t column_count) {
  return std::make_unique<LocalSource>([column_count](const Execution& execution) {
    Rows rows(execution.parameters.size() / column_count);
    auto values = std::make_move_iterator(execution.parameters.begin());
    for (Row& row : rows) {
      row.assign(values, values + column_count);
      values += column_count;
    }
    return rows;
  });
}

Series evaluate_series(const BoundSeries& series, const Execution& execution) {
  const Value first = execution.evaluate(series.first);
  const Value last = execution.evaluate(series.last);
  const Value step = execution.evaluate(series.step);
  if (first.is_null() || last.is_null() || step.is_null()) return {};
  if (step.get_integer() == 0) throw_zero_step();
  return {first.get_integer(), last.get_integer(), step.get_integer()};
}

}  // namespace interlock::sql
