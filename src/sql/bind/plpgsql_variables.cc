#include "sql/bind/plpgsql_variables.h"

#include <algorithm>

#include "base/error.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {

void Variable::check_assigned() const {
  refuse_if(kind == Kind::cursor, "a cursor as a value");
  refuse_if(fields.empty(), "reading a record above its first assignment");
}

const std::vector<ScopeColumn>& Variable::list_columns() {
  check_assigned();
  refuse_if(is_ambiguous, "a whole record whose fields depend on the branch that was taken");
  columns.clear();
  for (const Variable& field : fields) columns.push_back({field.name, field.value});
  return columns;
}

Expression Variable::guard_null(Expression result) const {
  Expression null = make_constant({}, result.type);
  return make_case(make_list(Expression(value), std::move(result), std::move(null)));
}

void Variable::merge_fields(const std::vector<Variable>& other_fields) {
  may_be_unassigned |= other_fields.empty();
  if (other_fields.empty() ||
      std::ranges::equal(fields, other_fields, {}, &Variable::value, &Variable::value))
    return;
  is_ambiguous = true;
  for (const Variable& other : other_fields) {
    const auto field = std::ranges::find(fields, other.name, &Variable::name);
    if (field == fields.end()) {
      fields.push_back(other);
    } else {
      field->is_ambiguous |= other.is_ambiguous || field->value != other.value;
    }
  }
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
    const auto field = std::ranges::find(variable.fields, path.back(), &Variable::name);
    if (field == variable.fields.end()) continue;
    if (variable.may_be_unassigned && unchecked_records != nullptr)
      unchecked_records->push_back({variable.name, variable.value});
    return &*field;
  }
  return nullptr;
}

}  // namespace interlock::sql
