#include "sql/bind/plpgsql_variables.h"

#include <algorithm>

#include "base/error.h"
#include "sql/bind/plpgsql_records.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {

std::vector<Variable>& Variable::read_fields() {
  return record != nullptr ? record->tracker->read_fields(*record) : fields;
}

void Variable::throw_missing_field(std::string_view field_name) const {
  refuse_if(kind == Kind::cursor, "a cursor as a value");
  if (kind == Kind::record &&
      (record != nullptr ? record->tracker->read_fields(*record) : fields).empty()) {
    throw_error(error_code::object_not_in_prerequisite_state, "record \"{}\" is not assigned yet",
                name);
  }
  throw_error(error_code::undefined_column, "record \"{}\" has no field \"{}\"", name, field_name);
}

bool Variable::may_be_unassigned() const {
  return kind == Kind::record && record != nullptr && record->tracker->may_be_unassigned(*record);
}

Expression Variable::guard_null(Expression result) const {
  Expression null = make_constant({}, result.type);
  return make_case(make_list(Expression(value), std::move(result), std::move(null)));
}

const std::vector<Variable>& VariableScope::read_record(Variable& variable) const {
  refuse_if(variable.kind == Variable::Kind::cursor, "a cursor as a value");
  refuse_if(variable.has_outdated_fields,
            "using a whole row that was assigned before its table's columns changed");
  const std::vector<Variable>& fields = variable.read_fields();
  if (variable.may_be_unassigned() && unchecked_records != nullptr)
    unchecked_records->push_back({{.value = variable.value, .fields = fields}});
  return fields;
}

const std::vector<ScopeColumn>& VariableScope::list_columns(Variable& variable) const {
  std::vector<ScopeColumn>& columns = variable.columns;
  columns.clear();
  for (const Variable& field : read_record(variable)) columns.push_back({field.name, field.value});
  if (columns.empty()) columns.push_back({variable.name, make_constant({}, TypeId::text)});
  return columns;
}

const Variable* VariableScope::find_owner(const Expression& parameter) {
  const auto find_field = [&](const std::vector<Variable>& fields) {
    const auto field = std::ranges::find(fields, parameter, &Variable::value);
    return field != fields.end() ? &*field : nullptr;
  };
  for (const Variable& variable : variables) {
    if (variable.value == parameter) return &variable;
    if (const Variable* field = find_field(variable.fields)) return field;
    if (variable.record != nullptr && std::ranges::any_of(variable.record->layouts, find_field))
      return find_field(variable.record->tracker->read_declared_fields(*variable.record));
  }
  return nullptr;
}

Variable* VariableScope::find_reference(const PgQuery__ColumnRef& reference) {
  std::vector<std::string> name;
  for (const Node* field : NodeList(reference.fields, reference.n_fields)) {
    if (field->node_case == PG_QUERY__NODE__NODE_STRING) name.emplace_back(get_string(*field));
  }
  return name.empty() ? nullptr : find_variable(name);
}

Variable* VariableScope::find_variable(std::span<const std::string> name) {
  for (Variable& variable : variables) {
    const bool has_label = name.size() > 1 && name[0] == variable.label && name[1] == variable.name;
    const std::span<const std::string> path = name.subspan(has_label ? 1 : 0);
    if (path.front() != variable.name || path.size() > 2) continue;
    if (path.size() == 1) return &variable;
    if (variable.kind == Variable::Kind::cursor) continue;
    std::vector<Variable>& fields = variable.read_fields();
    const auto field = std::ranges::find(fields, path.back(), &Variable::name);
    if (field == fields.end()) continue;
    if (variable.may_be_unassigned() && unchecked_records != nullptr)
      unchecked_records->push_back({{variable.name, variable.value}, true});
    return &*field;
  }
  return nullptr;
}

}  // namespace interlock::sql
