#pragma once

#include <functional>
#include <vector>

#include "sql/logical/node_builder.h"
#include "sql/operators/operator.h"

// The operators that need the session, or that run whole statements.
namespace interlock::sql {

class Execution;

OperatorPointer make_external_scan(logical::ExternalScan scan, const ColumnSet& needed_columns);
// Reads the rows for the later scans of `table`, which then miss the transaction's schema changes.
void preload_catalog_table(Execution& execution, const VirtualTable& table);

Value call_session_function(const SessionFunction& function, Frame& frame, Row arguments);

// Where rows are depends on the parameters, so each start chooses: `preferred` if `can_run` is
// true.
OperatorPointer make_choice(std::function<bool(Frame&)> can_run, OperatorPointer preferred,
                            OperatorPointer alternative);

// `eager` computes subqueries before any row needs them. If one of those fails, `lazy` runs
// instead, so that only a row which reaches the subquery raises its error. They must have no side
// effects.
OperatorPointer make_subquery_fallback(OperatorPointer eager, OperatorPointer lazy);

struct MaterializationPlan {
  ColumnIds columns;
  std::optional<ColumnId> row_bound;  // See Demand.
  // If set, the rows are computed again only after a write, or for other values of these columns.
  std::optional<ColumnIds> cache_key;
};

// Computes the rows of `input` when it starts.
OperatorPointer add_materialization(OperatorPointer input, MaterializationPlan plan);

// Computes `value`, a subquery, before it starts `input`. If that fails, `error` gets the error as
// the argument of raise_error_function_name, and otherwise NULL.
OperatorPointer make_guarded_subquery(OperatorPointer input, ComputedColumn value, ColumnId error);
// Returns an expression that raises `error` unless that is NULL, and otherwise is `value`.
Expression make_guarded_value(const Expression& value, const Expression& error);

struct CallPlan {
  logical::Call call;
  std::vector<OperatorPointer> statements;  // Those whose rows nothing needs.
  OperatorPointer last_statement;           // If the routine returns rows.
  std::vector<std::uint32_t> subqueries;    // Of the body.
  // Set if `last_statement` must run to its end, however few rows the caller reads.
  std::optional<ColumnIds> materialized_columns;
  bool defers_error = false;   // Its error is raised only if the caller reads all rows before it.
  bool may_lock_rows = false;  // A statement reads or changes existing rows.
};

// A write whose rows nothing needs only queues its operations, so the statements of the body share
// a round, as those of a batch do.
OperatorPointer make_routine_call(CallPlan plan);

}  // namespace interlock::sql
