#include "sql/operators/row_sources.h"

#include "base/error.h"
#include "sql/expression/expression_builder.h"
#include "sql/types/array_format.h"

namespace interlock::sql {
namespace {

class Source : public Operator {
 protected:
  explicit Source(Continuation work) : Operator(work) {}

  Continuation start_inputs(Frame&) const final { return Continuation::cannot_fail; }
};

Continuation classify_rows(const logical::Values& values) {
  Continuation work = Continuation::cannot_fail;
  for (const auto& row : values.rows) work = std::min(work, classify_work(row));
  return work;
}

class Values final : public Source {
 public:
  explicit Values(logical::Values values)
      : Source(classify_rows(values)), values_(std::move(values)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return std::ranges::all_of(values_.rows, [&](const std::vector<Expression>& row) {
      frame.charge_row();
      for (std::size_t index = 0; index < row.size(); ++index) {
        frame.values[values_.columns[index]] = frame.evaluate(row[index]);
      }
      return consumer();
    });
  }

  logical::Values values_;
};

Continuation classify_bounds(const logical::Series& series) {
  return std::min({Continuation::may_fail, classify_work({&series.first, 1}),
                   classify_work({&series.last, 1}), classify_work({&series.step, 1})});
}

int get_sign(const Value& step) {
  switch (step.get_kind()) {
    case ValueKind::interval:
      return compare_values(step, Value(Interval{}));
    case ValueKind::numeric:
      return step.get_numeric().get_sign();
    default:
      return compare_values(step, Value(0));
  }
}

class Series final : public Source {
 public:
  explicit Series(logical::Series series)
      : Source(classify_bounds(series)),
        series_(std::move(series)),
        successor_(make_call("+", make_column(0, series_.first.type),
                             make_column(2, series_.step.type))) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    constexpr std::size_t max_dry_run_row_count = 1000;
    Row bounds = evaluate_series_bounds(series_, frame.get_context());
    if (bounds.empty()) return true;
    const int direction = get_sign(bounds[2]);
    for (std::size_t count = 0; direction * compare_values(bounds[0], bounds[1]) <= 0; ++count) {
      if (frame.is_dry_run && count == max_dry_run_row_count) break;
      frame.charge_row();
      frame.values[series_.column] = bounds[0];
      if (!consumer()) return false;
      if (!series_.first.type.is_integer()) {
        bounds[0] = evaluate_expression(successor_, {bounds, {}, frame.get_context().environment});
      } else if (std::int64_t next = 0;
                 !__builtin_add_overflow(bounds[0].get_integer(), bounds[2].get_integer(), &next)) {
        bounds[0].set_integer(next);
      } else {
        break;
      }
    }
    return true;
  }

  logical::Series series_;
  Expression successor_;  // Over the bounds.
};

class Unnest final : public Source {
 public:
  explicit Unnest(logical::Unnest unnest)
      : Source(classify_work({&unnest.array, 1})), unnest_(std::move(unnest)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const Value array = frame.evaluate(unnest_.array);
    if (array.is_null()) return true;
    const Row& cells = array.get_array().elements;
    for (std::size_t index = 0; index < cells.size();) {
      frame.charge_row();
      for (const ColumnId column : unnest_.columns) frame.values[column] = cells.at(index++);
      if (!consumer()) return false;
    }
    return true;
  }

  logical::Unnest unnest_;
};

}  // namespace

OperatorPointer make_values(logical::Values values) {
  return std::make_unique<Values>(std::move(values));
}

OperatorPointer make_series(logical::Series series) {
  return std::make_unique<Series>(std::move(series));
}

OperatorPointer make_unnest(logical::Unnest unnest) {
  return std::make_unique<Unnest>(std::move(unnest));
}

Row evaluate_series_bounds(const logical::Series& series, const EvaluationContext& context) {
  Row bounds;
  for (const Expression* bound : {&series.first, &series.last, &series.step}) {
    bounds.push_back(evaluate_expression(*bound, context));
  }
  if (std::ranges::any_of(bounds, &Value::is_null)) return {};
  if (get_sign(bounds[2]) == 0) {
    throw_error(error_code::invalid_parameter_value, "step size cannot equal zero");
  }
  return bounds;
}

}  // namespace interlock::sql
