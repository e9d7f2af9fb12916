#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/system_objects.h"
#include "sql/catalog/descriptors.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {

// The header of a CREATE FUNCTION or CREATE PROCEDURE statement.
struct Signature {
  // True if Call::result_columns end with a boolean that is true unless the returned row is NULL.
  bool has_row_flag() const { return results.size() > 1 && !returns_set; }

  std::string name;
  std::vector<RoutineParameter> parameters;
  std::vector<ResultColumn> results;  // Empty for void.
  // The domain of each of `parameters` and `results`, or null.
  std::vector<std::shared_ptr<const UserType>> parameter_domains;
  std::vector<std::shared_ptr<const UserType>> result_domains;
  // If `results` are OUT parameters: for each, its index in `parameters` if it is INOUT.
  std::vector<std::optional<std::size_t>> output_parameters;
  // The n of $n in PL/pgSQL, for each of `parameters` and `output_parameters`.
  std::vector<std::size_t> input_numbers;
  std::vector<std::size_t> output_numbers;
  std::vector<const Node*> defaults;  // For each of `parameters`; nullptr if it has none.
  bool returns_row = false;           // `results` are the columns of a table or view.
  std::string row_relation;           // The stored name of that table or view.
  bool returns_trigger = false;
  // Of the table whose trigger calls it. The first parameters are then the fields of OLD and NEW.
  std::size_t trigger_column_count = 0;
  std::string_view null_record;  // "old" for an INSERT, "new" for a DELETE, or both.
  bool returns_set = false;
  bool is_volatile = true;
  bool is_security_definer = false;
  std::optional<std::string> search_path;  // A value of that setting.
  bool is_strict = false;
  bool is_plpgsql = false;
  const char* source_text = nullptr;  // The body in the form AS '...'.
};

// These throw Error. `stored` is the routine that `node` has created, or nullptr for a new one. The
// types of a stored routine are not resolved again: callers convert their arguments to them.

// A parameter or result has no type modifier.
Type bind_parameter_type(const BindContext& context, const PgQuery__TypeName& name);
Signature bind_signature(const BindContext& context, const PgQuery__CreateFunctionStmt& node,
                         const Routine* stored);
// As bind_signature(), under get_header_bindings(). `node` is the routine's definition.
Signature bind_routine_signature(const BindContext& context, const Routine& routine,
                                 const PgQuery__CreateFunctionStmt& node);
// Sets `signature`, validates its default arguments, and returns what its names mean.
RoutineHeader bind_header(const BindContext& context, const PgQuery__CreateFunctionStmt& node,
                          const Routine* stored, Signature& signature);
Expression bind_default_argument(BindContext& context, const Signature& signature,
                                 std::size_t index);

// Returns the bindings of the header of `routine`. One that was stored without them gets
// `caller_path`, and then the schemas that its creator most likely searched.
NameBindings get_header_bindings(const Catalog& catalog, const Routine& routine,
                                 const SearchPath& caller_path);

// Refuses a CREATE OR REPLACE that would change the meaning of a stored call of `existing`, which
// has the parameter types of `node`.
void check_replacement(const BindContext& context, const Routine& existing,
                       const PgQuery__CreateFunctionStmt& node);

// The arguments of a call, in the order of the parameters.
struct MatchedArguments {
  std::vector<const Node*> inputs;   // nullptr stands for the default.
  std::vector<const Node*> outputs;  // Of a procedure.
};

// Returns nullopt if the number or the names of the arguments do not fit `routine`.
std::optional<MatchedArguments> match_arguments(const Routine& routine,
                                                const PgQuery__FuncCall& call);

// These return the columns of a table or view, or none if there is no such relation.
std::vector<ResultColumn> list_relation_columns(const Catalog& catalog,
                                                std::string_view stored_name);
std::vector<ResultColumn> find_row_type(const BindContext& context,
                                        const std::vector<std::string_view>& names);

}  // namespace interlock::sql
