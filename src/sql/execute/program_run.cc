#include "sql/execute/program_run.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "sql/catalog/keys.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {

DecodedProgram::DecodedProgram(std::shared_ptr<const Table> program_table,
                               ProgramDefinition program_definition)
    : table(std::move(program_table)),
      definition(std::move(program_definition)),
      used_parameters(find_used_parameters(definition)),
      codec(*table, std::vector(table->columns.size(), true)) {
  if (!definition.assignments.empty())
    update_plan = std::make_unique<UpdatePlan>(*table, definition);
  if (definition.kind == ProgramKind::update && !update_plan) throw_malformed_encoding();
}

void ProgramRun::add_result_row(std::span<const Value> table_row) {
  result.set_row_count(result.row_count() + 1);
  if (definition.advances_clock) ++arguments.environment.elapsed_microseconds;
  if (definition.outputs.empty()) return;
  std::string& data = *result.mutable_data();
  const EvaluationContext context = make_context(table_row);
  append_varint(data, definition.outputs.size());
  for (const Expression& output : definition.outputs) {
    if (output.kind == ExpressionKind::column) {
      append_value(data, table_row[output.index]);
    } else {
      append_value(data, evaluate_expression(output, context));
    }
  }
  check_byte_count(data.size(), "the statement's result");
}

}  // namespace interlock::sql
