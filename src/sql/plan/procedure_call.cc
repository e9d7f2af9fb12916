#include "sql/plan/procedure_call.h"

#include "kv/error_conversion.h"
#include "sql/operators/spool.h"
#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

using procedure::Step;
using procedure::StepKind;
using procedure::Variable;

// In the order of procedure::error_fields.
constexpr auto error_members = std::to_array<std::string Error::*>(
    {&Error::code, &Error::message, &Error::detail, &Error::hint, &Error::table_name,
     &Error::column_name, &Error::constraint_name});

Error make_no_row_error() { return {error_code::no_data_found, "query returned no rows"}; }

Error make_second_row_error(const Step& query) {
  return {query.sets_status ? error_code::too_many_rows : error_code::cardinality_violation,
          "query returned more than one row"};
}

bool handles_error(const Step& handler, const Error& error) {
  return std::ranges::any_of(handler.conditions, [&](std::string_view condition) {
    if (condition.empty()) return error.code != error_code::assert_failure;
    return error.code.starts_with(condition.ends_with("000") ? condition.substr(0, 2) : condition);
  });
}

Task<> send_message(StatementContext& context, bool is_warning, std::string message) {
  is_warning ? context.add_warning(std::move(message)) : context.add_notice(std::move(message));
  co_return;
}

// One execution of a procedure.
class ProcedureRun {
 public:
  ProcedureRun(Frame& frame, const logical::Call& call,
               std::span<const ProcedureStatement> statements)
      : execution_(Execution::from(frame)),
        call_(call),
        procedure_(*call.procedure),
        statements_(statements),
        rows_(frame) {}

  // Runs all steps, but leaves the last statements pending. Returns what finish_call() then does.
  Continuation start_call() {
    pending_.clear();
    rows_.clear();
    last_assignment_ = nullptr;
    protected_depth_ = 0;
    for (const auto& [id, value] : call_.arguments)
      execution_.values[id] = execution_.evaluate(value);
    for (const Variable variable : procedure_.variables) execution_.values[variable] = Value();
    if (std::optional<Error> error = catch_error([&] { run_steps(procedure_.block.body); })) {
      // An error of an earlier statement, which has only been queued, takes precedence.
      execution_.wait_for_queue();
      throw std::move(*error);
    }
    return last_assignment_ != nullptr ? classify_work(last_assignment_->values)
                                       : Continuation::cannot_fail;
  }

  bool finish_call(RowConsumer consumer) {
    {
      const auto scope = add_later_work(execution_, last_assignment_ != nullptr
                                                        ? classify_work(last_assignment_->values)
                                                        : Continuation::cannot_fail);
      if (last_assignment_ != nullptr) assign_values(*last_assignment_);
      if (!call_.returns_set)
        std::ranges::for_each(call_.result_columns,
                              std::bind_front(&ProcedureRun::wait_for_variable, this));
    }
    pending_.clear();
    return call_.returns_set ? rows_.replay_rows(call_.result_columns, consumer) : consumer();
  }

 private:
  // A statement whose operations are queued, and whose result can raise no error.
  struct PendingQuery {
    const Step* step = nullptr;
    std::vector<Variable> targets;  // Those that no later step has set.
    Row parameters;                 // Their values when it started.
  };

  // The fiber may change threads when it waits, which it must not do inside a catch clause.
  std::optional<Error> catch_error(absl::FunctionRef<void()> action) {
    try {
      action();
      return std::nullopt;
    } catch (Error& error) {
      return std::move(error);
    }
  }

  // Returns the step that jumps out of `steps`, or nullptr.
  const Step* run_steps(std::span<const Step> steps) {
    for (std::size_t index = 0; index < steps.size(); ++index) {
      execution_.charge_row();
      if (steps[index].kind == StepKind::query) {
        start_query(steps[index], index + 1 < steps.size() ? &steps[index + 1] : nullptr);
      } else if (const Step* jump = run_step(steps[index])) {
        return jump;
      }
    }
    return nullptr;
  }

  const Step* run_step(const Step& step) {
    switch (step.kind) {
      case StepKind::assign:
        assign_values(step);
        return nullptr;
      case StepKind::branch:
        return run_steps(evaluate(step.values.front()).is_true() ? step.body : step.alternatives);
      case StepKind::loop: {
        const Step* jump = nullptr;
        while (run_iteration(step, jump)) execution_.charge_row();
        return jump;
      }
      case StepKind::query_loop:
        return run_query_loop(step);
      case StepKind::block: {
        const Step* jump = step.alternatives.empty() ? run_steps(step.body) : run_protected(step);
        return jump != nullptr && jump->label == step.label ? nullptr : jump;
      }
      case StepKind::finish:
        if (protected_depth_ > 0) assign_values(step);
        last_assignment_ = protected_depth_ > 0 ? nullptr : &step;
        return &step;
      case StepKind::return_row: {
        std::string record;
        for (const Expression& value : step.values) append_value(record, evaluate(value));
        rows_.add_record(record);
        return nullptr;
      }
      case StepKind::exit:
      case StepKind::next:
        return &step;
      default:
        if (!execution_.is_dry_run) raise_message(step);
        return nullptr;
    }
  }

