#include "sql/bind/plpgsql_variables.h"

#include <algorithm>

namespace interlock::sql {

Variable* VariableScope::find_variable(std::span<const std::string> name) {
  for (Variable& variable : variables) {
    const bool has_label = name.size() > 1 && name[0] == variable.label && name[1] == variable.name;
    const std::span<const std::string> path = name.subspan(has_label ? 1 : 0);
    if (path.front() != variable.name || path.size() > 2) continue;
    if (path.size() == 1) return &variable;
    const auto field = std::ranges::find(variable.fields, path.back(), &Variable::name);
    if (field != variable.fields.end()) return &*field;
  }
  return nullptr;
}

}  // namespace interlock::sql
