#pragma once

#include <list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"

namespace interlock::sql {

struct Variable {
  enum class Kind {
    scalar,
    row,     // Its fields are those of a table.
    record,  // Its fields are those of the queries that are assigned to it.
  };

  std::string name;
  Expression value;  // A parameter, for a scalar.
  Kind kind = Kind::scalar;
  std::vector<Variable> fields;
  std::string label;  // Of its block.
  bool is_constant = false;
  bool is_not_null = false;
};

// The variables that a statement of a PL/pgSQL routine can see.
struct VariableScope {
  // `name` is [label.]variable[.field]. Returns nullptr if there is none.
  Variable* find_variable(std::span<const std::string> name);

  std::list<Variable> variables;  // The innermost first.
  // For a name that is also a column's: "error", "use_variable" or "use_column".
  std::string conflict_rule;
};

}  // namespace interlock::sql
