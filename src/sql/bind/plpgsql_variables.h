#pragma once

#include <list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/bind/scope.h"
#include "sql/expression/expression.h"
#include "sql/parse/nodes.h"
#include "sql/parse/plpgsql_parser.h"

namespace interlock::sql {

struct Variable {
  enum class Kind {
    scalar,
    row,     // Its fields are those of a table.
    record,  // Its fields are those of the query that was last assigned to it.
    cursor,  // Its fields hold the row that was last fetched.
  };

  // These are for a row or record, and throw Error unless its fields are known.
  void check_assigned() const;
  const std::vector<ScopeColumn>& list_columns();
  // Returns `result`, a function of the whole record, or NULL if the record is NULL.
  Expression guard_null(Expression result) const;

  // For a record after a branch or loop, before which it had `other_fields`.
  void merge_fields(const std::vector<Variable>& other_fields);

  std::string name;
  // A parameter. A row or record is NULL unless this is true, and a record is unassigned while this
  // is NULL. A cursor uses only its id.
  Expression value;
  Kind kind = Kind::scalar;
  std::vector<Variable> fields;
  std::string label;  // Of its block.
  bool is_constant = false;
  bool is_not_null = false;
  bool is_ambiguous = false;       // The type of this record or field depends on the control flow.
  bool may_be_unassigned = false;  // Some paths to the current statement do not assign this record.
  const plpgsql::Statement* declaration = nullptr;  // Of a cursor.
  std::vector<ScopeColumn> columns;                 // The result of list_columns().
};

// The variables that a statement of a PL/pgSQL routine can see.
struct VariableScope {
  // `name` is [label.]variable[.field]. Returns nullptr if there is none.
  Variable* find_variable(std::span<const std::string> name);
  // As find_variable(), and ignores a final ".*".
  Variable* find_reference(const PgQuery__ColumnRef& reference);

  std::list<Variable> variables;  // The innermost first.
  // For a name that is also a column's: "error", "use_variable" or "use_column".
  std::string conflict_rule;
  // Unless null, it collects the records that may_be_unassigned when one of their fields is bound.
  std::vector<Variable>* unchecked_records = nullptr;
  int bound_subquery_count = 0;
};

}  // namespace interlock::sql
