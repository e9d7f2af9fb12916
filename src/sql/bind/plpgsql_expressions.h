#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <span>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "sql/bind/bind_context.h"
#include "sql/bind/late_binding.h"
#include "sql/bind/plpgsql_records.h"
#include "sql/bind/plpgsql_variables.h"
#include "sql/logical/procedure.h"
#include "sql/parse/plpgsql_parser.h"

namespace interlock::sql {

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
  // Returns an unassigned variable of the `kind` record, cursor or, in a late routine, row.
  Variable make_record(const plpgsql::Statement& declaration, Variable::Kind kind, Steps& steps);
  std::uint32_t allocate_label() { return ++label_count; }
  // See RecordTracker::bind_variants().
  void bind_variants(Steps& steps, absl::FunctionRef<void(Steps&)> bind) {
    records.bind_variants(steps, allocate_label(), bind);
  }
  Variable& get_target(const plpgsql::Name& name);

  // Returns an expression that has no subquery and is not volatile. Resets `*checked_domain` if the
  // value already has that domain.
  Expression bind_value(const plpgsql::Sql& sql, std::optional<Type> type, Steps& steps,
                        std::shared_ptr<const UserType>* checked_domain = nullptr);
  // As assign_value(), for the value of `sql`.
  void assign_expression(Variable target, const plpgsql::Sql& sql, Steps& steps);
  // Converts as an assignment does: through text if there is no cast.
  Expression convert_value(Expression value, Type type);
  void assign_value(const Variable& target, Expression value, Steps& steps);
  void bind_assignment(const plpgsql::Statement& statement, Steps& steps);
  // Binds an expression whose value is a row, as a query with one row. NULL has no outputs.
  BoundQuery bind_row(const plpgsql::Sql& sql);
  void assign_row(std::span<const Variable> targets, BoundQuery row, Steps& steps);
  // As assign_row(), for the result `row` of bind_row(`sql`). Returns a condition that holds unless
  // the row is NULL.
  Expression assign_row_value(std::span<const Variable> fields, const plpgsql::Sql& sql,
                              BoundQuery row, Steps& steps);
  // Checks NOT NULL, and the constraints of the target's domain.
  void check_constraints(const Variable& target, Steps& steps);

  // Returns the scalars that the columns of `query` are assigned to.
  std::vector<Variable> resolve_targets(std::span<const plpgsql::Name> names, BoundQuery& query);
  // Checks the result `targets` of resolve_targets(`names`). One with a constraint stands for its
  // variable, which gets the value only then.
  void assign_checked_targets(std::span<const plpgsql::Name> names,
                              std::span<const Variable> targets, Steps& steps);
  // Calls that for the result `targets` of resolve_targets(`names`), after a step
  // that sets FOUND. As in PostgreSQL, the fields of a missing row are not checked.
  void check_targets(std::span<const plpgsql::Name> names, std::span<const Variable> targets,
                     Steps& steps);
  // A record that receives a query's row or a field is not NULL, even if all its fields are.
  void mark_assigned(std::span<const plpgsql::Name> names, Steps& steps);
  void mark_assigned(const Variable& record, Steps& steps) const;
  // Makes the outputs of `query` the fields of `record`, and returns them.
  std::vector<Variable> define_fields(const Variable& record, BoundQuery& query);
  // Calls `bind`. If that fails on an invalid literal, an unknown name or a record's layout, the
  // error is raised only when `steps` run, where a handler can catch it.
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

  // Declares the variables of an enclosing late statement, and assigns the fields of their records.
  void restore_variables(std::list<Variable> variables, const RecordValues& values, Steps& steps);

  bool is_trigger = false;
  bool is_late = false;
  std::uint32_t label_count = 0;
  std::optional<Error> first_deferred_error;
  VariableScope scope;
  RecordTracker records;
  procedure::Procedure& procedure;

 private:
  // Sets `domain` if the type is one.
  Type resolve_declared_type(const plpgsql::Statement& statement,
                             std::shared_ptr<const UserType>& domain);
  // Returns the stored name of the table or view whose type `statement` declares, if any.
  std::optional<std::string> resolve_row_type(const plpgsql::Statement& statement);
  // Returns a variable for each column that the relation has now; none if it does not exist.
  std::vector<Variable> allocate_fields(const std::string& stored_name);
  // Returns the fields that an assignment of the whole `row` sets. A late routine may have changed
  // the columns of its relation.
  std::vector<Variable> define_row_fields(const Variable& row);
  // These two are parts of restore_variables().
  std::vector<Variable> restore_fields(const RecordValue& stored, Steps& steps);
  void restore_row(Variable& row, const RecordValue& stored, Steps& steps);
  // See PrivilegeCollector::refuse_statement(). It covers all that was bound since the last call.
  std::optional<Error> refuse_query();
  // Makes the plan stale after any schema change.
  void require_current_catalog();
  Expression convert_for_target(Expression value, const Variable& target);
  Expression materialize_value(BoundQuery query, Steps& steps);
  Expression bind_changed_array(const plpgsql::Statement& statement, const Variable& target,
                                Steps& steps);
  void assign_record(Variable& target, const plpgsql::Sql& source, Steps& steps);
  // Follows each assignment of `record` or of a field.
  procedure::Step make_record_store(const Variable& record) const;
  // Returns nullptr unless `node` names a variable that is no scalar.
  Variable* find_record(const Node& node);
  Expression bind_raise_argument(const plpgsql::Sql& sql, Steps& steps);
  Expression format_message(const plpgsql::Statement& statement, Steps& steps);

  BindContext& context_;
  LogicalNode& node_;
  std::size_t first_privilege_ = context_.shared->privileges.get_count();  // Of the next query.
  absl::flat_hash_map<std::size_t, Error> refusals_;                       // By Step::index.
  // A record's field is the same variable in every query that gives it the same type.
  absl::flat_hash_map<std::tuple<std::size_t, std::string, TypeId>, Expression> field_values_;
};

procedure::Step make_assignment(const Expression& variable, Expression value);
procedure::Step make_branch(Expression condition, Steps body);
procedure::Step make_failure(std::string_view code, std::string_view message);

}  // namespace interlock::sql
