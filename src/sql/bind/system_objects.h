#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"

namespace interlock::sql {

struct ResultColumn {
  std::string name;
  Type type;

  bool operator==(const ResultColumn&) const = default;
};

// Where the values of a query's column come from.
struct ColumnOrigin {
  // Of the table or view whose column it is, and otherwise 0.
  std::uint32_t relation_oid = 0;
  std::uint32_t column_number = 0;  // pg_attribute.attnum.
  std::int32_t modifier = -1;
  std::string domain_name;
  bool may_be_missing = false;  // It may be NULL for lack of a row, as in an outer join.
};

// A function that reads or changes session state, such as version() or set_config(). It runs at the
// gateway.
struct SessionFunction {
  std::string name;
  std::vector<Type> argument_types;
  Type result_type;
  bool is_stable = false;  // It has no effect, so it may be called once for many rows.
};

// A read-only table whose rows the session supplies, such as a system view.
struct VirtualTable {
  std::string name;
  std::vector<ResultColumn> columns;
  std::uint32_t oid = 0;  // Set for a table of the catalog, whose rows are constant in a statement.
  std::string_view query;  // If not empty, it is a view with this definition, and has no `columns`.
};

// What a function checks before it uses the sequence or other object that its argument names.
enum class SequenceCheck {
  schema_and_sequence,
  sequence,  // Stored text has the name, and its creator needed USAGE on the schema.
  none,      // The plan's own privileges cover the call.
};

// What the enclosing routines replace of the session's state.
struct RoutineScope {
  auto operator<=>(const RoutineScope&) const = default;

  std::optional<std::string> role;         // The owner of a SECURITY DEFINER routine.
  std::optional<std::string> search_path;  // A value of that setting.
  SequenceCheck sequence_check = SequenceCheck::schema_and_sequence;
};

// The objects that the session layer defines. They outlive every statement.
class SystemObjects {
 public:
  virtual ~SystemObjects() = default;

  // Returns nullptr if there is none. CURRENT_USER, CURRENT_SCHEMA and the like are looked up as
  // current_user, session_user, current_schema and current_database, with no arguments.
  virtual const SessionFunction* find_function(std::string_view name,
                                               std::size_t argument_count) const = 0;
  // Returns nullptr if there is none. `schema` is empty for an unqualified name.
  virtual const VirtualTable* find_table(std::string_view schema, std::string_view name) const = 0;
  // These return a variant that runs in `scope`.
  virtual const SessionFunction* bind_scope(const SessionFunction& function,
                                            const RoutineScope& /*scope*/) const {
    return &function;
  }
  virtual const VirtualTable* bind_scope(const VirtualTable& table,
                                         const RoutineScope& /*scope*/) const {
    return &table;
  }
};

}  // namespace interlock::sql
