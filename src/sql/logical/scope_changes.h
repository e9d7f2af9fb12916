#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/access.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/role_privileges.h"

// A routine's statements are bound before it runs, but set_config() can change the search path or
// the role between two of them. Such a call is a *scope change*. The binder predicts its effect,
// and an execution verifies the prediction before each statement; see sql/plan/scope_tracker.h.
//
// The session, and each call of a routine that has its own search path, has a *path frame*.
namespace interlock::sql {

using PathFrameId = std::uint32_t;
inline constexpr PathFrameId session_path_frame = 0;

struct PathFrame {
  PathFrameId caller = session_path_frame;
  std::string initial_setting;  // The value of search_path. Unused for the session's frame.
  bool is_restored = false;     // The routine has SET search_path, so a local change ends with it.
};

// What an execution found at a ScopePoint. It is empty for a change that did not run.
struct ObservedScope {
  bool operator==(const ObservedScope&) const = default;

  std::map<PathFrameId, std::string> search_paths;
  std::optional<std::string> role_schema;     // For "$user".
  std::vector<std::string> unusable_schemas;  // Of the role. Set with `role_schema`.
};

// The end of a scope change, or the start of a routine's statement.
struct ScopePoint {
  auto operator<=>(const ScopePoint&) const = default;

  std::size_t change_count = 0;      // Of those that were bound before it.
  std::size_t statement_number = 0;  // From 1, in the order of binding. 0 for a change.
};

using ObservedScopes = std::map<ScopePoint, ObservedScope>;

struct ScopeChanges {
  std::vector<PathFrame> frames{1};
  // The frame of each, in the order of binding. Each call has its index here as a further argument.
  std::vector<PathFrameId> changes;
  std::size_t effective_count = 0;  // No statement of a routine was bound after the others.
  ObservedScopes observed;          // They replace predictions.
  // The stored names of the plan's routines, and of what their bound statements use.
  std::vector<std::pair<NameKind, std::string>> routine_objects;
};

// Returns what "$user" stands for. `definer_role` is set within a SECURITY DEFINER routine.
inline std::string get_role_schema(const RoleSchemas& schemas,
                                   const std::optional<std::string>& definer_role) {
  return definer_role == bootstrap_role ? schemas.administrator
                                        : definer_role.value_or(schemas.current_role);
}

struct ResolvedName {
  bool operator==(const ResolvedName&) const = default;

  NameKind kind = NameKind::relation;
  std::string name;  // Without a schema.
  std::string stored_name;
};

// What one statement of a routine needs of the search path and of the role.
struct ScopeAssumptions {
  PathFrameId frame = session_path_frame;
  ScopePoint point;
  std::optional<std::string> definer_role;  // For "$user".
  std::vector<ResolvedName> names;
  // In a routine's frame: the value with which its session functions run, if it has any.
  std::optional<std::string> search_path;
  std::vector<RequiredPrivilege> privileges;
};

}  // namespace interlock::sql
