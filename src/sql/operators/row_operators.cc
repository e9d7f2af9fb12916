#include "sql/operators/row_operators.h"

#include "base/error.h"
#include "sql/operators/external_sorter.h"
#include "sql/operators/sort_cutoff.h"

namespace interlock::sql {
namespace {

class Filter final : public UnaryOperator {
 public:
  Filter(OperatorPointer input, std::vector<Expression> conditions)
      : UnaryOperator(std::move(input), classify_work(conditions)),
        conditions_(std::move(conditions)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    RowTester tester(conditions_);
    return input_->run(frame, [&] { return !tester.test_row(frame.get_context()) || consumer(); });
  }

  std::vector<Expression> conditions_;
};

class Projection final : public UnaryOperator {
 public:
  Projection(OperatorPointer input, std::vector<ComputedColumn> columns)
      : UnaryOperator(std::move(input), classify_work(columns)), columns_(std::move(columns)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return input_->run(frame, [&] {
      for (const auto& [id, value] : columns_) frame.values[id] = frame.evaluate(value);
      return consumer();
    });
  }

  std::vector<ComputedColumn> columns_;
};

class UniqueFilter final : public UnaryOperator {
 public:
  UniqueFilter(OperatorPointer input, ColumnIds columns)
      : UnaryOperator(std::move(input), Continuation::cannot_fail), columns_(std::move(columns)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    std::optional<std::string> previous_key;
    std::string key;
    return input_->run(frame, [&] {
      key.clear();
      frame.append_key(columns_, key);
      if (key == previous_key) return true;
      previous_key = key;
      return consumer();
    });
  }

  ColumnIds columns_;
};

std::optional<std::uint64_t> evaluate_count(const std::optional<Expression>& expression,
                                            Frame& frame, std::string_view clause,
                                            std::string_view code) {
  const Value value = expression ? frame.evaluate(*expression) : Value();
  if (value.is_null()) return std::nullopt;
  if (value.get_integer() < 0) throw_error(code, "{} must not be negative", clause);
  return value.get_integer();
}

// It evaluates its expressions in start(), so that nothing fails after the round.
class Limit final : public UnaryOperator {
 public:
  Limit(OperatorPointer input, logical::Limit limit, ColumnId bound_column)
      : UnaryOperator(std::move(input), Continuation::cannot_fail),
        limit_(std::move(limit)),
        bound_column_(bound_column) {}

  const Operator& get_input() const { return *input_; }

 private:
  // The positions [begin, end) of the rows to return.
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  Continuation start_inputs(Frame& frame) const override {
    const std::uint64_t offset =
        evaluate_count(limit_.offset, frame, "OFFSET",
                       error_code::invalid_row_count_in_result_offset_clause)
            .value_or(0);
    const std::optional<std::uint64_t> count =
        evaluate_count(limit_.count, frame, "LIMIT", error_code::invalid_row_count_in_limit_clause);
    const Range range{offset, count ? offset + *count : no_row_limit};
    frame.get_state<Range>(this) = range;
    const bool has_bound = std::in_range<std::int64_t>(range.end) && limit_.tie_columns.empty();
    frame.values[bound_column_] = has_bound ? Value(range.end) : Value();
    return count == 0 ? Continuation::cannot_fail : input_->start(frame);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const Range range = frame.get_state<Range>(this);
    if (range.begin == range.end) return true;
    bool should_continue = true;
    std::uint64_t position = 0;
    std::string last_key;
    input_->run(frame, [&] {
      if (++position >= range.end && !limit_.tie_columns.empty()) {
        std::string key;
        frame.append_key(limit_.tie_columns, key);
        if (position == range.end) last_key = key;
        return key == last_key && (should_continue = consumer());
      }
      if (position > range.begin) should_continue = consumer();
      return should_continue && position < range.end;
    });
    return should_continue;
  }

