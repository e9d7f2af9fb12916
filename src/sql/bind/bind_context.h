#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/bind/privilege_collector.h"
#include "sql/bind/scope.h"
#include "sql/bind/scope_predictor.h"
#include "sql/bind/system_objects.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/name_reads.h"
#include "sql/logical/node_builder.h"
#include "sql/parse/nodes.h"
#include "sql/types/environment.h"

namespace interlock::sql {

// Bounds the work of binding one statement, with its routines and views. Each method throws Error
// past its limit.
class BindBudget {
 public:
  static constexpr std::size_t max_statement_count = 1000;
  static constexpr std::size_t max_copied_node_count = 1'000'000;

  // Counts a subquery, a FROM item, a call, a window, or a statement of a routine.
  void count_statement();
  // Counts the text of a view or routine, which each use parses.
  void count_definition(std::string_view text);
  // Counts an expression that is duplicated, such as the operand of BETWEEN.
  void count_copy(const Expression& expression);
  // Makes each later copy of `subquery`, which is at `index`, count all that it contains.
  void measure_subquery(std::uint32_t index, const Subquery& subquery);

 private:
  std::size_t measure_expression(const Expression& expression) const;

  absl::flat_hash_map<std::uint32_t, std::size_t> subquery_sizes_;
  std::size_t statement_count_ = 0;
  std::size_t copied_node_count_ = 0;
  std::size_t definition_bytes_ = 0;
};

// A query, or a write with RETURNING. `outputs` are not computed yet, so that their consumer can
// choose the type of a literal, or discard them.
struct BoundQuery {
  LogicalNode node;
  std::vector<Expression> outputs;  // Over the columns of `node`.
  std::vector<std::string> names;
  std::string row_relation;  // For a logical::Call: see Signature::row_relation.
};

struct Aggregation;
struct TextReferences;
struct VariableScope;
struct WindowCall;

// What the expressions of one clause may contain, and where those parts are collected.
struct Clause {
  std::string_view name;  // For error messages, such as "WHERE".
  bool allows_subqueries = false;
  Aggregation* aggregation = nullptr;
  std::vector<WindowCall>* window_calls = nullptr;
  NodeList named_windows;
  std::vector<LogicalNode>* set_returning_calls = nullptr;
};

// A clause that encloses the query being bound.
struct OuterScope {
  const Scope* scope = nullptr;
  Clause clause;
  ColumnId end_column = 0;  // The columns of the enclosed query start here.
};

// A query of a WITH clause.
struct CommonTable {
  enum class State { invisible, unbound, non_recursive_term, recursive_term, bound };

  std::string_view name;
  State state = State::unbound;
  std::uint32_t table_index = 0;
  std::vector<ResultColumn> columns;
  bool returns_rows = true;
  std::size_t reference_count = 0;
  std::size_t subquery_depth = 0;
  std::vector<Expression> outer_columns;  // Those of enclosing queries that it uses.
};

// What a statement shares with the routines and views that it uses.
struct PlanUnderConstruction {
  LogicalPlan plan;
  // Identifies the function or the query of each Subquery that may be compared with another.
  absl::flat_hash_map<std::uint32_t, std::string> subquery_texts;
  bool is_write = false;           // The statement being bound writes or locks rows.
  bool has_routine_write = false;  // A statement of a routine does.
  bool has_routine = false;
  std::size_t late_routine_count = 0;   // See late_binding.h.
  std::size_t schema_change_count = 0;  // Those of them that may change the schema.
  // For OriginTracer: the relation and number of each column of a view, the domains that casts
  // name, and the columns of views whose row type is used.
  absl::flat_hash_map<ColumnId, ColumnOrigin> view_columns;
  std::vector<std::string> cast_domains;
  absl::flat_hash_map<std::string, std::vector<ColumnOrigin>> traced_views;
  bool traces_types = false;  // Those of a query outside a routine are needed. See restore_casts().
  PrivilegeCollector privileges;
  ScopePredictor scopes;
  std::shared_ptr<PlanNames> names;  // Receives each look-up, unless it is null.
};

// The state that the binders of one SQL text share: a statement, or a routine or view in it.
struct BindContext {
  // Returns the context for the stored text of a routine or view. `bindings` may be nullptr.
  BindContext make_nested(std::string_view description, const NameBindings* bindings) const;

  // Sets the position of `error` to the byte offset `location`, unless it has one.
  void set_position(Error& error, int location) const;
  // Replaces the search path with `setting`, here and in the routines that the text calls. "$user"
  // depends on `definer_role`. For `is_restored`, see PathFrame.
  void set_search_path(std::string setting, bool is_restored = false);
  // Makes the search path reflect the scope changes that were bound so far.
  void update_search_path();
  // The one with which stored text was defined, or else that of an enclosing routine or the
  // session.
  const SearchPath& get_search_path() const;
  // Returns the scope for a session function or a system view of the text.
  RoutineScope use_routine_scope() const;
  // As get_search_path(), for a definition that was stored without bindings. It skips no schema, so
  // that the caller's privileges cannot make a name refer to another object.
  const SearchPath& get_unfiltered_search_path() const;
  // These return the stored name. Binders look up every name through them, because `catalog` knows
  // only the session's path.
  std::string resolve_name(NameKind kind, QualifiedName name) const;
  std::string resolve_relation(const PgQuery__RangeVar& relation) const;
  // Returns the routines that a call of `name` can mean.
  std::vector<std::shared_ptr<const Routine>> list_routines(NodeList name) const;
  // Returns nullptr if there is none.
  std::shared_ptr<const UserType> find_user_type(const PgQuery__TypeName& type_name) const;
  // As bind_type(), with enums and domains. It refuses a domain that has constraints.
  Type resolve_type(const PgQuery__TypeName& type_name) const;

