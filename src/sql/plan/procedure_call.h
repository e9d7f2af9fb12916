#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "sql/operators/operator.h"

namespace interlock::sql {

class LockedRowCheck;

// One SQL statement of a PL/pgSQL routine.
struct ProcedureStatement {
  OperatorPointer root;
  ColumnIds parameters;  // The variables that it reads.
  std::vector<std::uint32_t> subqueries;
  bool is_write = false;  // Its rows are those of an INSERT, UPDATE or DELETE.
  // If it queues exactly one operation, it has a first and a second row if that operation does.
  bool is_counted_at_site = false;
  bool has_limit_of_one = false;  // The exception: it has no second row.
  bool may_lock_rows = false;     // It reads or changes existing rows.
  // For a cursor or a loop with a locking clause, in a routine that writes, unless `is_lazy`.
  std::shared_ptr<const LockedRowCheck> locked_rows;
  bool prefetches_rows = false;  // It is the query of a FOR loop, without a cursor.
  // It is the query of a cursor or a loop, and each fetch computes its rows. The rest applies only
  // then.
  bool is_lazy = false;
  std::optional<std::uint32_t> index;             // As in logical::RoutineStatement.
  std::vector<std::uint32_t> routine_subqueries;  // A write between two fetches outdates these.
};

// True if the step's own expressions observe the clock, which must follow the earlier lock waits.
using ClockStepPredicate = absl::FunctionRef<bool(const procedure::Step&)>;

// Runs the procedure of `call`. A statement only queues its operations, and the routine waits for
// them when it first reads a variable that they set. So statements share a round until one depends
// on another. STRICT, and a following IF NOT FOUND THEN RAISE, are checked at the statement's site
// and need no wait, so COMMIT can join that round too. Only if `is_whole_statement`, the procedure
// may end its transaction.
OperatorPointer make_procedure_call(logical::Call call, std::vector<ProcedureStatement> statements,
                                    ClockStepPredicate is_clock_step, bool is_whole_statement);

}  // namespace interlock::sql
