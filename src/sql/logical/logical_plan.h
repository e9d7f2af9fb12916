#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/expression/aggregate.h"
#include "sql/expression/expression.h"
#include "sql/logical/procedure.h"

// What a statement computes, before any choice of index, site or join method.
//
// One execution has one array of values, its frame. The client's parameters are the first elements,
// and every other value has a ColumnId, which is its index there and unique in the statement. A
// node produces a row by setting its columns in the frame, so no expression is ever renumbered.
//
// ExpressionKind::column and ExpressionKind::parameter both index the frame. A parameter is
// constant while the query that mentions it runs: it is the client's, an argument of a routine, or
// one of Subquery::inputs. Conditions are lists of conjuncts, and are evaluated in order.
namespace interlock::sql {

struct ScopeAssumptions;
struct ScopeChanges;
struct SessionFunction;
struct VirtualTable;

using ColumnId = std::uint32_t;
using ColumnIds = std::vector<ColumnId>;

inline constexpr std::uint64_t no_row_limit = ~std::uint64_t{0};

struct ComputedColumn {
  ColumnId id = 0;
  Expression value;
};

enum class ConflictAction : std::uint8_t { fail = 0, do_nothing = 1, do_update = 2 };

// What a scan does about a row that another transaction has locked. The values are sent to sites.
enum class LockWait : std::uint8_t {
  wait = 0,
  skip = 1,
  fail = 2,
  peek = 3,  // As skip, but it locks nothing: the gateway claims the rows.
};

struct Assignment {
  std::uint32_t column = 0;  // A position in Table::columns.
  Expression value;          // Cast to the column's type.
};

// A table and the consecutive ids of all its columns, hidden ones included.
struct TableColumns {
  bool contains(ColumnId id) const { return id - first_column < table->columns.size(); }

  std::shared_ptr<const Table> table;
  ColumnId first_column = 0;
};

namespace logical {

inline constexpr double default_row_count = 1000;

// No input. The rows of a table, in any order. A Filter directly above it selects the index, the
// keys and the sites, and a Sort below a Limit may select the index too.
struct Scan : TableColumns {
  bool is_for_update = false;
  LockWait lock_wait = LockWait::wait;
  bool is_for_share = false;
  double row_count = default_row_count;  // Of the table; estimated only where it orders a join.
  // If set, it sees no write that follows the start of this statement. The client's is 0.
  std::optional<std::uint32_t> statement_index;
  bool needs_later_writes = false;  // It must see them, so it cannot share an operation with those.
  // It has a locking clause, and omits the rows that its own statement has changed.
  bool omits_changed_rows = false;
};

// No input. SELECT without FROM has one row and no columns.
struct Values {
  ColumnIds columns;
  std::vector<std::vector<Expression>> rows;
};

// No input. generate_series() over integers, or over timestamps with an interval as the step.
struct Series {
  ColumnId column = 0;
  Expression first;
  Expression last;
  Expression step;
};

// No input. The elements of `array`, as many in each row as it has `columns`; none if it is NULL.
struct Unnest {
  ColumnIds columns;
  Expression array;
};

// No input. The rows of a system view or, if `table` is null, those that COPY FROM received.
struct ExternalScan {
  const VirtualTable* table = nullptr;
  ColumnIds columns;
  bool is_in_volatile_routine = false;  // So it sees the schema changes of its calling statement.
};

// One input, whose order it keeps.
struct Filter {
  std::vector<Expression> conditions;
};

// One input, whose order and columns it keeps. Adds `columns` in order, so that one may use those
// before it. One that nothing uses is computed only if it is volatile.
struct Project {
  std::vector<ComputedColumn> columns;
};

enum class JoinKind : std::uint8_t { inner, left, full, semi, anti };

// Two inputs. The left one streams. The right one is searched by key if it is a Scan, below any
// Filter and Project nodes, with an index that suits `conditions`; otherwise it is hashed. A right
// input that uses columns of the left one (LATERAL) runs for each left row, and cannot be `full`.
// A semi or anti join has only the left columns. The rows are in no particular order.
struct Join {
  JoinKind kind = JoinKind::inner;
  std::vector<Expression> conditions;
};

// One input. A row for each distinct value of `keys`, or exactly one if there are none. It has
// only the columns of `keys` and `results`.
struct Group {
  std::vector<ComputedColumn> keys;
  std::vector<Aggregate> aggregates;
  ColumnIds results;  // One for each of `aggregates`.
};

// One input. Stable. SortKey::column is a ColumnId.
struct Sort {
  std::vector<SortKey> keys;
};

// One input, whose order it keeps. Nothing below it is evaluated for rows after the last that it
// returns, apart from the inputs of nodes that need all of theirs.
struct Limit {
  std::optional<Expression> count;  // Both are bigint, and NULL means none.
  std::optional<Expression> offset;
  ColumnIds tie_columns;  // WITH TIES: also the following rows that equal the last one in these.
};

// One sorted input. Keeps the first of each run of rows that are equal in `columns`: DISTINCT ON.
struct Unique {
  ColumnIds columns;
};

// UNION ALL of any number of inputs, in order. It has only `columns`.
struct Append {
  ColumnIds columns;
  std::vector<ColumnIds> input_columns;  // For each input, the source of each of `columns`.
};

// Any number of inputs, which advance together by one row. It has the columns of all, with NULL for
// those that have ended. Only for a gateway.
struct Zip {};

enum class WindowFunctionKind : std::uint8_t {
  aggregate,
  row_number,
  rank,
  dense_rank,
  percent_rank,
  cume_dist,
  ntile,
  lag,
  lead,
  first_value,
  last_value,
  nth_value,
};

struct WindowFunction {
  bool operator==(const WindowFunction&) const = default;