  // Throws Error if there is no such table.
  std::shared_ptr<const Table> get_table(const PgQuery__RangeVar& relation) const;
  // These return nullptr unless `relation` names such an object.
  std::shared_ptr<const View> find_view(const PgQuery__RangeVar& relation) const;
  const VirtualTable* find_virtual_table(const PgQuery__RangeVar& relation) const;
  // Returns the range for `relation`, with those of `columns` that the text can see. `columns` are
  // indexed by position, and the hidden ones have no name.
  ScopeRange make_range(const PgQuery__RangeVar& relation, std::vector<ScopeColumn> columns) const;
  ScopeRange make_range(const PgQuery__RangeVar& relation, const TableColumns& source) const;
  // Returns those outputs of the function call `call` that the text can see.
  std::vector<ScopeColumn> list_result_columns(const BoundQuery& call) const;
  // Makes the plan invalid once the catalog row at `key` is no longer `row`.
  void require_definition(std::string key, std::string row) const;
  // Makes the plan need `privileges`, which may be 0, on the relation of `range`, and SELECT on
  // each column of it that is used. The relation has the ids from `first_column` on.
  void require_relation(OwnedObject relation, Privileges privileges, ScopeRange& range,
                        ColumnId first_column) const;
  void require_columns(const Table& table, Privileges privileges,
                       std::span<const std::uint32_t> positions) const;

  // True if the text is bound to be stored or printed, so that its plan never runs.
  bool is_definition_only() const {
    return recorded_bindings != nullptr || text_references != nullptr || is_within_definition;
  }
  LogicalPlan& get_plan() const { return shared->plan; }
  TableColumns allocate_columns(std::shared_ptr<const Table> table) const;
  Expression allocate_column(Type type) const;
  // Makes `node` compute each of `values` that is not one of its columns, and replaces it with the
  // new column. Returns the ids of all.
  ColumnIds project_values(LogicalNode& node, std::span<Expression> values) const;
  // Structural equality, under which two calls or subqueries with the same text are equal.
  bool are_equivalent(const Expression& left, const Expression& right) const;

  const Catalog& catalog;
  const SystemObjects& system_objects;
  BindBudget& budget;
  std::string_view query;  // Empty if positions would not refer to the client's text.
  std::shared_ptr<PlanUnderConstruction> shared = std::make_shared<PlanUnderConstruction>();

  std::vector<Type> parameter_types;  // An unknown type is inferred at its first use.
  // The locations of the calls, such as int4($1), whose one argument was a parameter without a
  // type.
  ColumnSet untyped_call_locations;
  ColumnId first_parameter = 0;
  // In a routine's body.
  std::string routine_name;
  std::size_t first_privilege =
      0;  // The index in `shared->privileges` at which the statement starts.
  std::vector<std::string> parameter_names;
  VariableScope* variables = nullptr;          // Of PL/pgSQL.
  std::vector<std::string> enclosing_objects;  // The routines and views being bound.

  std::vector<OuterScope> outer_scopes;  // The innermost last.
  std::list<CommonTable> common_tables;  // The innermost first.
  std::size_t subquery_depth = 0;
  // Set while a call is bound: the results of find_argument_types() within that call.
  absl::flat_hash_map<const Node*, TypeId>* argument_types = nullptr;

  BinderVersion binder_version = latest_binder_version;
  // For a routine or view: the bindings to apply, or those to record while it is defined. With
  // both, it records what the stored ones lack.
  const NameBindings* stored_bindings = nullptr;
  NameBindings* recorded_bindings = nullptr;
  std::optional<Environment> literal_environment;
  TextReferences* text_references = nullptr;  // Set if the text is bound only to be printed.
  bool is_within_definition = false;          // An enclosing text is_definition_only().

  // Within a SECURITY DEFINER routine, its owner is the current role.
  std::optional<std::string> definer_role;
  // Who needs the privileges on the tables and views of the text, if not the session's role.
  std::optional<std::string> relation_role;
  std::optional<std::string> text_owner;  // Of the routine whose definition the text is.
  PathFrameId path_frame = session_path_frame;
  std::optional<SearchPath> routine_search_path;      // It replaces that of `catalog`.
  std::optional<SearchPath> unfiltered_routine_path;  // With the schemas that lack USAGE.
  ScopeAssumptions* assumptions = nullptr;  // Of the routine's statement that is being bound.
  bool has_sequence_access = false;         // For generated text: see SequenceCheck::none.
  bool is_in_volatile_routine = false;
  bool is_trigger = false;  // Its creator needed EXECUTE on the function, so its callers do not.
};

// Returns the key of `relation` in NameBindings::relations.
std::string get_binding_key(const PgQuery__RangeVar& relation, const SearchPath& path);

// Returns a built-in type. Throws Error for an unknown or unsupported one.
Type bind_type(const PgQuery__TypeName& type_name);

}  // namespace interlock::sql
