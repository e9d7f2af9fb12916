#include "sql/plan/plan_node.h"

#include "sql/plan/plan_trace.h"

namespace interlock::sql {

Row Execution::evaluate_row(std::span<const Expression> outputs,
                            std::span<const Value> columns) const {
  Row row;
  row.reserve(outputs.size());
  for (const Expression& output : outputs) row.push_back(evaluate(output, columns));
  return row;
}

void Execution::add_operation(const Program& program, SiteId site, Arguments arguments,
                              SiteOperations& operations) const {
  arguments.parameters = parameters;
  SiteOperation& added = operations.emplace_back();
  added.site = site;
  program.build_operation(arguments, environment, added.operation);
  if (PlanTrace* trace = context.get_plan_trace()) trace->add_operation(program, arguments, added);
}

bool can_fail(std::span<const Expression> expressions) {
  return std::ranges::any_of(expressions, [](const Expression& expression) {
    const bool is_widening = expression.kind == ExpressionKind::cast &&
                             expression.type.id == TypeId::bigint &&
                             expression.arguments.front().type.is_integer();
    const bool is_computation =
        expression.kind == ExpressionKind::call || expression.kind == ExpressionKind::cast;
    return (is_computation && !is_widening) || can_fail(expression.arguments);
  });
}

}  // namespace interlock::sql
