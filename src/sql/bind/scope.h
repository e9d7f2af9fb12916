#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/logical/logical_plan.h"

namespace interlock::sql {

struct RequiredPrivilege;

struct ScopeColumn {
  std::string name;
  Expression value;  // A column, except for one that USING merges.
  // While a routine or view is being defined: records its use of a relation's column.
  std::function<void()> record_use;
  // For a column of a table or view: its position, and the privilege that a use of it extends.
  std::uint32_t position = 0;
  RequiredPrivilege* relation_read = nullptr;
};

// Returns the value of `column`.
Expression use_column(const ScopeColumn& column);
// As use_column(), for a statement that names the column without reading it.
Expression name_column(const ScopeColumn& column);

// A table, view, subquery or function in FROM, under its name or alias.
struct ScopeRange {
  std::string name;
  std::vector<ScopeColumn> columns;
  const Table* table = nullptr;
  // The ids from `first_column` to before `end_column` belong to this range.
  ColumnId first_column = 0;
  ColumnId end_column = 0;
  bool is_scalar = false;  // A function with one column, which `name` also refers to.
  RequiredPrivilege* relation_read = nullptr;  // As in its columns.
  std::uint32_t system_table_oid = 0;          // The value of its hidden column tableoid.
  // Set if an outer join can replace its row with NULLs. This column is NULL exactly then.
  std::optional<Expression> row_marker;
  // In stored text, `columns` has only those that the text uses, under their names of that time.
  // If the range has a relation's rows, this has the present ones.
  std::vector<ScopeColumn> current_columns;
};

// Returns the fields of a whole row of `range`. Even in a view or routine, a relation's row has the
// columns that the relation has now.
std::vector<ScopeColumn> list_row_fields(const ScopeRange& range);

// The column names that an expression can use.
struct Scope {
  // Returns nullptr if there is none.
  const ScopeRange* find_range(std::string_view name) const;
  // `range_name` may be empty. Returns nullptr if there is none; throws Error if there are several.
  const ScopeColumn* find_column(std::string_view range_name, std::string_view name) const;
  // Adds the names of `other`. Throws Error if a range name occurs twice.
  void append(Scope other);

  std::vector<ScopeRange> ranges;
  std::vector<ScopeColumn> columns;  // Those that need no qualifier, in the order of "*".
};

Scope make_scope(ScopeRange range);
ScopeRange make_table_range(const Table& table, std::string_view name, ColumnId first_column = 0);

}  // namespace interlock::sql
