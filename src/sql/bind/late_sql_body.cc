#include "sql/bind/late_sql_body.h"

#include <memory>
#include <utility>

#include "sql/bind/late_binding.h"
#include "sql/bind/plpgsql_expressions.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

using procedure::Step;
using procedure::StepKind;

// What the statements of one call share.
struct LateSqlRoutine {
  SavedRoutineContext context;
  Signature signature;
  ResultConverter convert_results;
  std::vector<Variable> results;
};

LogicalNode bind_late_sql_statement(BindContext& context, const LateSqlRoutine& routine,
                                    const Node& statement, bool is_last) {
  routine.context.restore_context(context);
  LogicalNode node{logical::Call{.is_volatile = true}};
  bind_in_routine(context, routine.signature, [&] {
    ProcedureBuilder builder(context, node);
    context.variables = nullptr;  // A column hides a parameter of its name.
    builder.procedure.found = builder.allocate_variable(TypeId::boolean).index;
    BoundQuery query = bind_statement(context, statement);
    if (is_last) routine.convert_results(context, routine.signature, query);
    Step step = builder.add_query(
        std::move(query), is_last ? std::span(routine.results) : std::span<const Variable>());
    if (is_last && routine.signature.returns_set) {
      step.kind = StepKind::query_loop;
      Step& row = step.body.emplace_back(Step{StepKind::return_row});
      for (const Variable& result : routine.results) row.values.push_back(result.value);
    }
    builder.procedure.block.body.push_back(std::move(step));
    builder.replace_refused_queries();
  });
  return node;
}

}  // namespace

void bind_late_sql_body(BindContext& context, const Signature& signature,
                        const std::vector<ParsedStatement>& statements,
                        const ResultConverter& convert_results, LogicalNode& node) {
  ProcedureBuilder builder(context, node);
  context.variables = nullptr;
  builder.procedure.is_late = true;
  builder.procedure.found = builder.allocate_variable(TypeId::boolean).index;
  const auto routine = std::make_shared<LateSqlRoutine>(
      LateSqlRoutine{SavedRoutineContext(context), signature, convert_results});
  for (const auto& [name, type] : signature.results)
    routine->results.push_back({name, builder.allocate_variable(type)});
  if (signature.has_row_flag())
    routine->results.push_back({.value = builder.allocate_variable(TypeId::boolean)});
  ColumnIds& result_columns = node.get_if<logical::Call>()->result_columns;
  result_columns.clear();
  for (const Variable& result : routine->results) result_columns.push_back(result.value.index);

  Steps& steps = builder.procedure.block.body;
  Steps null_checks;
  for (std::size_t index = 0; index < signature.parameters.size(); ++index) {
    const Expression argument =
        make_parameter(context.first_parameter + index, signature.parameters[index].type);
    builder.check_constraints({.value = argument, .domain = signature.parameter_domains[index]},
                              steps);
    if (signature.is_strict)
      null_checks.push_back(make_branch(make_is_null(argument), {{StepKind::finish}}));
  }
  steps.insert(steps.end(), null_checks.begin(), null_checks.end());
  for (const ParsedStatement& statement : statements) {
    const auto bind = [routine, statement, is_last = &statement == &statements.back()](
                          BindContext& late_context, const LateInput&) {
      return bind_late_sql_statement(late_context, *routine, *statement.node, is_last);
    };
    steps.push_back(
        {.kind = StepKind::bind_late,
         .late_statement = std::make_shared<LateStatement>(LateStatement{.bind = bind})});
  }
}

}  // namespace interlock::sql
