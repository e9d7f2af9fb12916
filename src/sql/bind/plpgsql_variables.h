#pragma once

#include <cstdint>
#include <list>
#include <memory>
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

struct TrackedRecord;
struct UserType;

struct Variable {
  enum class Kind {
    scalar,
    row,     // Its fields are those of a table.
    record,  // Its fields are those of the query that was last assigned to it.
    cursor,  // Its fields hold the row that was last fetched.
  };

  // Returns the type to which an assignment converts.
  Type get_declared_type() const {
    return modifier < 0 ? value.type : Type(value.type.id, modifier);
  }

  // These are for a variable that is no scalar.
  std::vector<Variable>& read_fields();
  [[noreturn]] void throw_missing_field(std::string_view field_name) const;
  // True if some path to the current statement does not assign this record.
  bool may_be_unassigned() const;
  // Returns `result`, a function of the whole record, or NULL if the record is NULL.
  Expression guard_null(Expression result) const;

  std::string name;
  // A parameter. A row or record is NULL unless this is true, and a record is unassigned while this
  // is NULL. That of a cursor is true while it is open, and NULL until it is opened.
  Expression value;
  Kind kind = Kind::scalar;
  std::vector<Variable> fields;     // Unless it has a `record`.
  TrackedRecord* record = nullptr;  // Of a record, a cursor, or a row that a late routine declares.
  std::string label;                // Of its block.
  bool is_constant = false;
  bool is_not_null = false;
  std::shared_ptr<const UserType> domain;           // Only one that restricts_values().
  const plpgsql::Statement* declaration = nullptr;  // Set with `record`.
  std::vector<ScopeColumn> columns;                 // The result of list_columns().
  std::int32_t modifier = -1;                       // Of a record's field, whose `value` has none.
  std::string relation_name;         // The stored name of a declared row's table or view.
  bool has_outdated_fields = false;  // That relation has changed since the row was assigned.
};

struct UncheckedRecord {
  Variable record;                // With its current fields.
  bool needs_assignment = false;  // A field is read, not the whole record.
};

// The variables that a statement of a PL/pgSQL routine can see.
struct VariableScope {
  // `name` is [label.]variable[.field]. Returns nullptr if there is none.
  Variable* find_variable(std::span<const std::string> name);
  // As find_variable(), and ignores a final ".*".
  Variable* find_reference(const PgQuery__ColumnRef& reference);
  // Returns the scalar or field whose value is `parameter`, with its modifier and domain, or
  // nullptr.
  const Variable* find_owner(const Expression& parameter);
  // Returns the fields of a variable that is read as a whole.
  const std::vector<Variable>& read_record(Variable& variable) const;
  // As read_record(), but a record that no path assigns has one NULL column.
  const std::vector<ScopeColumn>& list_columns(Variable& variable) const;

  std::list<Variable> variables;  // The innermost first.
  // For a name that is also a column's: "error", "use_variable" or "use_column".
  std::string conflict_rule;
  // Unless null, it collects the records that may_be_unassigned() when they are bound.
  std::vector<UncheckedRecord>* unchecked_records = nullptr;
  int bound_subquery_count = 0;
};

}  // namespace interlock::sql