  // Returns false if the loop ends. Then `jump` is what leaves the steps around it, if anything.
  bool run_iteration(const Step& loop, const Step*& jump) {
    const Step* inner = run_steps(loop.body);
    if (inner != nullptr && (inner->label != loop.label || inner->kind == StepKind::finish))
      jump = inner;
    return jump == nullptr && (inner == nullptr || inner->kind == StepKind::next) &&
           !execution_.is_dry_run;
  }

  const Step* run_protected(const Step& block) {
    while (!pending_.empty()) finish_pending(pending_.begin());
    const std::uint64_t savepoint = execution_.add_savepoint();
    ++protected_depth_;
    const Step* jump = nullptr;
    std::optional<Error> error = catch_error([&] { jump = run_steps(block.body); });
    --protected_depth_;
    execution_.end_savepoint(savepoint, error.has_value());
    if (!error) return jump;
    const auto handler = std::ranges::find_if(block.alternatives, [&](const Step& candidate) {
      return handles_error(candidate, *error);
    });
    if (handler == block.alternatives.end()) throw std::move(*error);
    for (std::size_t index = 0; index < error_members.size(); ++index) {
      execution_.values[block.targets[index]] = Value((*error).*error_members[index]);
    }
    return run_steps(handler->body);
  }

  Error make_error(const Step& step) {
    Error error("", "");
    for (std::size_t index = 0; index < error_members.size(); ++index) {
      const Value value = evaluate(step.values[index]);
      if (value.is_null())
        return {error_code::null_value_not_allowed, "RAISE statement option cannot be null"};
      error.*error_members[index] = value.get_string();
    }
    const std::optional<std::string> code = procedure::find_sqlstate(error.code);
    // The session would take stale_catalog for its own, and repeat the statement.
    if (!code || code == error_code::stale_catalog) {
      return {error_code::undefined_object,
              fmt::format("unrecognized exception condition \"{}\"", error.code)};
    }
    error.code = *code;
    return error;
  }

  void raise_message(const Step& step) {
    if (step.kind == StepKind::raise_error) throw make_error(step);
    std::string message = make_error(step).message;
    execution_.wait_for_queue();
    execution_.use_context([&](StatementContext& context) {
      return send_message(context, step.kind == StepKind::send_warning, std::move(message));
    });
  }

  Value evaluate(const Expression& expression) {
    if (!pending_.empty()) {
      visit_nodes(expression, [&](const Expression& node) {
        if (node.kind == ExpressionKind::parameter) wait_for_variable(node.index);
      });
    }
    return execution_.evaluate(expression);
  }

  void assign_values(const Step& step) {
    for (std::size_t index = 0; index < step.targets.size(); ++index) {
      set_variable(step.targets[index], evaluate(step.values[index]));
    }
  }

  void set_variable(Variable variable, Value value) {
    std::erase_if(pending_, [&](PendingQuery& query) {
      std::erase(query.targets, variable);
      return query.targets.empty();
    });
    execution_.values[variable] = std::move(value);
  }

  auto find_pending(Variable variable) {
    return std::ranges::find_if(pending_, [&](const PendingQuery& query) {
      return std::ranges::count(query.targets, variable) != 0;
    });
  }

  void wait_for_variable(Variable variable) {
    if (const auto query = find_pending(variable); query != pending_.end()) finish_pending(query);
  }

  // Returns what start() returns.
  Continuation start_statement(const ProcedureStatement& statement) {
    for (const ColumnId parameter : statement.parameters) wait_for_variable(parameter);
    execution_.clear_subquery_results(statement.subqueries);
    return statement.root->start(execution_);
  }

  // Inside a block with handlers, no later step may run before an error is known.
  void finish_protected_statement() {
    if (protected_depth_ > 0) execution_.wait_for_queue();
  }

  void start_query(const Step& step, const Step* next_step) {
    const ProcedureStatement& statement = statements_[step.index];
    // An operator has one state, so an earlier run of the statement must end, unless this one
    // replaces all that it sets.
    for (const ColumnId parameter : statement.parameters) wait_for_variable(parameter);
    PendingQuery query{&step, step.targets};
    if (step.sets_status)
      query.targets.insert(query.targets.end(), {procedure_.found, procedure_.row_count});
    for (const Variable target : query.targets) set_variable(target, execution_.values[target]);
    for (const ColumnId parameter : statement.parameters)
      query.parameters.push_back(execution_.values[parameter]);

    const std::size_t previous_count = execution_.get_submitted_count();
    const bool can_wait =
        start_statement(statement) == Continuation::cannot_fail && protected_depth_ == 0;
    proto::Operation* operation =
        statement.is_counted_at_site ? execution_.find_only_operation(previous_count) : nullptr;
    const bool is_checked = step.needs_row || step.refuses_second_row;
    if (!can_wait || (operation == nullptr && (is_checked || !statement.is_write))) {
      finish_query(query);
      return finish_protected_statement();
    }
    if (operation != nullptr) {
      const std::optional<Error> no_row_error =
          step.needs_row ? make_no_row_error() : find_guard_error(query, next_step);
      if (no_row_error) {
        *operation->mutable_no_row_error() = kv::encode_error(*no_row_error);
        std::erase(query.targets, procedure_.found);
        execution_.values[procedure_.found] = Value(true);
      }
      if (step.refuses_second_row)
        *operation->mutable_second_row_error() = kv::encode_error(make_second_row_error(step));
    }
    pending_.push_back(std::move(query));
  }

