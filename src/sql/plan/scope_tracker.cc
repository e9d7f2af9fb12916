#include "sql/plan/scope_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/ascii.h"
#include "sql/catalog/name_reads.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/parse/nodes.h"
#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

Task<SessionScope> read_session_scope(StatementContext& context) {
  co_return context.get_session_scope();
}

Error make_late_change_error(const std::string& setting) {
  Error error(error_code::feature_not_supported,
              fmt::format("a statement of a routine was bound for another search_path than \"{}\"",
                          setting));
  error.detail =
      "A routine can set a computed or conditional search_path only before the calling statement "
      "has written, "
      "used a sequence, or sent a row or a notice, and to one value for each call of set_config() "
      "in its text.";
  error.hint = "Qualify the names, or set search_path in a statement of its own.";
  return error;
}

}  // namespace

ScopeTracker::ScopeTracker(Execution& execution, std::shared_ptr<const ScopeChanges> plan,
                           SessionScope session, bool can_repeat)
    : execution_(execution),
      plan_(std::move(plan)),
      session_(std::move(session)),
      initial_role_(session_.role),
      checked_catalog_(session_.catalog),
      can_repeat_(can_repeat) {}

Value ScopeTracker::apply_change(const SessionFunction& function, Row arguments) {
  const auto index = static_cast<std::size_t>(arguments.back().get_integer());
  const bool is_search_path =
      !arguments[0].is_null() && equals_ignoring_case(arguments[0].get_string(), "search_path");
  std::vector<PathFrameId> frames;
  bool reaches_session = true;
  for (PathFrameId frame = plan_->changes[index];
       is_search_path && reaches_session && frame != session_path_frame;
       frame = plan_->frames[frame].caller) {
    frames.push_back(frame);
    reaches_session = !plan_->frames[frame].is_restored || !arguments[2].is_true();
  }
  Value result = arguments[1];
  if (reaches_session) {
    result = execution_.get_from_context<Value>([&](StatementContext& context) {
      return context.call_session_function(function, arguments);
    });
    read_session();
  } else {
    refuse_if(result.is_null(), "resetting search_path in a routine with SET search_path");
    if (!parse_identifier_list(result.get_string())) {
      throw_error(error_code::invalid_parameter_value,
                  R"(invalid value for parameter "search_path": "{}")", result.get_string());
    }
  }
  for (const PathFrameId frame : frames) search_paths_[frame] = result.get_string();

  if (!record_observation({index}, plan_->changes[index])) return result;
  // A later statement may have been replaced by an error that this change makes wrong.
  if (index < plan_->effective_count) try_repetition(index + 1);
  return result;
}

void ScopeTracker::check_routine_objects() {
  // Another session's change makes the plan stale instead.
  if (execution_.utility_statement_count == 0 || session_.catalog == checked_catalog_) return;
  for (const auto& [kind, stored_name] : plan_->routine_objects) {
    if (compare_object(kind, stored_name, *checked_catalog_, *session_.catalog) == NameChange::none)
      continue;
    execution_.has_outdated_binding = true;
    Error error(error_code::feature_not_supported,
                fmt::format("calling a routine after the same statement has changed \"{}\", which "
                            "its routines use, is not supported",
                            stored_name));
    error.hint = "Make the calls in separate statements.";
    throw std::move(error);
  }
  checked_catalog_ = session_.catalog;
}

void ScopeTracker::check_statement(const ScopeAssumptions& assumptions) {
  std::optional<Error> error = find_mismatch(assumptions);
  if (error || plan_->observed.contains(assumptions.point))
    record_observation(assumptions.point, assumptions.frame);
  if (error) {
    execution_.has_outdated_binding = true;
    try_repetition(assumptions.point.change_count);
    throw std::move(*error);
  }
  // The session has checked the first plan, for the role with which the statement started.
  if (plan_->observed.empty() && session_.role == initial_role_) return;
  for (const RequiredPrivilege& required : assumptions.privileges)
    RolePrivileges(*session_.catalog, required.role.value_or(session_.role))
        .check_privilege(required);
}

void ScopeTracker::end_savepoint(bool rolls_back) {
  if (rolls_back) {
    search_paths_ = std::move(saved_search_paths_.back());
    read_session();
  }
  saved_search_paths_.pop_back();
}

const std::string& ScopeTracker::get_setting(PathFrameId frame) const {
  if (frame == session_path_frame) return session_.search_path;
  const auto entry = search_paths_.find(frame);
  return entry != search_paths_.end() ? entry->second : plan_->frames[frame].initial_setting;
}

bool ScopeTracker::record_observation(ScopePoint point, PathFrameId frame) {
  const auto [entry, is_new] = observed_.try_emplace(point);
  if (!is_new) return false;
  entry->second.role_schema = session_.catalog->get_role_schemas().current_role;
  entry->second.unusable_schemas = list_unusable_schemas(*session_.catalog, session_.role);
  for (;; frame = plan_->frames[frame].caller) {
    entry->second.search_paths[frame] = get_setting(frame);
    if (frame == session_path_frame) return true;
  }
}

void ScopeTracker::read_session() {
  session_ = execution_.get_from_context<SessionScope>(read_session_scope);
}

std::optional<Error> ScopeTracker::find_mismatch(const ScopeAssumptions& assumptions) const {
  const Catalog& catalog = *session_.catalog;
  const std::string& setting = get_setting(assumptions.frame);
  if (assumptions.search_path.value_or(setting) != setting) return make_late_change_error(setting);
  SearchPath path = catalog.resolve_search_path(
      setting, get_role_schema(catalog.get_role_schemas(), assumptions.definer_role));
  remove_unusable_schemas(catalog, assumptions.definer_role.value_or(session_.role), path);
  if (assumptions.definer_role) path = make_definer_path(std::move(path));
  for (const auto& [kind, name, stored_name] : assumptions.names) {
    if (catalog.resolve_name(kind, {"", name}, path) != stored_name)
      return make_late_change_error(setting);
  }
  return std::nullopt;
}

void ScopeTracker::try_repetition(std::size_t change_count) {
  if (!can_repeat_ || !execution_.is_repeatable) return;
  ObservedScopes observed = observed_;
  for (std::size_t index = 0; index < change_count; ++index) observed.try_emplace({index});
  if (std::ranges::all_of(observed, [&](const auto& entry) {
        const auto planned = plan_->observed.find(entry.first);
        return planned != plan_->observed.end() && planned->second == entry.second;
      })) {
    return;
  }
  observed_ = std::move(observed);
  execution_.has_outdated_binding = needs_repetition_ = true;
  throw Error(error_code::internal_error, "the statement must be bound again");
}

}  // namespace interlock::sql
