#include "sql/plan/gateway_operators.h"

#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"
#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

using VirtualRows = std::optional<std::vector<Row>>;

struct ScannedVirtualRows {
  VirtualRows rows;
  std::size_t utility_statement_count = 0;  // Of the Execution, when they were read.
};

std::vector<Row> read_virtual_rows(Execution& execution, const VirtualTable& table) {
  return execution.get_from_context<std::vector<Row>>(
      [&](StatementContext& context) { return context.read_virtual_table(table); });
}

class ExternalScan final : public Operator {
 public:
  ExternalScan(logical::ExternalScan scan, const ColumnSet& needed_columns)
      : scan_(std::move(scan)) {
    for (const ColumnId column : scan_.columns)
      is_needed_.push_back(needed_columns.contains(column));
  }

 private:
  Continuation start_inputs(Frame&) const override { return Continuation::more_rounds; }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    Execution& execution = Execution::from(frame);
    const std::size_t column_count = scan_.columns.size();
    const bool is_catalog_table = scan_.table != nullptr && scan_.table->oid != 0;
    const auto produce_row = [&](std::span<Value> row) {
      frame.charge_row();
      for (std::size_t index = 0; index < column_count; ++index) {
        if (!is_catalog_table) {
          frame.values[scan_.columns[index]] = std::move(row[index]);
        } else if (is_needed_[index]) {
          frame.values[scan_.columns[index]] = row[index];
        }
      }
      return consumer();
    };
    if (scan_.table == nullptr) {
      std::span<Value> values = execution.copied_values;
      while (!values.empty() && produce_row(values)) values = values.subspan(column_count);
      return values.empty();
    }
    if (frame.is_dry_run) return true;
    // A correlated subquery scans a table of the catalog for each outer row.
    auto& preloaded_rows = frame.get_state<VirtualRows>(scan_.table);
    auto& scanned = frame.get_state<ScannedVirtualRows>(this);
    if (const std::size_t count = execution.utility_statement_count;
        std::exchange(scanned.utility_statement_count, count) != count &&
        scan_.is_in_volatile_routine)
      scanned.rows.reset();
    auto& rows = preloaded_rows ? preloaded_rows : scanned.rows;
    if (!rows || !is_catalog_table) rows = read_virtual_rows(execution, *scan_.table);
    return std::ranges::all_of(*rows, produce_row);
  }

  logical::ExternalScan scan_;
  std::vector<bool> is_needed_;
};

class Choice final : public Operator {
 public:
  // Starts the preferred operator, or returns nullopt.
  using Starter = std::function<std::optional<Continuation>(Frame&, const Operator&)>;

  Choice(Starter try_start, OperatorPointer preferred, OperatorPointer alternative)
      : try_start_(std::move(try_start)),
        preferred_(std::move(preferred)),
        alternative_(std::move(alternative)) {}

  void discard_rows(Frame& frame) const override { get_chosen(frame)->discard_rows(frame); }

 private:
  const Operator*& get_chosen(Frame& frame) const { return frame.get_state<const Operator*>(this); }

  Continuation start_inputs(Frame& frame) const override {
    const std::optional<Continuation> work = try_start_(frame, *preferred_);
    get_chosen(frame) = (work ? preferred_ : alternative_).get();
    return work ? *work : alternative_->start(frame);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return get_chosen(frame)->run(frame, consumer);
  }

  Starter try_start_;
  OperatorPointer preferred_;
  OperatorPointer alternative_;
};

class Materialization final : public UnaryOperator {
 public:
  Materialization(OperatorPointer input, MaterializationPlan plan)
      : UnaryOperator(std::move(input), Continuation::cannot_fail), plan_(std::move(plan)) {}

  void discard_rows(Frame&) const override {}

 private:
  struct State {
    explicit State(Frame& frame) : rows(frame) {}

    Spool rows;
    std::string cache_key;  // Empty unless `rows` can be reused.
  };

  Continuation start_inputs(Frame& frame) const override {
    auto& state = frame.get_state<State>(this, frame);
    std::string cache_key;
    if (plan_.cache_key) {
      append_varint(cache_key, Execution::from(frame).get_write_count());
      frame.save_columns(*plan_.cache_key, cache_key);
      if (cache_key == state.cache_key) return Continuation::cannot_fail;
    }
    state.cache_key.clear();
    state.rows.clear();
    const std::uint64_t max_row_count = get_row_bound(frame, plan_.row_bound);
    input_->start_and_run(frame, [&] {
      state.rows.add_row(plan_.columns);
      return state.rows.get_record_count() < max_row_count;
    });
    state.cache_key = std::move(cache_key);
    return Continuation::cannot_fail;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return frame.get_state<State>(this, frame).rows.replay_rows(plan_.columns, consumer);
  }

  MaterializationPlan plan_;
};

// Runs `prepare` before it starts its input.
class Preparation final : public UnaryOperator {
 public:
  Preparation(OperatorPointer input, std::function<void(Execution&)> prepare)
      : UnaryOperator(std::move(input), Continuation::cannot_fail), prepare_(std::move(prepare)) {}

  void discard_rows(Frame& frame) const override { input_->discard_rows(frame); }

 private:
  Continuation start_inputs(Frame& frame) const override {
    prepare_(Execution::from(frame));
    return input_->start(frame);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return input_->run(frame, consumer);
  }

