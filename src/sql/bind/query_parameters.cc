#include "sql/bind/query_parameters.h"

#include <utility>

#include "sql/bind/domain_checks.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {

void QueryParameters::add_value(Expression& parameter, std::vector<Expression>& sources) {
  sources.push_back(std::exchange(parameter, make_parameter(value_count++, parameter.type)));
}

void QueryParameters::add_variables(VariableScope& scope, std::vector<Expression>& sources) {
  variables.emplace().conflict_rule = scope.conflict_rule;
  for (Variable& original : scope.variables) {
    if (original.name == plpgsql::case_operand_name) continue;
    Variable& variable = variables->variables.emplace_back(original);
    add_value(variable.value, sources);
    variable.fields = original.read_fields();
    variable.record = nullptr;
    for (Variable& field : variable.fields) add_value(field.value, sources);
  }
}

void QueryParameters::remove_unassigned_fields(std::span<const Value> values) {
  if (!variables) return;
  for (Variable& variable : variables->variables) {
    if (variable.kind == Variable::Kind::record && values[variable.value.index].is_null())
      variable.fields.clear();
  }
}

void QueryParameters::declare_in(BindContext& context) {
  // An enum may have changed since the caller was bound, as while it waited for the schema lock.
  const auto update_type = [&](Type& type) { type = find_current_type(context.catalog, type); };
  for (Type& type : types) update_type(type);
  if (variables) {
    for (Variable& variable : variables->variables) {
      update_type(variable.value.type);
      for (Variable& field : variable.fields) update_type(field.value.type);
    }
  }
  context.parameter_types = types;
  context.get_plan().allocate_columns(value_count);
  context.variables = variables ? &*variables : nullptr;
}

}  // namespace interlock::sql
