#include "sql/operators/window.h"

#include <absl/container/inlined_vector.h>

#include <deque>

#include "base/error.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/logical/window_frame.h"
#include "sql/operators/window_frame.h"

namespace interlock::sql {
namespace {

using Kind = logical::WindowFunctionKind;

// As in PostgreSQL, the arguments of a function that is no aggregate are evaluated only for the
// rows that it reads. So a record has the columns that they use, which this returns.
ColumnIds list_argument_columns(const logical::WindowFunction& function) {
  ColumnSet columns;
  for (const Expression& argument : function.arguments) columns.merge(find_columns(argument));
  return {columns.begin(), columns.end()};
}

// One function during one run of the operator.
struct FunctionPlan {
  const logical::WindowFunction& function;
  std::size_t first_field;
  FrameBound start;
  FrameBound end;
  ColumnIds argument_columns = list_argument_columns(function);
};

// Computes one function for the rows of one partition, in order.
class FunctionEvaluator {
 public:
  FunctionEvaluator(Frame& frame, const Spool& records, const FunctionPlan& plan)
      : frame_(frame),
        plan_(plan),
        start_cursor_(frame, records),
        end_cursor_(frame, records),
        value_cursor_(frame, records) {
    for (std::optional<SlidingAggregate>& part : part_aggregates_) {
      if (!plan.function.aggregate) break;
      part.emplace(frame, records, *plan.function.aggregate, plan.first_field);
    }
  }

  Value compute_value(const WindowRow& row) {
    switch (plan_.function.kind) {
      case Kind::row_number:
        return Value(row.index + 1);
      case Kind::rank:
        return Value(row.peers.begin + 1);
      case Kind::dense_rank:
        return Value(row.fields[peer_group_field].get_integer() + 1);
      case Kind::percent_rank:
        return Value(static_cast<double>(row.peers.begin) /
                     static_cast<double>(std::max<std::int64_t>(row.row_count - 1, 1)));
      case Kind::cume_dist:
        return Value(static_cast<double>(row.peers.end) / static_cast<double>(row.row_count));
      case Kind::ntile:
        return compute_tile(row);
      case Kind::lag:
      case Kind::lead:
        return read_shifted(row);
      case Kind::aggregate:
        return compute_aggregate(find_frame(row));
      default:
        return read_from_frame(row);
    }
  }

 private:
  // Returns `default_value` if the call lacks that argument.
  Value get_argument(const WindowRow& row, std::size_t index, Value default_value = {}) const {
    if (index >= plan_.function.arguments.size()) return default_value;
    return evaluate_argument(index, row.fields);
  }

  Value evaluate_argument(std::size_t index, const Row& record) const {
    const Expression& argument = plan_.function.arguments[index];
    const ColumnIds& columns = plan_.argument_columns;
    const auto fields = std::span(record).subspan(plan_.first_field, columns.size());
    if (argument.kind == ExpressionKind::column)
      return fields[std::ranges::find(columns, argument.index) - columns.begin()];
    if (argument.arguments.empty()) return frame_.evaluate(argument);
    absl::InlinedVector<Value, 4> current_values;
    for (const ColumnId column : columns) {
      current_values.push_back(std::exchange(frame_.values[column], fields[current_values.size()]));
    }
    Value result = frame_.evaluate(argument);
    for (std::size_t position = 0; position < columns.size(); ++position) {
      frame_.values[columns[position]] = std::move(current_values[position]);
    }
    return result;
  }

  FrameParts find_frame(const WindowRow& row) {
    return apply_exclusion(
        {plan_.start.find_index(row, start_cursor_), plan_.end.find_index(row, end_cursor_)},
        plan_.function.frame_options, row);
  }

  // The first row_count % tile_count tiles have one row more.
  Value compute_tile(const WindowRow& row) {
    if (row.index == 0) result_ = get_argument(row, 0);
    if (result_.is_null()) return {};
    const std::int64_t tile_count = result_.get_integer();
    if (tile_count <= 0) {
      throw_error(error_code::invalid_argument_for_ntile,
                  "argument of ntile must be greater than zero");
    }
    const std::int64_t size = row.row_count / tile_count;
    const std::int64_t large_count = row.row_count % tile_count;
    return Value(1 + (row.index < large_count * (size + 1) ? row.index / (size + 1)
                                                           : (row.index - large_count) / size));
  }

  Value read_shifted(const WindowRow& row) {
    const Value offset = get_argument(row, 1, Value(1));
    if (offset.is_null()) return {};
    const std::int64_t index =
        row.index +
        (plan_.function.kind == Kind::lead ? offset.get_integer() : -offset.get_integer());
    if (index < 0 || index >= row.row_count) return get_argument(row, 2);
    return evaluate_argument(0, value_cursor_.read_row(index));
  }

  Value read_from_frame(const WindowRow& row) {
    const Value number = get_argument(row, 1, Value(1));
    if (number.is_null()) return {};
    std::int64_t position = number.get_integer() - 1;
    if (position < 0) {
      throw_error(error_code::invalid_argument_for_nth_value,
                  "argument of nth_value must be greater than zero");
    }
    const FrameParts parts = find_frame(row);
    if (plan_.function.kind == Kind::last_value) {
      position = -1;
      for (const RowRange& part : parts) position += part.end - part.begin;
    }
    for (const RowRange& part : parts) {
      if (position >= 0 && position < part.end - part.begin) {
        return evaluate_argument(0, value_cursor_.read_row(part.begin + position));
      }
      position -= part.end - part.begin;
    }
    return {};
  }

