#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "sql/bind/system_objects.h"
#include "sql/catalog/catalog.h"
#include "sql/parse/parser.h"
#include "sql/plan/statement_context.h"
#include "sql/rewrite/index_constants.h"
#include "sql/rewrite/rewrite.h"
#include "sql/types/value.h"

namespace interlock::sql {

struct PlanNames;
struct PlanPrivileges;
struct QueryParameters;
struct StagedInsert;

enum class StatementEffect {
  read,
  write,  // Refused in a read-only transaction. Includes SELECT FOR UPDATE.
  // It must not be cached: prepare it for each execution, against a
  // freshly loaded catalog. Later statements are prepared only after it has ended.
  schema_change,
};

struct StatementDescription {
  // The command tag without its row count, such as "SELECT", "INSERT 0" or "CREATE TABLE".
  std::string command;
  bool has_row_count = false;  // The tag ends with StatementResult::row_count.
  StatementEffect effect = StatementEffect::read;
  std::vector<Type> parameter_types;
  bool returns_rows = false;  // Describe gives RowDescription rather than NoData.
  std::vector<ResultColumn> columns;
  std::vector<ColumnOrigin> column_origins;    // Empty, or one for each of `columns`.
  std::shared_ptr<PlanPrivileges> privileges;  // Null if it needs none.
  std::shared_ptr<const PlanNames> names;      // PrepareEnvironment::names.
  std::vector<std::uint64_t> read_table_ids;   // Of a SELECT.
  std::vector<IndexConstant> index_constants;
  // For PrepareEnvironment::is_staged. If it is null, the plan must not be executed.
  std::shared_ptr<const StagedInsert> staged_insert;

  // These refine StatementEffect::write.
  bool changes_rows = false;  // A query that does more than lock rows.
  // A read-only transaction may run it, and gets an error only if it reaches a write.
  bool writes_only_in_routines = false;
  // A late routine may change the schema, if the session runs the statement as a schema change.
  bool may_change_schema = false;
  bool writes_for_each_row = false;  // A query that calls a writing function for its rows.
  // A query without a write that has side effects or `has_routine_reads`. Its cursor computes no
  // row before the client fetches it.
  bool pauses_before_rows = false;
  bool has_routine_reads = false;     // See TreeSummary.
  bool has_fallible_outputs = false;  // Of a query without a write.
  // A query without a write that has a locking clause. From cluster version 5, its cursor locks its
  // rows when it opens, unless it `pauses_before_rows`, and then pauses too.
  bool has_locked_rows = false;
  bool is_internal = false;  // The client did not send it, and gets no result.
};

struct StatementResult {
  std::uint64_t row_count = 0;
  RowPage rows;
  // For a cursor: the error of the row after `rows`, which only fetching that row reports.
  std::shared_ptr<const Error> next_row_error;
  std::string_view
      tag;  // A literal. Unless it is empty, it replaces the description's command tag.
};

// A prepared statement. Any number of sessions of one gateway thread may execute it at once.
class Statement {
 public:
  virtual ~Statement() = default;

  const StatementDescription& get_description() const { return description_; }

  // `parameters` has one value of each of the description's parameter_types. The statement and
  // `context` outlive the task. The task throws Error; stale_catalog means that the statement must
  // be prepared again. It may end without running any round.
  virtual Task<StatementResult> execute(StatementContext& context, Row parameters) const = 0;

  // An alternative to execute() that keeps no state during the round. `operations` stays empty
  // unless the statement is exactly one round. Its row count is the sum of theirs, and if it
  // returns rows, those are the data of the only operation. Throws Error.
  virtual void build_single_round(StatementContext& /*context*/, std::span<Value> /*parameters*/,
                                  SiteOperations& /*operations*/) const {}
  // Returns the operation that the home site must run before such a round, or null. It fails with
  // stale_catalog if a routine or view has changed since planning.
  virtual const kv::Operation* get_definition_check() const { return nullptr; }

  // Does the work that the first execution would otherwise do without a pause. Other sessions may
  // use the statement at its checkpoints. Throws Error.
  virtual void precompile_plan(ClusterVersion /*version*/, const SiteMap& /*sites*/) const {}

 protected:
  StatementDescription description_;
};

// The rows of its table to which a partitioned statement is applied.
struct TargetRange {
  std::uint64_t table_id = 0;
  Expression condition;  // Over the positions of the table's columns.
  bool is_partition =
      false;  // The statement also runs for the other ranges, and once for each row.
};

struct PrepareEnvironment {
  std::shared_ptr<const Catalog> catalog;
  const SystemObjects* system_objects = nullptr;
  RowCountEstimator estimate_row_count;  // Called only while the statement is prepared.
  // Who runs the statement. A schema change needs it; other plans without it are for every role.
  std::optional<std::string> role;
  // For a schema change: runs a statement on roles, owners or privileges as a part of it, and
  // returns the resulting catalog.
  std::function<Task<Catalog>(StatementContext&, ParsedStatement)> run_access_statement;
  // For a late statement: throws Error unless the session has these.
  std::function<void(const PlanPrivileges&)> check_privileges;
  bool is_nested = false;  // It is a step of a schema change, which continues afterwards.
  bool checks_function_bodies = true;  // The setting check_function_bodies.
  // If not null, literals that depend on the time zone or the time are converted once, with this.
  const Environment* literal_environment = nullptr;
  // If not null, it receives the look-ups of the plan, even if planning fails.
  std::shared_ptr<PlanNames> names;
  // The text names only built-in objects, so the plan keeps `names` only if it needs a privilege.
  // A user's routine may overload a built-in function.
  bool has_only_builtin_names = false;
  std::optional<TargetRange> target_range;
  // For CREATE TABLE AS, and for the plan of its query, in place of declared parameter types.
  std::shared_ptr<QueryParameters> query_parameters;
  bool is_staged = false;  // See plan/staged_insert.h.
};

// Returns the greatest n of a $n in `text`, or 0. Throws Error.
std::size_t count_parameters(std::string_view text);

// Binds and plans SELECT, INSERT, UPDATE, DELETE, CALL or EXPLAIN. A declared parameter type
// that is unknown or missing is inferred. Throws Error: 0A000 for an unsupported construct.
std::shared_ptr<const Statement> prepare_statement(const ParsedStatement& parsed,
                                                   const PrepareEnvironment& environment,
                                                   std::span<const Type> declared_types);

// Returns the target of COPY FROM: an INSERT that takes its rows as one flat parameter list.
// parameter_types describes one row, and `columns` names its columns; execute() accepts any number
// of rows, concatenated. A row without columns is one NULL. It applies defaults, type modifiers and
// constraints.
std::shared_ptr<const Statement> prepare_copy_from(const PgQuery__CopyStmt& copy,
                                                   const ParsedStatement& parsed,
                                                   const PrepareEnvironment& environment);

// Returns the source of COPY TO: a SELECT of the table's columns, or the enclosed query.
std::shared_ptr<const Statement> prepare_copy_to(const PgQuery__CopyStmt& copy,
                                                 const ParsedStatement& parsed,
                                                 const PrepareEnvironment& environment);

}  // namespace interlock::sql