  ColumnId result = 0;
  WindowFunctionKind kind = WindowFunctionKind::aggregate;
  std::vector<Expression> arguments;
  std::optional<Aggregate> aggregate;
  std::uint32_t frame_options = 0;  // See window_frame.h.
  std::optional<Expression> start_offset;
  std::optional<Expression> end_offset;
};

// One input, sorted by `partition_columns` and then `order`. Keeps its order and columns.
struct Window {
  ColumnIds partition_columns;
  std::vector<SortKey> order;
  std::vector<WindowFunction> functions;
  Type order_type;  // Of the first column of `order`.
};

// Two inputs: a common table expression, and the query whose rows and columns this node returns.
// The first runs at most once, when a TableReference first needs it or, if `is_eager`, before the
// second. One that writes must be eager, and follows the second's write if nothing reads it.
struct With {
  std::uint32_t table_index = 0;  // Unique in the statement.
  ColumnIds columns;              // Of the first input.
  bool is_eager = false;
  bool is_materialized = false;  // It must not be inlined.
  std::vector<Type> types;       // Of `columns`, unless it is eager.
  // Each of its rows is computed when a reference first needs it, because a VOLATILE routine could
  // tell the difference. If it is eager, the rest follows the second input, which must be computed
  // when it starts. Only for a gateway.
  bool is_incremental = false;
};

// Two inputs. Returns the rows of the first, and then runs the second until it returns no new row.
// Inside the second, a TableReference to `table_index` reads the rows of the previous iteration.
struct Recursion : Append {
  std::uint32_t table_index = 0;
  bool is_distinct = false;
};

// No input. The rows of an enclosing With or Recursion.
struct TableReference {
  std::uint32_t table_index = 0;
  ColumnIds columns;  // One for each of that node's leading columns.
};

// How INSERT computes one row of its table.
struct RowTemplate {
  std::vector<Expression> columns;
  std::vector<std::uint32_t> identity_columns;  // These positions take their next value instead.
  std::vector<std::uint32_t> listed_columns;    // The positions in the statement's column list.
  bool follows_side_effects = false;            // Computing the input's row has some.
};

// The three writes produce each written row in their own TableColumns, and RETURNING is a Project
// above them.

// When a write stores its rows. Only a VOLATILE routine can tell the difference.
enum class WriteMode : std::uint8_t {
  batch,       // After it has read all of its input.
  row_by_row,  // Each before it reads the next row of its input.
  streaming,   // As row_by_row, and it also produces each row before it reads the next.
};

// With an input, the only template applies to each of its rows.
struct Insert : TableColumns {
  std::vector<RowTemplate> templates;
  ConflictAction conflict_action = ConflictAction::fail;
  std::vector<std::uint32_t> conflict_index_positions;  // As in ProgramDefinition.
  // For do_update. They see the existing row in this node's columns, and the proposed one from
  // `first_excluded_column`. Their subqueries must not depend on either.
  std::vector<Assignment> assignments;
  std::vector<Expression> conditions;
  ColumnId first_excluded_column = 0;
  WriteMode mode = WriteMode::batch;
  bool logs_keys = false;           // As in Modify.
  bool reports_whole_rows = false;  // For TriggerSource::upserted_row.
};

// UPDATE, or DELETE if there are no `assignments`. The one input contains the Scan, usually with
// is_for_update, that has the same TableColumns. A row that occurs twice is written once. The
// assignments see the input's row; the nodes above see it too, with the table's new values.
struct Modify : TableColumns {
  std::vector<Assignment> assignments;
  // Conditions on counters, which the write tests so that it can reserve them. Of the input rows
  // for one row of the table, it writes the first that satisfies them.
  std::vector<Expression> conditions;
  WriteMode mode = WriteMode::batch;  // With any other, there are no `conditions`.
  // A routine of the statement writes the table, so a row that differs from the input's is an
  // error.
  bool verifies_rows = false;
  // It is such a write of a routine, and may store a row unchanged (sql/plan/written_keys.h).
  bool logs_keys = false;
};

// What one call of a trigger runs for.
enum class TriggerSource : std::uint8_t {
  before_statement,
  written_row,   // The call uses the columns of the write.
  upserted_row,  // This and the next are changes that sites report (sql/execute/changed_rows.h).
  action_row,    // A foreign key's action has changed it.
  after_statement,
};

struct TriggerCall {
  TriggerSource source{};
  std::uint32_t event = 0;  // A bit of Trigger::type.
  // For a reported change: the columns of the old row, which those of the new one follow.
  TableColumns rows;
};

// The first input is a write, whose rows and columns it returns. The others are the triggers, apart
// from BEFORE row triggers. Those AFTER it run at the end of the statement, after its WITH queries
// and foreign keys.
struct Triggers {
  std::vector<TriggerCall> calls;  // One for each input after the first.
};

// One input, with the rows of a Modify's table. Omits those that another write of the statement has
// changed (sql/plan/written_keys.h).
struct UnwrittenRows : TableColumns {};

struct RoutineStatement {
  ColumnIds computed_outputs;  // They may fail, so they are computed even if nothing uses them.
  bool is_write = false;       // It writes or locks rows, other than through a routine.
  std::shared_ptr<ScopeAssumptions> assumptions;
  std::optional<std::uint32_t> index;  // Set if it is the Scan::statement_index of a scan.
  // The query of a cursor or a FOR loop, if it shows when its rows are computed.
  bool is_lazy_cursor = false;
};

// A call of a SQL routine. The inputs are the statements of its body, which run in order, and see
// `arguments` as parameters. It returns the rows and columns of the last one, or only its first row
// unless `returns_set`. Without `returns_rows` it returns one row with no columns instead.
struct Call {
  std::shared_ptr<const Routine> routine;  // Null for DO.
  std::vector<ComputedColumn> arguments;
  bool returns_rows = false;
  bool returns_set = false;
  // Unless `returns_set`: the columns of the row of NULLs that stands for an empty result.
  ColumnIds result_columns;
  bool is_volatile = false;  // Its statements see the earlier writes of the calling statement.
  // For PL/pgSQL. It decides which inputs run, and the rows have only `result_columns`.
  std::optional<procedure::Procedure> procedure;
  std::vector<RoutineStatement> statements;     // One for each input.
  std::optional<std::uint32_t> own_path_frame;  // See sql/logical/scope_changes.h.
  bool is_cacheable = false;  // Equal arguments give equal rows until the next write.
  bool is_in_from = false;    // Only then may one run serve several rows of an outer query.
};

}  // namespace logical

struct LogicalNode {
  template <typename Kind>
  const Kind* get_if() const {
    return std::get_if<Kind>(&operation);
  }
  template <typename Kind>
  Kind* get_if() {
    return std::get_if<Kind>(&operation);
  }