  Value compute_aggregate(const FrameParts& parts) {
    if (parts == result_parts_) return result_;
    AggregateState state;
    for (std::size_t index = 0; index < parts.size(); ++index) {
      part_aggregates_[index]->add_range(parts[index], state);
    }
    result_parts_ = parts;
    return result_ = state.get_result(*plan_.function.aggregate);
  }

  Frame& frame_;
  const FunctionPlan& plan_;
  PartitionCursor start_cursor_;
  PartitionCursor end_cursor_;
  PartitionCursor value_cursor_;
  std::array<std::optional<SlidingAggregate>, std::tuple_size_v<FrameParts>> part_aggregates_;
  // The aggregate over `result_parts_`, or the argument of ntile().
  Value result_;
  std::optional<FrameParts> result_parts_;
};

// Returns the expressions for the fields of a record, from order_key_field on.
std::vector<Expression> list_fields(const logical::Window& window) {
  std::vector<Expression> fields = {make_constant({}, TypeId::bigint)};
  for (const logical::WindowFunction& function : window.functions) {
    if ((function.frame_options & frame_option::range) != 0 &&
        (function.start_offset || function.end_offset)) {
      fields.front() = make_cast(make_column(window.order.front().column, window.order_type),
                                 get_range_key_type(window), CastContext::implicit);
    }
    for (const ColumnId column : list_argument_columns(function))
      fields.push_back(make_column(column, {}));
    if (function.aggregate) fields.push_back(function.aggregate->argument);
  }
  return fields;
}

Continuation classify_window_work(const logical::Window& window) {
  Continuation work = std::min(Continuation::may_fail, classify_work(list_fields(window)));
  for (const logical::WindowFunction& function : window.functions)
    work = std::min(work, classify_work(function.arguments));
  return work;
}

class Window final : public UnaryOperator {
 public:
  Window(OperatorPointer input, logical::Window window, ColumnIds columns)
      : UnaryOperator(std::move(input), classify_window_work(window)),
        window_(std::move(window)),
        fields_(list_fields(window_)),
        columns_(std::move(columns)) {
    for (const SortKey& key : window_.order) order_columns_.push_back(key.column);
  }

 private:
  struct Partition {
    Spool rows;     // Of `columns_`.
    Spool records;  // See WindowField.
    std::string key;
    std::string peer_key;
    std::int64_t peer_group = 0;
  };

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    std::vector<FunctionPlan> plans;
    std::size_t field = first_argument_field;
    for (const logical::WindowFunction& function : window_.functions) {
      plans.push_back(
          {function, field, {frame, window_, function, false}, {frame, window_, function, true}});
      field += function.aggregate ? 1 : plans.back().argument_columns.size();
    }
    Partition partition{Spool(frame), Spool(frame)};
    std::string buffer;
    const bool should_continue = input_->run(frame, [&] {
      buffer.clear();
      frame.append_key(window_.partition_columns, buffer);
      if (buffer != partition.key) {
        partition.key = buffer;
        buffer.clear();
        frame.save_columns(columns_, buffer);
        const bool needs_more = emit_partition(frame, plans, partition, consumer);
        frame.load_columns(columns_, buffer);
        if (!needs_more) return false;
      }
      add_row(frame, partition, buffer);
      return true;
    });
    return should_continue && emit_partition(frame, plans, partition, consumer);
  }

  void add_row(Frame& frame, Partition& partition, std::string& buffer) const {
    buffer.clear();
    frame.append_key(order_columns_, buffer);
    if (partition.rows.get_record_count() == 0) {
      partition.peer_group = 0;
    } else if (buffer != partition.peer_key) {
      ++partition.peer_group;
    }
    partition.peer_key.swap(buffer);
    buffer.clear();
    append_value(buffer, Value(partition.peer_group));
    for (const Expression& field : fields_) {
      append_value(buffer, *Operand(field, frame.get_context()));
    }
    partition.records.add_record(buffer);
    partition.rows.add_row(columns_);
  }

  bool emit_partition(Frame& frame, std::span<const FunctionPlan> plans, Partition& partition,
                      RowConsumer consumer) const {
    std::deque<FunctionEvaluator> evaluators;
    for (const FunctionPlan& plan : plans) evaluators.emplace_back(frame, partition.records, plan);
    PartitionCursor cursor(frame, partition.records);
    PartitionCursor peer_cursor(frame, partition.records);
    const auto row_count = static_cast<std::int64_t>(partition.records.get_record_count());
    std::int64_t index = 0;
    RowRange peers;
    const bool should_continue = partition.rows.replay_rows(columns_, [&] {
      const Row& fields = cursor.read_row(index);
      if (index == peers.end) {
        peers = {index, peer_cursor.find_first([&](const Row& other) {
                   return other[peer_group_field].get_integer() >
                          fields[peer_group_field].get_integer();
                 })};
      }
      const WindowRow row{fields, index++, row_count, peers};
      for (std::size_t position = 0; position < plans.size(); ++position) {
        frame.values[plans[position].function.result] = evaluators[position].compute_value(row);
      }
      return consumer();
    });
    partition.rows.clear();
    partition.records.clear();
    return should_continue;
  }

  logical::Window window_;
  std::vector<Expression> fields_;
  ColumnIds columns_;
  ColumnIds order_columns_;
};

}  // namespace

OperatorPointer make_window(OperatorPointer input, logical::Window window, ColumnIds columns) {
  return std::make_unique<Window>(std::move(input), std::move(window), std::move(columns));
}

}  // namespace interlock::sql
