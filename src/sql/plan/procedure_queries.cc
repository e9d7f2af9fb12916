// The variables of a ProcedureRun, and the pending statements that will set them.

#include <algorithm>
#include <ranges>

#include "sql/expression/builtin_function.h"
#include "sql/plan/procedure_run.h"

namespace interlock::sql {
namespace {

Error make_no_row_error() { return {error_code::no_data_found, "query returned no rows"}; }

Error make_second_row_error(const procedure::Step& query) {
  return {query.sets_status ? error_code::too_many_rows : error_code::cardinality_violation,
          "query returned more than one row"};
}

bool is_variable(const Expression& expression, procedure::Variable variable) {
  return expression.kind == ExpressionKind::parameter && expression.index == variable;
}

}  // namespace

void ProcedureRun::wait_for_variables(const Expression& expression) {
  if (pending_.empty()) return;
  if (expression.kind == ExpressionKind::parameter) wait_for_variable(expression.index);
  for (const Expression& argument : expression.arguments) wait_for_variables(argument);
}

Value ProcedureRun::evaluate(const Expression& expression) {
  wait_for_variables(expression);
  return execution_.evaluate(expression);
}

void ProcedureRun::assign_values(const Step& step) {
  for (std::size_t index = 0; index < step.targets.size(); ++index) {
    if (!update_in_place(step.targets[index], step.values[index]))
      set_variable(step.targets[index], evaluate(step.values[index]));
  }
}

// Assigns a[i] := x, a := a || x or s := s || x without copying the variable, so that a loop
// which builds a value takes linear time. Returns false for any other assignment.
bool ProcedureRun::update_in_place(Variable variable, const Expression& value) {
  if (value.kind != ExpressionKind::call || value.arguments.size() < 2 ||
      execution_.values[variable].get_kind() < ValueKind::string) {
    return false;
  }
  wait_for_variables(value);
  prepare_assignment(variable);
  Value& target = execution_.values[variable];
  if (target.get_kind() == ValueKind::string) {
    std::string suffix;
    if (!collect_suffix(variable, value, suffix)) return false;
    if (target.is_null()) return true;
    check_string_size(target.get_string().size() + suffix.size());
    target.append_string(suffix);
    return true;
  }
  if (!is_variable(value.arguments[0], variable) || target.get_kind() != ValueKind::array ||
      target.get_array().dimensions.size() != 1) {
    return false;
  }
  const auto [size, lower_bound] = target.get_array().dimensions.front();
  std::int64_t offset = value.function->name == "array_append" ? size : -1;
  if (value.function->name == array_assignment_name && value.arguments.size() == 3) {
    const Value subscript = evaluate(value.arguments[2]);
    if (!subscript.is_null()) offset = subscript.get_integer() - lower_bound;
  }
  if (offset < 0 || offset > size || lower_bound > 1) return false;
  target.set_element(offset, *Operand(value.arguments[1], execution_.get_context()));
  return true;
}

// Returns false unless `value` is `variable` || a || b and so on. A NULL operand clears
// `variable`.
bool ProcedureRun::collect_suffix(Variable variable, const Expression& value, std::string& suffix) {
  absl::InlinedVector<const Expression*, 4> operands;
  const Expression* left = &value;
  for (; left->function != nullptr && left->function->name == "||" && left->type.id == TypeId::text;
       left = left->arguments.data()) {
    operands.push_back(&left->arguments[1]);
  }
  if (!is_variable(*left, variable)) return false;
  bool has_null = false;
  for (const Expression* operand : operands | std::views::reverse) {
    const Operand part(*operand, execution_.get_context());
    has_null |= part->is_null();
    if (!has_null) suffix += part->get_string();
    check_string_size(suffix.size());
  }
  if (has_null) execution_.values[variable] = Value();
  return true;
}

// Precedes a change of `variable`. No pending statement may set it later, or see its new value.
void ProcedureRun::prepare_assignment(Variable variable) {
  if (pending_.empty()) return;
  std::erase_if(pending_, [&](PendingQuery& query) {
    query.targets.erase(std::remove(query.targets.begin(), query.targets.end(), variable),
                        query.targets.end());
    return query.targets.empty();
  });
  save_parameters(variable);
}

void ProcedureRun::save_parameters(Variable changed_variable) {
  for (PendingQuery& query : pending_) {
    const ColumnIds& parameters = statements_[query.step->index].parameters;
    if (!query.parameters.empty() || !std::ranges::binary_search(parameters, changed_variable))
      continue;
    query.parameters.reserve(parameters.size());
    for (const ColumnId parameter : parameters)
      query.parameters.push_back(execution_.values[parameter]);
  }
}

void ProcedureRun::set_variable(Variable variable, Value value) {
  prepare_assignment(variable);
  execution_.values[variable] = std::move(value);
}

std::vector<ProcedureRun::PendingQuery>::iterator ProcedureRun::find_pending(Variable variable) {
  return std::ranges::find_if(pending_, [&](const PendingQuery& query) {
    return std::ranges::count(query.targets, variable) != 0;
  });
}

void ProcedureRun::wait_for_variable(Variable variable) {
  if (const auto query = find_pending(variable); query != pending_.end()) finish_pending(query);
}

void ProcedureRun::prepare_statement(const Step& step) {
  const ProcedureStatement& statement = statements_[step.index];
  execution_.begin_routine_statement(call_.statements[step.index]);
  for (const ColumnId parameter : statement.parameters) wait_for_variable(parameter);
  execution_.clear_subquery_results(statement.subqueries);
}

// Returns what start() returns.
Continuation ProcedureRun::start_statement(const Step& step) {
  const ProcedureStatement& statement = statements_[step.index];
  prepare_statement(step);
  const Continuation work = statement.root->start(execution_);
  execution_.wait_for_clock_samples();
  if (statement.may_lock_rows) execution_.record_queued_locks();
  return work;
}

// Inside a block with handlers, no later step may run before an error is known.
void ProcedureRun::finish_protected_statement() {
  if (protected_depth_ > 0) execution_.wait_for_queue();
}

void ProcedureRun::start_query(const Step& step, const Step* next_step) {
  const ProcedureStatement& statement = statements_[step.index];
  // An operator has one state, so an earlier run of the statement must end, unless this one
  // replaces all that it sets.
  for (const ColumnId parameter : statement.parameters) wait_for_variable(parameter);
  PendingQuery query{&step, {step.targets.begin(), step.targets.end()}};
  if (step.sets_status)
    query.targets.insert(query.targets.end(), {procedure_.found, procedure_.row_count});
  for (const Variable target : query.targets) prepare_assignment(target);

  const std::size_t previous_count = execution_.get_submitted_count();
  const bool can_wait = start_statement(step) == Continuation::cannot_fail && protected_depth_ == 0;
  kv::Operation* operation =
      statement.is_counted_at_site ? execution_.find_only_operation(previous_count) : nullptr;
  const bool is_checked = step.needs_row || step.refuses_second_row;
  if (!can_wait || (operation == nullptr && (is_checked || !statement.is_write))) {
    return finish_query(query);
  }
  bool has_no_row_error = false;
  if (operation != nullptr) {
    const std::optional<Error> no_row_error =
        step.needs_row ? make_no_row_error() : find_guard_error(query, next_step);
    has_no_row_error = no_row_error.has_value();
    if (no_row_error) operation->set_no_row_error(*no_row_error);
    if (step.refuses_second_row && !statement.has_limit_of_one)
      operation->set_second_row_error(make_second_row_error(step));
  }
  pending_.push_back(std::move(query));
  if (has_no_row_error) set_variable(procedure_.found, Value(true));
}

// Returns the error of `next_step` if that is IF NOT FOUND THEN RAISE, and it is known already.
std::optional<Error> ProcedureRun::find_guard_error(const PendingQuery& query,
                                                    const Step* next_step) {
  if (!query.step->sets_status || next_step == nullptr || next_step->kind != StepKind::branch ||
      next_step->body.empty() || next_step->body.front().kind != StepKind::raise_error) {
    return std::nullopt;
  }
  const Expression& condition = next_step->values.front();
  bool is_known = condition.kind == ExpressionKind::logical_not &&
                  is_variable(condition.arguments.front(), procedure_.found);
  for (const Expression& value : next_step->body.front().values) {
    visit_nodes(value, [&](const Expression& node) {
      is_known &= node.kind != ExpressionKind::parameter ||
                  (find_pending(node.index) == pending_.end() &&
                   std::ranges::count(query.targets, node.index) == 0);
    });
  }
  if (!is_known) return std::nullopt;
  std::optional<Error> error;
  const std::optional<Error> failure =
      catch_error([&] { error = make_error(next_step->body.front()); });
  return failure ? failure : error;
}

void ProcedureRun::finish_pending(std::vector<PendingQuery>::iterator position) {
  PendingQuery query = std::move(*position);
  pending_.erase(position);
  finish_query(query);
}

void ProcedureRun::finish_query(PendingQuery& query) {
  const Step& step = *query.step;
  const ProcedureStatement& statement = statements_[step.index];
  const auto swap_parameters = [&] {
    for (std::size_t index = 0; index < query.parameters.size(); ++index) {
      std::swap(execution_.values[statement.parameters[index]], query.parameters[index]);
    }
  };
  absl::InlinedVector<Value, 4> values(step.columns.size());
  std::int64_t row_count = 0;
  swap_parameters();
  statement.root->run(execution_, [&] {
    for (std::size_t index = 0; row_count == 0 && index < values.size(); ++index) {
      values[index] = execution_.values[step.columns[index]];
    }
    ++row_count;
    return true;
  });
  swap_parameters();
  finish_protected_statement();
  if (row_count == 0 ? step.needs_row && !execution_.is_dry_run
                     : row_count > 1 && step.refuses_second_row) {
    if (step.sets_status) {  // A handler may read these.
      set_variable(procedure_.found, Value(row_count > 0));
      set_variable(procedure_.row_count, Value(row_count));
    }
    throw row_count == 0 ? make_no_row_error() : make_second_row_error(step);
  }
  for (const Variable target : query.targets) {
    const std::size_t index = std::ranges::find(step.targets, target) - step.targets.begin();
    save_parameters(target);
    execution_.values[target] = index < values.size()        ? std::move(values[index])
                                : target == procedure_.found ? Value(row_count > 0)
                                                             : Value(row_count);
  }
}

}  // namespace interlock::sql