  logical::Limit limit_;
  ColumnId bound_column_;
};

class Sort final : public UnaryOperator {
 public:
  Sort(OperatorPointer input, SortPlan plan)
      : UnaryOperator(std::move(input), Continuation::cannot_fail), plan_(std::move(plan)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    ExternalSorter sorter(frame, get_row_bound(frame, plan_.bound_column));
    if (plan_.cutoff) plan_.cutoff->get_sorter(frame) = &sorter;
    const std::size_t max_bytes = plan_.ends_pages ? 4 * frame.page_bytes : 0;
    std::string key;
    std::string payload;
    input_->run(frame, [&] {
      key.clear();
      append_sort_key(plan_.keys, frame.values, key);
      if (!sorter.accepts_key(key)) return true;
      payload.clear();
      frame.save_columns(plan_.columns, payload);
      sorter.add_record(key, payload);
      if (plan_.cutoff) sorter.update_cutoff();
      frame.is_page_full |= max_bytes != 0 && sorter.get_byte_count() > max_bytes;
      return true;
    });
    return sorter.visit_sorted([&](std::string_view, std::string_view record) {
      frame.load_columns(plan_.columns, record);
      return consumer();
    });
  }

  SortPlan plan_;
};

class Append final : public Operator {
 public:
  Append(std::vector<OperatorPointer> inputs, logical::Append append, bool has_side_effects)
      : inputs_(std::move(inputs)),
        append_(std::move(append)),
        has_side_effects_(has_side_effects) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    Continuation work = has_side_effects_ ? Continuation::more_rounds : Continuation::cannot_fail;
    for (std::size_t index = 0; index < inputs_.size() && !has_side_effects_; ++index) {
      work = std::min(work, inputs_[index]->start(frame));
    }
    return frame.get_state<Continuation>(this) = work;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const Continuation work = frame.get_state<Continuation>(this);
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      const auto scope =
          add_later_work(frame, index + 1 < inputs_.size() ? work : Continuation::cannot_fail);
      if (has_side_effects_) inputs_[index]->start(frame);
      const bool should_continue = inputs_[index]->run(frame, [&] {
        copy_columns(frame, append_.input_columns[index], append_.columns);
        return consumer();
      });
      if (!should_continue) return false;
    }
    return true;
  }

  std::vector<OperatorPointer> inputs_;
  logical::Append append_;
  bool has_side_effects_;
};

}  // namespace

OperatorPointer make_filter(OperatorPointer input, std::vector<Expression> conditions) {
  if (conditions.empty()) return input;
  return std::make_unique<Filter>(std::move(input), std::move(conditions));
}

OperatorPointer make_projection(OperatorPointer input, std::vector<ComputedColumn> columns) {
  if (columns.empty()) return input;
  return std::make_unique<Projection>(std::move(input), std::move(columns));
}

OperatorPointer make_unique_filter(OperatorPointer input, ColumnIds columns) {
  return std::make_unique<UniqueFilter>(std::move(input), std::move(columns));
}

OperatorPointer make_limit(OperatorPointer input, logical::Limit limit, ColumnId bound_column) {
  return std::make_unique<Limit>(std::move(input), std::move(limit), bound_column);
}

const Operator* find_limit_input(const Operator& root) {
  const auto* limit = dynamic_cast<const Limit*>(&root);
  return limit != nullptr ? &limit->get_input() : nullptr;
}

std::uint64_t get_row_bound(const Frame& frame, std::optional<ColumnId> bound_column) {
  if (!bound_column || frame.values[*bound_column].is_null()) return no_row_limit;
  return frame.values[*bound_column].get_integer();
}

OperatorPointer make_sort(OperatorPointer input, SortPlan plan) {
  if (plan.keys.empty()) return input;
  return std::make_unique<Sort>(std::move(input), std::move(plan));
}

OperatorPointer make_append(std::vector<OperatorPointer> inputs, logical::Append append,
                            bool has_side_effects) {
  return std::make_unique<Append>(std::move(inputs), std::move(append), has_side_effects);
}

void copy_columns(Frame& frame, const ColumnIds& sources, const ColumnIds& targets) {
  for (std::size_t index = 0; index < sources.size(); ++index) {
    frame.values[targets[index]] = frame.values[sources[index]];
  }
}

}  // namespace interlock::sql