  std::variant<logical::Values, logical::Scan, logical::Series, logical::Unnest,
               logical::ExternalScan, logical::Filter, logical::Project, logical::Join,
               logical::Group, logical::Sort, logical::Limit, logical::Unique, logical::Append,
               logical::Window, logical::With, logical::Recursion, logical::TableReference,
               logical::Insert, logical::Modify, logical::Call, logical::Triggers,
               logical::UnwrittenRows, logical::Zip>
      operation;
  std::vector<LogicalNode> inputs;
};

enum class SubqueryUse : std::uint8_t {
  scalar,  // The value of `result` in the only row, or NULL. A second row is an error.
  exists,
  any,               // True if `result` is true for a row; otherwise NULL if it is NULL for one.
  session_function,  // Calls `function` with the arguments. There is no query.
};

// What an ExpressionKind::subquery evaluates, when and only if evaluation reaches it. The
// expression's `index` is a position in LogicalPlan::subqueries. Its `value` is true if the
// subquery is volatile, false if it is only declared so, and otherwise NULL. Its arguments are
// evaluated and stored in `inputs`, and the query uses no other column of the enclosing one. So a
// rewrite of the enclosing query need not look inside.
//
// A function call is a scalar subquery whose query is a logical::Call.
struct Subquery {
  SubqueryUse use = SubqueryUse::scalar;
  ColumnIds inputs;
  // For `any`: the last inputs are the left operands, which only `result` uses. If `result` is one
  // equality between them and the query's columns, the rows are hashed.
  std::uint32_t operand_count = 0;
  LogicalNode query;
  Expression result;
  const SessionFunction* function = nullptr;
  // A call runs each time if it is volatile. Any other subquery with no inputs but operands runs
  // once for each run of the enclosing query, even if it is volatile; give its expression no flag.
  bool is_call = false;
  bool is_site_lookup = false;  // See route_by_global_keys().
};

// What the triggers of a table add to one action of a foreign key.
struct ActionTriggers {
  // Unless empty, they replace those of make_action_assignments(), with the same numbering.
  std::vector<Assignment> assignments;
  bool reports_whole_rows = false;
};

// By ForeignKey::id, and whether the parent's row is deleted.
using ActionTriggerMap = std::map<std::pair<std::uint64_t, bool>, ActionTriggers>;

struct LogicalPlan {
  ColumnId allocate_columns(std::uint32_t count = 1) { return (frame_size += count) - count; }

