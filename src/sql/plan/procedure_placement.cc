// The part of GatewayCompiler that compiles a PL/pgSQL routine.

#include "sql/parse/nodes.h"
#include "sql/plan/clock_wait.h"
#include "sql/plan/locked_row_check.h"
#include "sql/plan/placement.h"
#include "sql/plan/procedure_call.h"

namespace interlock::sql {
namespace {

bool is_write(const LogicalNode& statement) {
  if (statement.get_if<logical::Project>() != nullptr) return is_write(statement.inputs.front());
  return statement.get_if<logical::Insert>() != nullptr ||
         statement.get_if<logical::Modify>() != nullptr;
}

bool has_statement(const procedure::Step& step) {
  return step.kind == procedure::StepKind::query || step.kind == procedure::StepKind::query_loop ||
         step.kind == procedure::StepKind::open_cursor;
}

// Returns 0 unless `node` is a Limit that only has a constant count.
std::int64_t get_constant_limit(const LogicalNode& node) {
  const auto* limit = node.get_if<logical::Limit>();
  if (limit == nullptr || limit->offset || !limit->tie_columns.empty() || !limit->count ||
      limit->count->kind != ExpressionKind::constant || limit->count->value.is_null()) {
    return 0;
  }
  return limit->count->value.get_integer();
}

// `read` is a plain read.
bool has_limit_of_one(const LogicalNode& read) {
  return get_constant_limit(read) == 1 || std::ranges::any_of(read.inputs, has_limit_of_one);
}

// True for a read of one table whose site applies all conditions. The gateway may apply a limit.
bool is_plain_read(const LogicalNode& statement) {
  bool has_gateway_expression = false;
  visit_expressions(statement, [&](const Expression& expression) {
    has_gateway_expression |= has_subquery(expression) || is_volatile(expression);
  });
  const bool keeps_rows =
      statement.get_if<logical::Project>() != nullptr ||
      statement.get_if<logical::Sort>() != nullptr ||
      (statement.get_if<logical::Filter>() != nullptr && statement.inputs.front().inputs.empty()) ||
      get_constant_limit(statement) > 0;
  return statement.get_if<logical::Scan>() != nullptr ||
         (keeps_rows && !has_gateway_expression && is_plain_read(statement.inputs.front()));
}

}  // namespace

OperatorPointer GatewayCompiler::compile_procedure(const LogicalNode& node) {
  const auto& call = *node.get_if<logical::Call>();
  std::vector<ProcedureStatement> statements(node.inputs.size());
  const bool is_whole_statement = &find_pipeline_source(get_plan().root, false) == &node &&
                                  (!call.routine || call.routine->is_procedure);
  const bool may_prefetch = !is_whole_statement || !procedure::ends_transactions(*call.procedure);
  procedure::visit_steps(call.procedure->block, [&](const procedure::Step& step) {
    if (!has_statement(step)) return;
    const bool is_loop = step.kind != procedure::StepKind::query;
    const LogicalNode& input = node.inputs[step.index];
    const TreeSummary summary = summarize(input);
    Demand demand{{step.columns.begin(), step.columns.end()}};
    for (const ColumnId column : call.statements[step.index].computed_outputs)
      demand.columns.insert(column);
    const bool needs_all_rows =
        is_loop || step.targets.empty() || step.runs_to_end || must_run_to_end(input);
    const logical::RoutineStatement& source = call.statements[step.index];
    const bool is_lazy = source.is_lazy_cursor && version_ >= ClusterVersion::v5;
    if (is_lazy) statements_[&input].reset();  // OPEN takes the number, before the start.
    const ScopedValue for_cursor(is_for_cursor_, is_for_cursor_ || is_lazy);
    refuse_if(step.kind == procedure::StepKind::open_cursor && summary.has_side_effects && !is_lazy,
              "this PL/pgSQL cursor, whose query has side effects,");
    const LogicalNode* rows = is_loop && !step.sets_status ? find_locked_rows(input) : nullptr;
    if (rows != nullptr && !summarize(node).has_write) rows = nullptr;
    const ScopedValue cursor_rows(locked_cursor_rows_, is_lazy ? rows : nullptr);
    const ScopedValue cursor_index(cursor_index_, source.index.value_or(0));
    std::shared_ptr<const LockedRowCheck> locked_rows;
    if (rows != nullptr && !is_lazy) {
      locked_rows = make_locked_row_check(list_locked_scans(*rows, /*enters_limits=*/true),
                                          next_statement_index_++);
      demand.columns.insert(locked_rows->get_key_columns().begin(),
                            locked_rows->get_key_columns().end());
    }
    statements[step.index] = {
        .root = needs_all_rows
                    ? compile(input, demand)
                    : compile_leading_rows(input, demand, step.refuses_second_row ? 2 : 1),
        .parameters = {summary.free_columns.begin(), summary.free_columns.end()},
        .subqueries = {summary.subqueries.begin(), summary.subqueries.end()},
        .is_write = is_write(input),
        .is_counted_at_site = is_write(input) || is_plain_read(input),
        .has_limit_of_one = is_plain_read(input) && has_limit_of_one(input),
        .may_lock_rows = summary.may_lock_existing_rows(),
        .locked_rows = std::move(locked_rows),
        .prefetches_rows =
            may_prefetch && step.kind == procedure::StepKind::query_loop && !step.is_cursor_loop,
        .is_lazy = is_lazy,
        .index = source.index};
    for (const std::uint32_t index : summary.subqueries) {
      if (is_lazy && has_repeated_routine_read(get_plan(), get_plan().subqueries[index]))
        statements[step.index].routine_subqueries.push_back(index);
    }
    OperatorPointer& root = statements[step.index].root;
    if (summary.observes_clock) root = add_lock_wait(std::move(root));
  });
  const auto is_clock_step = [&](const procedure::Step& step) {
    return summarize(LogicalNode{logical::Filter{step.values}}).observes_clock;
  };
  return make_procedure_call(call, std::move(statements), is_clock_step, is_whole_statement);
}

}  // namespace interlock::sql
