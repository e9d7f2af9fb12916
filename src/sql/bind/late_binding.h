#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/bind/query_parameters.h"
#include "sql/parse/plpgsql_parser.h"

// A PL/pgSQL routine is normally bound whole, before it runs. It is *late* if running it decides
// what its statements are or mean: it has EXECUTE or a utility statement, or calls a late routine.
// Each statement is then bound when it is reached, as a procedure of its own in which the nested
// statements are late again. Its frame extends that of the enclosing statement, so variables keep
// their ids. Only the fields of records are passed by value.
namespace interlock::sql {

struct RecordLayout {
  std::vector<Variable> fields;
};

struct RecordValue {
  std::shared_ptr<const RecordLayout> layout;
  Row fields;
};

// By the index of Variable::value.
using RecordValues = absl::flat_hash_map<procedure::Variable, RecordValue>;

struct LateInput {
  const RecordValues& records;
  Row values;  // Of the step.
};

struct UtilityStatement {
  ParsedStatement parsed;
  std::shared_ptr<QueryParameters> parameters;  // Null unless it has a query.
};

struct LateStatement {
  // The session runs this one, such as a schema change, with the values of the step.
  std::optional<UtilityStatement> utility;
  // Returns a logical::Call without arguments. The plan of the context is empty, apart from the
  // enclosing statement's frame. Throws Error.
  std::function<LogicalNode(BindContext&, const LateInput&)> bind;
};

// True if bind_statement() cannot bind `node`, and it is no SET.
bool is_utility_statement(const Node& node);

struct LateNeeds {
  bool is_late = false;
  bool may_change_schema = false;
};

// Returns what `statement` and those inside it need, without the routines that they call.
LateNeeds find_late_needs(const plpgsql::Statement& statement);

// What the body of a routine has of its BindContext.
class SavedRoutineContext {
 public:
  // Throws Error.
  explicit SavedRoutineContext(const BindContext& context);

  void restore_context(BindContext& context) const;
  // True if the routine does not use the session's search path, and perhaps not its role.
  bool has_own_scope() const { return search_path_.has_value(); }

 private:
  std::string routine_name_;
  std::vector<Type> parameter_types_;
  std::vector<std::string> parameter_names_;
  ColumnId first_parameter_;
  std::vector<std::string> enclosing_objects_;
  BinderVersion binder_version_;
  std::optional<std::string> definer_role_;
  std::optional<std::string> text_owner_;
  std::optional<std::string> search_path_;
};

}  // namespace interlock::sql
