#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "sql/bind/bind_context.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/logical/procedure.h"
#include "sql/parse/plpgsql_parser.h"

namespace interlock::sql {

using Steps = std::vector<procedure::Step>;

// The parts of a PL/pgSQL routine that have no control flow: its variables, expressions, queries
// and RAISE. Methods append what must run to their `steps`, and throw Error.
class ProcedureBuilder {
 public:
  // `node` is the routine's logical::Call.
  ProcedureBuilder(BindContext& context, LogicalNode& node);

  Expression allocate_variable(Type type);
  Variable& declare_variable(std::string name, Expression value, std::string label = {});
  void bind_declaration(const plpgsql::Statement& statement, const std::string& label,
                        Steps& steps);
  Variable& get_target(const plpgsql::Name& name);

  // Returns an expression that has no subquery and is not volatile.
  Expression bind_value(const plpgsql::Sql& sql, std::optional<Type> type, Steps& steps);
  // Converts as an assignment does: through text if there is no cast.
  Expression convert_value(Expression value, Type type);
  void assign_value(const Variable& target, Expression value, Steps& steps);
  void bind_assignment(const plpgsql::Statement& statement, Steps& steps);
  // Binds an expression whose value is a row, as a query with one row. NULL has no outputs.
  BoundQuery bind_row(const plpgsql::Sql& sql);
  void assign_row(std::span<const Variable> targets, BoundQuery row, Steps& steps);
  // Returns a condition that holds unless the row `sql`, which `fields` have received, is NULL.
  Expression make_row_test(const plpgsql::Sql& sql, std::span<const Variable> fields);
  void check_not_null(const Variable& target, Steps& steps);

  // Returns the scalars that the columns of `query` are assigned to.
  std::vector<Variable> resolve_targets(std::span<const plpgsql::Name> names, BoundQuery& query);
  // A record that receives a query's row or a field is not NULL, even if all its fields are.
  void mark_assigned(std::span<const plpgsql::Name> names, Steps& steps);
  // Makes the outputs of `query` the fields of `record`.
  void define_fields(Variable& record, BoundQuery& query);
  // Calls `bind`. If that fails on an invalid literal or an unknown name, the error is raised only
  // when `steps` run, where a handler can catch it.
  void defer_errors(Steps& steps, absl::FunctionRef<void()> bind);
  // Calls `bind`, and precedes its steps by a check of each record whose field it uses and that may
  // be unassigned.
  void check_records(Steps& steps, absl::FunctionRef<void()> bind);
  // Returns a step that runs `query`, which is the only one bound since the last call. A target
  // without a column becomes NULL.
  procedure::Step add_query(BoundQuery query, std::span<const Variable> targets);
  // Replaces each step whose query the plan's role may not run by its error. Call it last.
  void replace_refused_queries();

  void bind_raise(const plpgsql::Statement& statement, Steps& steps);

  std::optional<Error> first_deferred_error;
  VariableScope scope;
  procedure::Procedure& procedure;

 private:
  Type resolve_declared_type(const plpgsql::Statement& statement);
  // Returns no columns unless `statement` declares a variable of a table's or view's type.
  std::vector<ResultColumn> resolve_row_type(const plpgsql::Statement& statement) const;
  // See PrivilegeCollector::refuse_statement(). It covers all that was bound since the last call.
  std::optional<Error> refuse_query();
  Expression materialize_value(BoundQuery query, Steps& steps);
  Expression bind_changed_array(const plpgsql::Statement& statement, const Variable& target,
                                Steps& steps);
  // Returns the Variable::value of `target` after `source`, if any, is assigned to it.
  Expression bind_record_state(const plpgsql::Sql& source, Variable& target);
  // Returns nullptr unless `node` names a variable that is no scalar.
  Variable* find_record(const Node& node);
  Expression bind_raise_argument(const plpgsql::Sql& sql, Steps& steps);
  Expression format_message(const plpgsql::Statement& statement, Steps& steps);

  BindContext& context_;
  LogicalNode& node_;
  std::size_t first_privilege_ = context_.shared->privileges.get_count();  // Of the next query.
  absl::flat_hash_map<std::size_t, Error> refusals_;                       // By Step::index.
  // A record's field is the same variable in every query that gives it the same type.
  absl::flat_hash_map<std::tuple<ColumnId, std::string, TypeId>, Expression> field_values_;
};

procedure::Step make_assignment(const Expression& variable, Expression value);
procedure::Step make_branch(Expression condition, Steps body);
procedure::Step make_failure(std::string_view code, std::string_view message);

}  // namespace interlock::sql
