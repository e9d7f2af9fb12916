#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/bind/scope.h"

namespace interlock::sql {

struct BindContext;

// What the binder found for the parts of one stored text, so that the text can be printed with the
// same meaning after the schema has changed. A location is a byte offset in that text.
struct TextReferences {
  struct ColumnUse {
    std::string name;
    std::string range_name;  // Empty for a column that USING computes.
    std::size_t range_column_count = 0;
    int table_location = -1;  // Of the name of its table, if it has one.
  };

  struct Star {
    std::vector<std::string> range_names;
    std::vector<ColumnUse> columns;
  };

  // `column` belongs to `scope`.
  ColumnUse describe_column(const Scope& scope, const ScopeColumn& column) const;
  // `range` belongs to `scope`, and is nullptr for a star without a qualifier.
  void add_star(int location, const Scope& scope, const ScopeRange* range);

  std::map<ColumnId, int> table_locations;  // By the first column of a table's range.
  // These are by location.
  std::map<int, ColumnUse> columns;
  std::map<int, Star> stars;
  std::map<int, Expression>
      literals;  // The values of those that depend on the time or the time zone.
  std::map<int, std::string> parameters;                     // The name of their routine.
  std::map<int, std::vector<std::string>> function_columns;  // Of each function in FROM.
  std::map<int, Type> object_literals;  // The strings that become a regclass or a similar type.
  std::set<int> common_tables;
  std::set<int> builtin_calls;  // A routine that the text calls elsewhere may have their name.
  // Under BinderVersion::v0: the calls that are text, and the type names that mean bigint, only
  // under that version.
  std::set<int> text_calls;
  std::set<int> bigint_names;
  // The constraints that ON CONFLICT names, or that let a query use a column outside GROUP BY.
  std::set<KeySpace> required_keys;
};

// Calls `bind_text` with a context for text that has `bindings`. A definition that has become
// invalid, as by a change of a routine that it calls, must still be printable, so it yields the
// references before its error.
TextReferences collect_references(const BindContext& context, const NameBindings& bindings,
                                  absl::FunctionRef<void(BindContext&)> bind_text);

}  // namespace interlock::sql
