#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"

namespace interlock::sql {
struct LateStatement;  // See sql/bind/late_binding.h.
struct RecordLayout;
}  // namespace interlock::sql

// The control flow of a PL/pgSQL routine. Its variables are elements of the frame, which
// expressions read as parameters. Its SQL statements are the inputs of its logical::Call, and so
// are all subqueries: the expressions here contain none.
namespace interlock::sql::procedure {

using Variable = std::uint32_t;

// The parts of an error, by their options in RAISE.
inline constexpr auto error_fields = std::to_array<std::string_view>(
    {"errcode", "message", "detail", "hint", "table", "column", "constraint"});

enum class StepKind {
  assign,  // Sets each of `targets` to that of `values`.
  // Runs the statement at `index`. Sets `targets` from its first row, or to NULL.
  query,
  query_loop,   // As `query`, and runs `body` for each row.
  branch,       // Runs `body` if values[0] is true, otherwise `alternatives`.
  loop,         // Repeats `body` until a jump leaves it, and then runs `alternatives`.
  open_cursor,  // Opens `cursor` for the statement at `index`.
  fetch_row,  // Sets the `targets` of the step that opened `cursor` from its next row, or to NULL.
  close_cursor,
  // Runs `body`. After an error it undoes the writes, stores the error_fields in `targets`, and
  // runs the first of `alternatives` that has the error among its `conditions`.
  block,
  exit,         // Leaves the enclosing loop or block with the same `label`.
  next,         // Ends the iteration of the enclosing loop with the same `label`.
  finish,       // As `assign`, and ends the routine.
  return_row,   // Adds `values` to the rows of a routine that returns a set.
  raise_error,  // `values` are the error_fields.
  send_notice,
  send_warning,
  commit,
  rollback,
  // Binds `late_statement`, which gets `values`, and runs its steps. They may use any variable.
  bind_late,
  // Keeps `values`, which have `layout`, as the fields of the record `cursor` for later bind_late.
  store_record,
};

struct Step {
  StepKind kind = StepKind::block;
  std::vector<Variable> targets;
  std::vector<Expression> values;
  std::vector<Step> body;
  std::vector<Step> alternatives;
  std::uint32_t label = 0;
  Variable cursor = 0;
  // SQLSTATEs. One that ends in 000 stands for its class, and an empty one for OTHERS.
  std::vector<std::string> conditions;

  // For the kinds that run a statement.
  std::size_t index = 0;
  std::vector<std::uint32_t> columns;  // Those that `targets` receive.
  bool sets_status = false;            // It sets Procedure::found and Procedure::row_count.
  bool needs_row = false;              // No row is an error.
  bool refuses_second_row = false;
  bool runs_to_end = false;     // It also computes the rows after those that it needs.
  bool keeps_targets = false;   // A loop without rows does not set its `targets` to NULL.
  bool is_cursor_loop = false;  // A FOR loop over a cursor variable.

  std::shared_ptr<const LateStatement> late_statement;
  std::shared_ptr<const RecordLayout> layout;
};

struct Procedure {
  Step block;
  std::vector<Variable> variables;  // Besides the arguments. Each starts as NULL.
  Variable found = 0;
  Variable row_count = 0;
  bool is_late =
      false;  // It has a bind_late, and so may read any table. If VOLATILE, it may write any.
};

// Visits `step` and the steps inside it.
template <typename StepType, typename Visitor>
void visit_steps(StepType& step, const Visitor& visitor) {
  visitor(step);
  for (StepType& inner : step.body) visit_steps(inner, visitor);
  for (StepType& inner : step.alternatives) visit_steps(inner, visitor);
}

// True if it is_late, sends a notice, sets a savepoint or ends a transaction, so that it must run
// exactly when it is called.
bool has_side_effects(const Procedure& procedure);

// True if it has COMMIT or ROLLBACK.
bool ends_transactions(const Procedure& procedure);

// Returns the SQLSTATE that `text` is, or whose condition name it is.
std::optional<std::string> find_sqlstate(std::string_view text);
// Likewise, but throws Error (42704) for an unknown name.
std::string resolve_condition(std::string_view text);

}  // namespace interlock::sql::procedure
