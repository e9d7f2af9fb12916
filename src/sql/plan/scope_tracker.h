#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/logical/scope_changes.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

class Execution;

// Follows the scope changes of one execution, so that no statement of a routine runs with the names
// of another search path or the privileges of another role. Its methods run on the fiber, and throw
// Error.
//
// If the binder's prediction was wrong and the execution has had no effect, it ends the execution,
// to be repeated with a plan for get_observations(). After an effect the statement fails.
class ScopeTracker {
 public:
  // `execution` outlives the tracker.
  ScopeTracker(Execution& execution, std::shared_ptr<const ScopeChanges> plan, SessionScope session,
               bool can_repeat);

  // Calls `function`, which is set_config(), for the scope change whose index is the last argument.
  Value apply_change(const SessionFunction& function, Row arguments);
  // Precedes each call of a routine that has the path frame `frame`.
  void enter_frame(PathFrameId frame) { search_paths_.erase(frame); }
  // Precedes each call of a routine. It fails if a late routine has changed what the plan has
  // bound.
  void check_routine_objects();
  void check_statement(const ScopeAssumptions& assumptions);

  void add_savepoint() { saved_search_paths_.push_back(search_paths_); }
  void end_savepoint(bool rolls_back);

  void read_session();  // Follows anything else that may have changed the session's scope.

  bool needs_repetition() const { return needs_repetition_; }
  const ObservedScopes& get_observations() const { return observed_; }

 private:
  const std::string& get_setting(PathFrameId frame) const;
  // Returns false if it has recorded `point` before.
  bool record_observation(ScopePoint point, PathFrameId frame);
  // Returns the error for a statement whose names are not those of the current search path.
  std::optional<Error> find_mismatch(const ScopeAssumptions& assumptions) const;
  // Ends the execution if a new plan would differ in the first `change_count` changes.
  void try_repetition(std::size_t change_count);

  Execution& execution_;
  std::shared_ptr<const ScopeChanges> plan_;
  SessionScope session_;
  const std::string initial_role_;
  std::shared_ptr<const Catalog> checked_catalog_;   // By check_routine_objects().
  std::map<PathFrameId, std::string> search_paths_;  // Those of routines' frames that have changed.
  std::vector<std::map<PathFrameId, std::string>> saved_search_paths_;
  ObservedScopes observed_;  // Each is from the first time that its point was reached.
  const bool can_repeat_;
  bool needs_repetition_ = false;
};

}  // namespace interlock::sql
