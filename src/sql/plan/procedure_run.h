#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "sql/operators/spool.h"
#include "sql/plan/execution.h"
#include "sql/plan/late_plan.h"
#include "sql/plan/procedure_call.h"
#include "sql/plan/routine_cursor.h"

namespace interlock::sql {

using ClockSteps = absl::flat_hash_set<const procedure::Step*>;

struct CompiledProcedure {
  logical::Call call;
  std::vector<ProcedureStatement> statements;
  bool is_whole_statement = false;
  ClockSteps clock_steps;
};

// One execution of a procedure: a routine, or one of its late statements.
class ProcedureRun {
 public:
  ProcedureRun(Frame& frame, const CompiledProcedure& compiled)
      : execution_(Execution::from(frame)),
        call_(compiled.call),
        procedure_(*call_.procedure),
        statements_(compiled.statements),
        clock_steps_(compiled.clock_steps),
        is_whole_statement_(compiled.is_whole_statement),
        rows_(frame) {}

  // Runs all steps, but leaves the last statements pending. Returns what finish_call() then does.
  Continuation start_call();
  bool finish_call(RowConsumer consumer);

 private:
  using Step = procedure::Step;
  using StepKind = procedure::StepKind;
  using Variable = procedure::Variable;

  // A statement whose operations are queued, and whose result can raise no error.
  struct PendingQuery {
    const Step* step = nullptr;
    absl::InlinedVector<Variable, 6> targets;  // Those that no later step has set.
    Row parameters;  // Their values when it started, once a later step has set one of them.
  };

  struct OpenCursor {
    const Step* step = nullptr;
    std::shared_ptr<LatePlan> late_plan;  // That of `step`, if any. Its end closes the cursor.
    std::unique_ptr<RoutineCursor> rows;
    std::uint64_t number = 0;  // In the order of opening.
  };

  std::optional<Error> catch_error(absl::FunctionRef<void()> action);
  const Step* run_steps(std::span<const Step> steps);
  const Step* run_step(const Step& step);
  const Step* run_late_statement(const Step& step);
  Row evaluate_values(const Step& step);
  void finish_pending_queries();
  bool run_iteration(const Step& loop, const Step*& jump);
  void note_unknown_values(const Step& step);
  bool uses_unknown_value(const Step& step) const;
  const Step* run_both_branches(const Step& branch);
  const Step* run_protected(const Step& block);
  void end_transaction(bool should_commit);
  Error make_error(const Step& step);
  void raise_message(const Step& step);
  void wait_for_locks_before(const Step& step);
  std::unique_ptr<RoutineCursor> open_cursor(const Step& step);
  void run_cursor_step(const Step& step);
  const Step* run_query_loop(const Step& loop);

  // Defined in procedure_queries.cc.
  void wait_for_variables(const Expression& expression);
  Value evaluate(const Expression& expression);
  void assign_values(const Step& step);
  bool update_in_place(Variable variable, const Expression& value);
  bool collect_suffix(Variable variable, const Expression& value, std::string& suffix);
  void prepare_assignment(Variable variable);
  void save_parameters(Variable changed_variable);
  void set_variable(Variable variable, Value value);
  std::vector<PendingQuery>::iterator find_pending(Variable variable);
  void wait_for_variable(Variable variable);
  void prepare_statement(const Step& step);
  Continuation start_statement(const Step& step);
  void finish_protected_statement();
  void start_query(const Step& step, const Step* next_step);
  std::optional<Error> find_guard_error(const PendingQuery& query, const Step* next_step);
  void finish_pending(std::vector<PendingQuery>::iterator position);
  void finish_query(PendingQuery& query);

  Execution& execution_;
  const logical::Call& call_;
  const procedure::Procedure& procedure_;
  std::span<const ProcedureStatement> statements_;
  const ClockSteps& clock_steps_;
  const bool is_whole_statement_;
  std::vector<PendingQuery> pending_;
  absl::flat_hash_map<Variable, OpenCursor> cursors_;
  std::uint64_t opened_cursor_count_ = 0;
  const Step* last_assignment_ = nullptr;  // Of RETURN. finish_call() runs it.
  Continuation last_work_{};               // Of last_assignment_.
  Spool rows_;                             // Of a routine that returns a set.
  ProcedureRun* routine_ = this;           // It has the cursors, rows and records.
  std::shared_ptr<LatePlan> late_plan_;    // Set for a late statement.
  std::unique_ptr<Step> late_jump_;        // The last jump out of a late statement.
  RecordValues records_;
  int protected_depth_ = 0;                   // The number of enclosing blocks with handlers.
  std::vector<RoutineCursor*> loop_cursors_;  // Of the enclosing loops.
  int writing_loop_depth_ = 0;  // The number of enclosing loops whose queries write or lock.

  // Only for the dry run.
  absl::flat_hash_set<Variable> unknown_variables_;
  std::size_t uncertain_jump_count_ = 0;
  std::size_t dry_iteration_count_ = 0;
};

}  // namespace interlock::sql
