#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/expression/expression.h"
#include "sql/logical/scope_changes.h"

namespace interlock::sql {

// Predicts the search path of each path frame while one statement is bound, with its routines. It
// assumes that scope changes run in the order of their binding.
class ScopePredictor {
 public:
  PathFrameId add_frame(PathFrame frame);
  // Registers set_config(`name`, `value`, ...). Returns its index, unless it is no scope change.
  std::optional<std::size_t> add_change(PathFrameId frame, const Expression& name,
                                        const Expression& value);

  // Calls `bind_body` for code that may not run. Its changes are predicted only within it.
  void bind_conditionally(absl::FunctionRef<void()> bind_body);

  // Registers the start of a routine's statement.
  ScopePoint add_statement();

  // Returns the value of search_path, or nullopt for the one with which the statement starts.
  std::optional<std::string> get_setting(PathFrameId frame) const;
  // As get_setting(), for the schemas. `definer_role` is that of BindContext. Only
  // `is_filtered` skips the schemas that the role may not use.
  std::optional<SearchPath> get_search_path(PathFrameId frame, const Catalog& catalog,
                                            const std::optional<std::string>& definer_role,
                                            bool is_filtered) const;

  ScopeChanges& get_changes() { return changes_; }

 private:
  struct Prediction {
    std::optional<std::string> setting;
    bool is_uncertain = false;
  };

  // Returns false if no execution has observed `point`.
  bool apply_observation(ScopePoint point);

  ScopeChanges changes_;
  std::size_t statement_count_ = 0;
  std::map<PathFrameId, Prediction> predictions_;  // For the frames that a change has reached.
  std::optional<std::string> role_schema_;
  std::vector<std::string> unusable_schemas_;  // Set with role_schema_.
};

}  // namespace interlock::sql