  // Returns the error of `next_step` if that is IF NOT FOUND THEN RAISE, and it is known already.
  std::optional<Error> find_guard_error(const PendingQuery& query, const Step* next_step) {
    if (!query.step->sets_status || next_step == nullptr || next_step->kind != StepKind::branch ||
        next_step->body.empty() || next_step->body.front().kind != StepKind::raise_error) {
      return std::nullopt;
    }
    const Expression& condition = next_step->values.front();
    bool is_known = condition.kind == ExpressionKind::logical_not &&
                    condition.arguments.front().kind == ExpressionKind::parameter &&
                    condition.arguments.front().index == procedure_.found;
    for (const Expression& value : next_step->body.front().values) {
      visit_nodes(value, [&](const Expression& node) {
        is_known &= node.kind != ExpressionKind::parameter ||
                    (find_pending(node.index) == pending_.end() &&
                     std::ranges::count(query.targets, node.index) == 0);
      });
    }
    if (!is_known) return std::nullopt;
    return catch_error([&] { throw make_error(next_step->body.front()); });
  }

  void finish_pending(std::vector<PendingQuery>::iterator position) {
    PendingQuery query = std::move(*position);
    pending_.erase(position);
    finish_query(query);
  }

  void finish_query(PendingQuery& query) {
    const Step& step = *query.step;
    const ProcedureStatement& statement = statements_[step.index];
    const auto swap_parameters = [&] {
      for (std::size_t index = 0; index < query.parameters.size(); ++index) {
        std::swap(execution_.values[statement.parameters[index]], query.parameters[index]);
      }
    };
    Row values(step.columns.size());
    std::int64_t row_count = 0;
    swap_parameters();
    statement.root->run(execution_, [&] {
      for (std::size_t index = 0; row_count == 0 && index < values.size(); ++index) {
        values[index] = execution_.values[step.columns[index]];
      }
      if (++row_count > 1 && step.refuses_second_row) throw make_second_row_error(step);
      return true;
    });
    swap_parameters();
    if (row_count == 0 && step.needs_row && !execution_.is_dry_run) throw make_no_row_error();
    for (const Variable target : query.targets) {
      const std::size_t index = std::ranges::find(step.targets, target) - step.targets.begin();
      execution_.values[target] = index < values.size()        ? values[index]
                                  : target == procedure_.found ? Value(row_count > 0)
                                                               : Value(row_count);
    }
  }

  // The rows are read first, because the body may change the tables and variables that they use.
  const Step* run_query_loop(const Step& loop) {
    Spool rows(execution_);
    start_statement(statements_[loop.index]);
    statements_[loop.index].root->run(execution_, [&] {
      rows.add_row(loop.columns);
      return true;
    });
    finish_protected_statement();
    const Step* jump = nullptr;
    Spool::Reader reader(rows);
    for (std::string_view record; reader.read_record(record);) {
      for (const Variable target : loop.targets) set_variable(target, consume_value(record));
      if (!run_iteration(loop, jump)) break;
    }
    if (jump != nullptr && jump->kind == StepKind::finish) return jump;
    set_variable(procedure_.found, Value(rows.get_record_count() != 0));
    if (loop.sets_status) set_variable(procedure_.row_count, Value(rows.get_record_count()));
    return jump;
  }

  Execution& execution_;
  const logical::Call& call_;
  const procedure::Procedure& procedure_;
  std::span<const ProcedureStatement> statements_;
  std::vector<PendingQuery> pending_;
  const Step* last_assignment_ = nullptr;  // Of RETURN. finish_call() runs it.
  Spool rows_;                             // Of a routine that returns a set.
  int protected_depth_ = 0;                // The number of enclosing blocks with handlers.
};

class ProcedureCall final : public Operator {
 public:
  ProcedureCall(logical::Call call, std::vector<ProcedureStatement> statements)
      : call_(std::move(call)), statements_(std::move(statements)) {}

 private:
  ProcedureRun& get_run(Frame& frame) const {
    return frame.get_state<ProcedureRun>(this, frame, call_, statements_);
  }

  Continuation start_inputs(Frame& frame) const override {
    frame.check_stack_depth();
    return get_run(frame).start_call();
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return get_run(frame).finish_call(consumer);
  }

  logical::Call call_;
  std::vector<ProcedureStatement> statements_;
};

}  // namespace

OperatorPointer make_procedure_call(logical::Call call,
                                    std::vector<ProcedureStatement> statements) {
  return std::make_unique<ProcedureCall>(std::move(call), std::move(statements));
}

}  // namespace interlock::sql