  LogicalNode root;
  ColumnIds result_columns;  // Empty for a write without RETURNING.
  // An entry that no expression refers to is ignored. Several expressions may refer to one.
  std::vector<Subquery> subqueries;
  // The catalog rows of the routines and views that it uses. It is stale if one has changed.
  std::vector<KeyValue> definitions;
  // Likewise at cluster version 4, for the names that its search path has passed over.
  std::vector<KeyValue> name_checks;
  std::uint32_t frame_size = 0;  // Starts at the number of the client's parameters.
  ActionTriggerMap action_triggers;
  std::shared_ptr<const Catalog> catalog;
  std::shared_ptr<const ScopeChanges> scope_changes;  // Null if no routine can run after one.
  // A scan with statement_index 0 can follow a write of the plan, and not only one beside a cursor.
  bool reads_after_write = false;
  std::uint32_t statement_index_count = 1;  // Every statement_index is below it.
  bool is_nested = false;                   // See PrepareEnvironment.
  bool is_staged = false;                   // Likewise.
  std::string_view version_5_feature;  // If not empty, a type or function that needs that version.
};

// True if `node` is a Call whose procedure is_late.
bool is_late_call(const LogicalNode& node);

// Visits the roots of the node's own expressions.
void visit_expressions(LogicalNode& node, absl::FunctionRef<void(Expression&)> visitor);
void visit_expressions(const LogicalNode& node, absl::FunctionRef<void(const Expression&)> visitor);
// Visits the columns that the node itself reads, other than through an expression.
void visit_read_columns(const LogicalNode& node, absl::FunctionRef<void(ColumnId)> visitor);
// Visits the columns that the node itself sets.
void visit_defined_columns(const LogicalNode& node, absl::FunctionRef<void(ColumnId)> visitor);
// Returns the columns that the nodes above `node` may use.
ColumnIds get_output_columns(const LogicalNode& node);

}  // namespace interlock::sql
