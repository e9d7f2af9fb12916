#include "sql/plan/action_preconditions.h"

#include <map>
#include <optional>

#include "sql/logical/referential_action.h"

namespace interlock::sql {

std::size_t ActionPreconditions::add_precondition(const ForeignKeyPlan& check,
                                                  const ForeignKeyPlan& action,
                                                  const ChangedRow& change) {
  const bool is_delete = change.new_row.empty();
  if (has_action(check.definition, is_delete) || !has_action(action.definition, is_delete))
    return 0;
  std::optional<Row> check_key = extract_key(change.old_row, check.definition.parent_columns);
  const std::optional<Row> action_key =
      extract_key(change.old_row, action.definition.parent_columns);
  if (!check_key || !action_key) return 0;
  const ReferentialAction rule =
      is_delete ? check.definition.delete_action : check.definition.update_action;
  const Precondition& added = preconditions_.emplace_back(
      Precondition{&check, rule == ReferentialAction::restrict, std::move(*check_key), &action,
                   encode_key_values(*action_key)});
  return 2 * (sizeof(added) + estimate_row_bytes(added.check_key) + added.action_key.size());
}

void ActionPreconditions::remove_satisfied(Execution& execution,
                                           absl::FunctionRef<bool(const ForeignKey&)> is_deferred) {
  struct Lookup {
    const ForeignKeyPlan* check = nullptr;
    bool is_deferred = false;
    KeySet keys;
  };
  std::map<std::uint64_t, Lookup> lookups;  // By ForeignKey::id.
  for (const Precondition& precondition : preconditions_) {
    const ForeignKey& definition = precondition.check->definition;
    Lookup& lookup = lookups[definition.id];
    if (lookup.check == nullptr) lookup = {precondition.check, is_deferred(definition)};
    if (precondition.is_restricted || !lookup.is_deferred)
      add_key(lookup.keys, precondition.check_key);
  }
  for (auto& [id, lookup] : lookups)
    lookup.keys = lookup.check->find_referenced_keys(execution, lookup.keys);
  std::erase_if(preconditions_, [&](const Precondition& precondition) {
    const Lookup& lookup = lookups.at(precondition.check->definition.id);
    return (lookup.is_deferred && !precondition.is_restricted) ||
           !lookup.keys.contains(encode_key_values(precondition.check_key));
  });
  blocked_keys_.clear();
  for (const Precondition& precondition : preconditions_)
    blocked_keys_.emplace(precondition.action, precondition.action_key);
}

void ActionPreconditions::verify_remaining(Execution& execution) {
  // By ForeignKey::id and Precondition::is_restricted.
  std::map<std::pair<std::uint64_t, bool>, std::pair<const ForeignKeyPlan*, KeySet>> checks;
  for (Precondition& precondition : std::exchange(preconditions_, {})) {
    auto& [check, keys] = checks[{precondition.check->definition.id, precondition.is_restricted}];
    check = precondition.check;
    add_key(keys, std::move(precondition.check_key));
  }
  for (auto& [identity, entry] : checks) {
    auto& [check, keys] = entry;
    identity.second ? check->verify_unreferenced(execution, keys, /*is_removal=*/true)
                    : check->verify_keys(execution, std::move(keys), /*is_removal=*/true);
  }
}

}  // namespace interlock::sql