  std::function<void(Execution&)> prepare_;
};

class RoutineCall final : public Operator {
 public:
  explicit RoutineCall(CallPlan plan) : plan_(std::move(plan)) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    Execution::from(frame).begin_routine(plan_.call);
    frame.clear_subquery_results(plan_.subqueries);
    for (std::size_t index = 0; index < plan_.call.statements.size(); ++index) {
      Execution::from(frame).begin_routine_statement(plan_.call.statements[index]);
      if (index == plan_.statements.size()) break;
      plan_.statements[index]->start(frame);
      plan_.statements[index]->discard_rows(frame);
      Execution::from(frame).wait_for_clock_samples();
      if (plan_.may_lock_rows) Execution::from(frame).record_queued_locks();
    }
    return plan_.last_statement ? plan_.last_statement->start(frame) : Continuation::cannot_fail;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    if (!plan_.last_statement) return consumer();
    if (plan_.call.returns_set) return run_last_statement(frame, consumer);
    const bool is_empty = run_last_statement(frame, [] { return false; });
    if (is_empty) {
      for (const ColumnId column : plan_.call.result_columns) frame.values[column] = Value();
    }
    return consumer();
  }

  bool run_last_statement(Frame& frame, RowConsumer consumer) const {
    if (!plan_.materialized_columns) return plan_.last_statement->run(frame, consumer);
    const ColumnIds& columns = *plan_.materialized_columns;
    Spool rows(frame);
    std::optional<Error> failure;
    try {
      plan_.last_statement->run(frame, [&] {
        rows.add_row(columns);
        return true;
      });
    } catch (const Error& error) {
      if (!plan_.defers_error || !Execution::from(frame).can_defer_error(error)) throw;
      failure = error;
    }
    if (!rows.replay_rows(columns, consumer)) return false;
    if (failure) throw *failure;
    return true;
  }

  CallPlan plan_;
};

void evaluate_guarded(Execution& execution, const ComputedColumn& value, ColumnId error) {
  execution.values[value.id] = execution.values[error] = Value();
  try {
    const ScopedValue in_advance(execution.is_running_in_advance, true);
    execution.values[value.id] = execution.evaluate(value.value);
  } catch (const Error& failure) {
    if (!execution.can_defer_error(failure)) throw;
    execution.values[error] = Value(failure.code + failure.message);
  }
}

}  // namespace

OperatorPointer make_external_scan(logical::ExternalScan scan, const ColumnSet& needed_columns) {
  return std::make_unique<ExternalScan>(std::move(scan), needed_columns);
}

void preload_catalog_table(Execution& execution, const VirtualTable& table) {
  auto& rows = execution.get_state<VirtualRows>(&table);
  if (!rows) rows = read_virtual_rows(execution, table);
}

Value call_session_function(const SessionFunction& function, Frame& frame, Row arguments) {
  if (frame.is_dry_run) return {};
  ScopeTracker* tracker = Execution::from(frame).scope_tracker.get();
  if (tracker != nullptr && arguments.size() > function.argument_types.size())
    return tracker->apply_change(function, std::move(arguments));
  if (!function.is_stable && function.name != "set_config") Execution::from(frame).record_effect();
  if (function.name == "setval") {
    // No rollback undoes it, so it must not overtake a queued operation that may fail.
    const auto scope = add_later_work(frame, Continuation::more_rounds);
    Execution::from(frame).wait_for_queue();
  }
  return Execution::from(frame).get_from_context<Value>([&](StatementContext& context) {
    return context.call_session_function(function, arguments);
  });
}

OperatorPointer make_choice(std::function<bool(Frame&)> can_run, OperatorPointer preferred,
                            OperatorPointer alternative) {
  const auto try_start = [can_run = std::move(can_run)](Frame& frame, const Operator& first) {
    return can_run(frame) ? std::optional(first.start(frame)) : std::nullopt;
  };
  return std::make_unique<Choice>(try_start, std::move(preferred), std::move(alternative));
}

OperatorPointer make_subquery_fallback(OperatorPointer eager, OperatorPointer lazy) {
  const auto try_start = [](Frame& frame, const Operator& first) -> std::optional<Continuation> {
    frame.has_leading_subquery_failed = false;
    try {
      return first.start(frame);
    } catch (const Error&) {
      if (!std::exchange(frame.has_leading_subquery_failed, false) ||
          Execution::from(frame).needs_rollback())
        throw;
      return std::nullopt;
    }
  };
  return std::make_unique<Choice>(try_start, std::move(eager), std::move(lazy));
}

OperatorPointer add_materialization(OperatorPointer input, MaterializationPlan plan) {
  return std::make_unique<Materialization>(std::move(input), std::move(plan));
}

Expression make_guarded_value(const Expression& value, const Expression& error) {
  return make_case({make_call(raise_error_function_name, {error}), value, value});
}

OperatorPointer make_guarded_subquery(OperatorPointer input, ComputedColumn value, ColumnId error) {
  return std::make_unique<Preparation>(std::move(input),
                                       [value = std::move(value), error](Execution& execution) {
                                         evaluate_guarded(execution, value, error);
                                       });
}

OperatorPointer make_routine_call(CallPlan plan) {
  return std::make_unique<RoutineCall>(std::move(plan));
}

}  // namespace interlock::sql
