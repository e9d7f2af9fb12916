#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sql/execute/changed_rows.h"
#include "sql/plan/foreign_key_plan.h"

namespace interlock::sql {

// For each changed row of a parent, PostgreSQL takes the foreign keys in the order of their
// creation. So the check of one key is a *precondition* of a later key's action on the same child.
//
// The order of the parent's rows is undefined, so a statement fails only if it would in every
// order: an action waits while its precondition is false, and the other rows' actions may make that
// true. The methods that take an Execution wait for a round, and throw Error.
class ActionPreconditions {
 public:
  // Notes that `change` removes a key of `check`, before `action` handles that row. Returns the
  // memory that this takes.
  std::size_t add_precondition(const ForeignKeyPlan& check, const ForeignKeyPlan& action,
                               const ChangedRow& change);

  // Removes those that are true by now, and those of a NO ACTION key that is deferred.
  void remove_satisfied(Execution& execution,
                        absl::FunctionRef<bool(const ForeignKey&)> is_deferred);
  // True if `action` must wait, for the parent's old key `encoded_key`. As of remove_satisfied().
  bool is_blocked(const ForeignKeyPlan& action, const std::string& encoded_key) const {
    return blocked_keys_.contains({&action, encoded_key});
  }
  // Fails unless the parents have regained the keys that are still referenced, and removes all.
  void verify_remaining(Execution& execution);

 private:
  struct Precondition {
    const ForeignKeyPlan* check = nullptr;
    bool is_restricted = false;  // Otherwise it is NO ACTION.
    Row check_key;
    const ForeignKeyPlan* action = nullptr;
    std::string action_key;  // Encoded.
  };

  std::vector<Precondition> preconditions_;
  std::set<std::pair<const ForeignKeyPlan*, std::string>> blocked_keys_;
};

}  // namespace interlock::sql
