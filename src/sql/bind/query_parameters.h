#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/plpgsql_variables.h"

namespace interlock::sql {

// What the query of CREATE TABLE AS can read of its caller. The session plans that statement apart
// from the calling routine, so the values are the arguments of Statement::execute(): first those of
// `types`, and then those of `variables`.
struct QueryParameters {
  // Makes `parameter` the next value, and appends its former expression to `sources`.
  void add_value(Expression& parameter, std::vector<Expression>& sources);
  // Copies `scope`, and calls add_value() for each variable and field.
  void add_variables(VariableScope& scope, std::vector<Expression>& sources);
  // Removes the fields of each record that is unassigned in `values`.
  void remove_unassigned_fields(std::span<const Value> values);
  // Makes the names visible in `context`, whose plan has no column yet.
  void declare_in(BindContext& context);

  std::vector<Type> types;  // Of $1, $2 and so on.
  std::size_t value_count = types.size();
  std::optional<VariableScope> variables;
};

}  // namespace interlock::sql
