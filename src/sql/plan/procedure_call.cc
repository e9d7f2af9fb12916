// The control flow of PL/pgSQL.

#include "sql/plan/procedure_call.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "sql/plan/procedure_run.h"
#include "sql/plan/written_keys.h"

namespace interlock::sql {
namespace {

using procedure::Step;

constexpr std::size_t max_dry_iteration_count = 1000;

// In the order of procedure::error_fields.
constexpr auto error_members = std::to_array<std::string Error::*>(
    {&Error::code, &Error::message, &Error::detail, &Error::hint, &Error::table_name,
     &Error::column_name, &Error::constraint_name});

Task<> hide_row(StatementContext& context, Error& error) {
  context.hide_row(error);
  co_return;
}

bool handles_error(const Step& handler, const Error& error) {
  return std::ranges::any_of(handler.conditions, [&](std::string_view condition) {
    if (condition.empty())
      return error.code != error_code::assert_failure && error.code != error_code::query_canceled;
    return error.code.starts_with(condition.ends_with("000") ? condition.substr(0, 2) : condition);
  });
}

Task<> send_message(StatementContext& context, bool is_warning, std::string message) {
  is_warning ? context.add_warning(std::move(message)) : context.add_notice(std::move(message));
  return context.drain_notices();
}

// `root` is the result of make_procedure_call().
const CompiledProcedure& get_compiled_procedure(const Operator& root);

}  // namespace

Continuation ProcedureRun::start_call() {
  pending_.clear();
  cursors_.clear();
  rows_.clear();
  last_assignment_ = nullptr;
  protected_depth_ = 0;
  execution_.begin_routine(call_);
  for (const Variable variable : procedure_.variables) execution_.values[variable] = Value();
  if (std::optional<Error> error = catch_error([&] { run_steps(procedure_.block.body); })) {
    // An error of an earlier statement, which has only been queued, takes precedence.
    if (!execution_.needs_rollback()) execution_.wait_for_queue();
    throw std::move(*error);
  }
  for (const auto& [variable, cursor] : cursors_) {
    if (!cursor.late_plan) cursor.rows->close();
  }
  last_work_ = last_assignment_ != nullptr ? classify_work(last_assignment_->values)
                                           : Continuation::cannot_fail;
  return last_work_;
}

bool ProcedureRun::finish_call(RowConsumer consumer) {
  {
    const auto scope = add_later_work(execution_, last_work_);
    if (last_assignment_ != nullptr) {
      wait_for_locks_before(*last_assignment_);
      assign_values(*last_assignment_);
    }
    if (!call_.returns_set)
      std::ranges::for_each(call_.result_columns,
                            std::bind_front(&ProcedureRun::wait_for_variable, this));
  }
  pending_.clear();
  return call_.returns_set ? rows_.replay_rows(call_.result_columns, consumer) : consumer();
}

// The fiber may change threads when it waits, which it must not do inside a catch clause.
std::optional<Error> ProcedureRun::catch_error(absl::FunctionRef<void()> action) {
  try {
    action();
    return std::nullopt;
  } catch (Error& error) {
    return std::move(error);
  }
}

// Returns the step that jumps out of `steps`, or nullptr.
const Step* ProcedureRun::run_steps(std::span<const Step> steps) {
  for (std::size_t index = 0; index < steps.size(); ++index) {
    execution_.charge_row();
    if (execution_.is_dry_run) note_unknown_values(steps[index]);
    if (steps[index].kind != StepKind::finish) wait_for_locks_before(steps[index]);
    if (steps[index].kind == StepKind::query) {
      start_query(steps[index], index + 1 < steps.size() ? &steps[index + 1] : nullptr);
    } else if (const Step* jump = run_step(steps[index])) {
      return jump;
    }
  }
  return nullptr;
}

const Step* ProcedureRun::run_step(const Step& step) {
  switch (step.kind) {
    case StepKind::assign:
      assign_values(step);
      return nullptr;
    case StepKind::branch:
      if (execution_.is_dry_run && uses_unknown_value(step)) return run_both_branches(step);
      return run_steps(evaluate(step.values.front()).is_true() ? step.body : step.alternatives);
    case StepKind::loop: {
      const Step* jump = nullptr;
      while (run_iteration(step, jump)) execution_.charge_row();
      if (jump == nullptr || jump->kind != StepKind::finish) run_steps(step.alternatives);
      return jump;
    }
    case StepKind::query_loop:
      return run_query_loop(step);
    case StepKind::open_cursor:
    case StepKind::fetch_row:
    case StepKind::close_cursor:
      run_cursor_step(step);
      return nullptr;
    case StepKind::block: {
      const Step* jump = step.alternatives.empty() ? run_steps(step.body) : run_protected(step);
      return jump != nullptr && jump->label == step.label ? nullptr : jump;
    }
    case StepKind::finish:
      last_assignment_ = protected_depth_ > 0 || late_plan_ ? nullptr : &step;
      if (last_assignment_ == nullptr) {
        wait_for_locks_before(step);
        assign_values(step);
      }
      return &step;
    case StepKind::bind_late:
      return run_late_statement(step);
    case StepKind::store_record: {
      RecordValue record{step.layout, evaluate_values(step)};
      routine_->records_[step.cursor] = std::move(record);
      return nullptr;
    }
    case StepKind::return_row: {
      std::string record;
      for (const Expression& value : step.values) append_value(record, evaluate(value));
      routine_->rows_.add_record(record);
      return nullptr;
    }
    case StepKind::commit:
    case StepKind::rollback:
      if (!execution_.is_dry_run) end_transaction(step.kind == StepKind::commit);
      return nullptr;
    case StepKind::exit:
    case StepKind::next:
      return &step;
    default:
      if (!execution_.is_dry_run) raise_message(step);
      return nullptr;
  }
}

const Step* ProcedureRun::run_late_statement(const Step& step) {
  if (execution_.is_dry_run) {
    execution_.trace->mark_unknown_branch();
    return nullptr;
  }
  refuse_if(!call_.is_volatile && execution_.cursor_state.change_count != 0,
            "a STABLE function with EXECUTE in a cursor, after a write,");
  finish_pending_queries();
  execution_.is_repeatable = false;
  if (const std::optional<UtilityStatement>& utility = step.late_statement->utility) {
    const Row values = evaluate_values(step);
    if (utility->parameters) utility->parameters->remove_unassigned_fields(values);
    set_variable(procedure_.row_count, Value(run_utility_statement(execution_, *utility, values)));
    return nullptr;
  }
  const absl::Cleanup end_declarations = [this, first_id = execution_.values.size()] {
    const auto is_local = [&](const auto& entry) { return entry.first >= first_id; };
    absl::erase_if(routine_->cursors_, is_local);
    absl::erase_if(routine_->records_, is_local);
  };
  const auto plan = std::make_shared<LatePlan>(
      execution_, *step.late_statement, LateInput{routine_->records_, evaluate_values(step)});
  ProcedureRun nested(execution_, get_compiled_procedure(plan->get_root()));
  nested.routine_ = routine_;
  nested.late_plan_ = plan;
  nested.protected_depth_ = protected_depth_;
  const Step* jump = nullptr;
  plan->run_statement([&] {
    jump = nested.run_steps(nested.procedure_.block.body);
    nested.finish_pending_queries();
  });
  if (execution_.scope_tracker) execution_.scope_tracker->read_session();
  if (jump == nullptr) return nullptr;
  late_jump_ = std::make_unique<Step>(Step{.kind = jump->kind, .label = jump->label});
  return late_jump_.get();
}

Row ProcedureRun::evaluate_values(const Step& step) {
  Row values;
  for (const Expression& value : step.values) values.push_back(evaluate(value));
  return values;
}

void ProcedureRun::finish_pending_queries() {
  while (!pending_.empty()) finish_pending(pending_.begin());
}

// Returns false if the loop ends. Then `jump` is what leaves the steps around it, if anything.
bool ProcedureRun::run_iteration(const Step& loop, const Step*& jump) {
  const std::size_t previous_count = uncertain_jump_count_;
  const Step* inner = run_steps(loop.body);
  if (inner != nullptr && (inner->label != loop.label || inner->kind == StepKind::finish))
    jump = inner;
  const bool continues = jump == nullptr && (inner == nullptr || inner->kind == StepKind::next);
  if (!continues || !execution_.is_dry_run) return continues;
  if (uncertain_jump_count_ == previous_count && ++dry_iteration_count_ < max_dry_iteration_count)
    return true;
  execution_.trace->mark_unknown_loop();
  return false;
}

// In the dry run of EXPLAIN, no statement has rows. Values that derive from them are unknown.
void ProcedureRun::note_unknown_values(const Step& step) {
  if (step.kind == StepKind::assign && !uses_unknown_value(step)) return;
  unknown_variables_.insert(step.targets.begin(), step.targets.end());
  unknown_variables_.insert({procedure_.found, procedure_.row_count});
}

bool ProcedureRun::uses_unknown_value(const Step& step) const {
  bool is_found = false;
  for (const Expression& value : step.values) {
    visit_nodes(value, [&](const Expression& node) {
      is_found |= node.kind == ExpressionKind::parameter && unknown_variables_.contains(node.index);
    });
  }
  return is_found;
}

// The steps after `branch` run unless both of its sides jump.
const Step* ProcedureRun::run_both_branches(const Step& branch) {
  wait_for_variables(branch.values.front());
  const std::size_t previous_count = execution_.get_submitted_count();
  const Step* first_jump = run_steps(branch.body);
  const Step* second_jump = run_steps(branch.alternatives);
  const bool may_jump = first_jump != nullptr || second_jump != nullptr;
  if (may_jump) ++uncertain_jump_count_;
  if (may_jump || execution_.get_submitted_count() != previous_count)
    execution_.trace->mark_unknown_branch();
  return first_jump != nullptr ? second_jump : nullptr;
}

const Step* ProcedureRun::run_protected(const Step& block) {
  finish_pending_queries();
  const std::uint64_t savepoint = execution_.add_savepoint();
  KeyLog& key_log = KeyLog::get_instance(execution_);
  const std::size_t log_size = key_log.get_size();
  const std::uint64_t cursor_count = routine_->opened_cursor_count_;
  ++protected_depth_;
  const Step* jump = nullptr;
  std::optional<Error> error = catch_error([&] { jump = run_steps(block.body); });
  --protected_depth_;
  execution_.end_savepoint(savepoint, error.has_value());
  if (!error) return jump;
  key_log.truncate(log_size);
  absl::erase_if(routine_->cursors_,
                 [&](const auto& entry) { return entry.second.number > cursor_count; });
  if (execution_.has_outdated_binding) throw std::move(*error);
  const auto handler = std::ranges::find_if(
      block.alternatives, [&](const Step& candidate) { return handles_error(candidate, *error); });
  if (handler == block.alternatives.end()) throw std::move(*error);
  if (!error->table_name.empty())
    execution_.use_context([&](StatementContext& context) { return hide_row(context, *error); });
  for (std::size_t index = 0; index < error_members.size(); ++index) {
    execution_.values[block.targets[index]] = Value((*error).*error_members[index]);
  }
  return run_steps(handler->body);
}

void ProcedureRun::end_transaction(bool should_commit) {
  if (protected_depth_ > 0) {
    throw_error(error_code::invalid_transaction_termination,
                "cannot {} while a subtransaction is active",
                should_commit ? "commit" : "roll back");
  }
  if (!is_whole_statement_ || execution_.scope_tracker || procedure_.is_late || late_plan_) {
    Error error(error_code::invalid_transaction_termination, "invalid transaction termination");
    error.hint =
        "Only the procedure or DO block that the client has called can end a transaction, and "
        "only if it has no EXECUTE, and does not change the schema, its role or its search path.";
    throw std::move(error);
  }
  if (writing_loop_depth_ > 0) {
    throw Error(error_code::object_not_in_prerequisite_state,
                "cannot perform transaction commands inside a cursor loop that is not read-only");
  }
  finish_pending_queries();
  for (RoutineCursor* rows : loop_cursors_) rows->compute_remaining_rows();
  for (const auto& [variable, cursor] : cursors_) {
    if (!cursor.late_plan) cursor.rows->close();
  }
  cursors_.clear();
  execution_.restart_transaction(should_commit);
}

Error ProcedureRun::make_error(const Step& step) {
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
  error.is_raised = true;
  return error;
}

void ProcedureRun::raise_message(const Step& step) {
  if (step.kind == StepKind::raise_error) throw make_error(step);
  std::string message = make_error(step).message;
  // A schema change that starts again discards its notices.
  if (!late_plan_ || step.kind == StepKind::send_warning) execution_.record_effect();
  execution_.wait_for_queue();
  execution_.use_context([&](StatementContext& context) {
    return send_message(context, step.kind == StepKind::send_warning, message);
  });
}

void ProcedureRun::wait_for_locks_before(const Step& step) {
  if (clock_steps_.contains(&step)) execution_.wait_for_locks();
}

std::unique_ptr<RoutineCursor> ProcedureRun::open_cursor(const Step& step) {
  const ProcedureStatement& statement = statements_[step.index];
  auto cursor = std::make_unique<RoutineCursor>(execution_, statement, step.columns);
  if (statement.is_lazy) {
    prepare_statement(step);
    cursor->defer_rows();
  } else {
    start_statement(step);
    cursor->read_all_rows();
  }
  finish_protected_statement();
  return cursor;
}

void ProcedureRun::run_cursor_step(const Step& step) {
  auto& cursors = routine_->cursors_;
  const auto entry = cursors.find(step.cursor);
  if (step.kind == StepKind::open_cursor) {
    if (entry != cursors.end())
      throw Error(error_code::duplicate_cursor, "the cursor is already open");
    cursors.emplace(step.cursor, OpenCursor{&step, late_plan_, open_cursor(step),
                                            ++routine_->opened_cursor_count_});
  } else if (entry == cursors.end()) {
    throw Error(error_code::invalid_cursor_name, "the cursor is not open");
  } else if (step.kind == StepKind::close_cursor) {
    if (!late_plan_) entry->second.rows->close();
    cursors.erase(entry);
  } else {
    const OpenCursor& cursor = entry->second;
    std::string_view record;
    bool has_row = false;
    const auto fetch_row = [&] { has_row = cursor.rows->fetch_row(record); };
    late_plan_ ? cursor.late_plan->enter_plan(fetch_row) : fetch_row();
    for (const Variable target : (late_plan_ ? step : *cursor.step).targets)
      set_variable(target, has_row ? consume_value(record) : Value());
    set_variable(procedure_.found, Value(has_row));
    set_variable(procedure_.row_count, Value(has_row));
  }
}

const Step* ProcedureRun::run_query_loop(const Step& loop) {
  const std::size_t previous_count = execution_.get_submitted_count();
  const ProcedureStatement& statement = statements_[loop.index];
  const ScopedValue depth(writing_loop_depth_,
                          writing_loop_depth_ + (statement.is_write || statement.locked_rows));
  const std::unique_ptr<RoutineCursor> rows = open_cursor(loop);
  loop_cursors_.push_back(rows.get());
  const absl::Cleanup leave_loop = [this] { loop_cursors_.pop_back(); };
  std::string_view record;
  const bool has_row = rows->fetch_row(record);
  if (!has_row && !loop.keeps_targets) {
    for (const Variable target : loop.targets) set_variable(target, Value());
    run_steps(loop.alternatives);
  }
  const Step* jump = nullptr;
  if (execution_.is_dry_run && execution_.get_submitted_count() != previous_count) {
    run_steps(loop.body);
    if (!loop.sets_status) execution_.trace->mark_unknown_loop();
  }
  std::int64_t row_count = 0;
  for (bool continues = has_row; continues;) {
    ++row_count;
    for (const Variable target : loop.targets) set_variable(target, consume_value(record));
    continues = run_iteration(loop, jump) && rows->fetch_row(record);
  }
  rows->close();
  if (jump != nullptr && jump->kind == StepKind::finish) return jump;
  set_variable(procedure_.found, Value(has_row));
  if (loop.sets_status) set_variable(procedure_.row_count, Value(row_count));
  return jump;
}

namespace {

class ProcedureCall final : public Operator {
 public:
  ProcedureCall(logical::Call call, std::vector<ProcedureStatement> statements,
                ClockStepPredicate is_clock_step, bool is_whole_statement)
      : compiled_{std::move(call), std::move(statements), is_whole_statement} {
    procedure::visit_steps(compiled_.call.procedure->block, [&](const Step& step) {
      if (is_clock_step(step)) compiled_.clock_steps.insert(&step);
    });
  }

  const CompiledProcedure& get_compiled() const { return compiled_; }

 private:
  ProcedureRun& get_run(Frame& frame) const {
    return frame.get_state<ProcedureRun>(this, frame, compiled_);
  }

  Continuation start_inputs(Frame& frame) const override { return get_run(frame).start_call(); }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return get_run(frame).finish_call(consumer);
  }

  CompiledProcedure compiled_;
};

const CompiledProcedure& get_compiled_procedure(const Operator& root) {
  const auto* call = dynamic_cast<const ProcedureCall*>(&root);
  CHECK(call != nullptr);
  return call->get_compiled();
}

}  // namespace

OperatorPointer make_procedure_call(logical::Call call, std::vector<ProcedureStatement> statements,
                                    ClockStepPredicate is_clock_step, bool is_whole_statement) {
  return std::make_unique<ProcedureCall>(std::move(call), std::move(statements), is_clock_step,
                                         is_whole_statement);
}

}  // namespace interlock::sql
