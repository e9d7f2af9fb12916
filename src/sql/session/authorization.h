#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.h"
#include "base/task.h"
#include "sql/catalog/role_privileges.h"

namespace interlock::sql {

class Session;
struct PlanPrivileges;
struct StatementDescription;

// Whose privileges a session has, according to its catalog.
//
// A *role* here is a name as the catalog stores it, and a *role name* is what SQL shows. They
// differ only for the bootstrap administrator. The methods throw Error if SET ROLE or SET SESSION
// AUTHORIZATION names a role that the user may not take, so no way of changing those settings can
// skip the check.
class Authorization {
 public:
  Authorization(Session& session, std::string user_name, std::uint64_t user_id)
      : session_(session), user_name_(std::move(user_name)), user_id_(user_id) {}

  std::string to_role(std::string_view role_name) const;
  std::string to_role_name(std::string_view role) const;

  // The user who logged in.
  const std::string& get_user_name() const { return user_name_; }
  std::uint64_t get_user_id() const { return user_id_; }
  std::string get_session_role_name() { return get_identity().session_role_name; }
  std::string get_current_role_name();
  // Returns public_role if the catalog lacks the user who logged in.
  const std::string& get_current_role();
  // The result is valid until the session's catalog changes, so not across a suspension.
  RolePrivileges get_privileges();

  // Returns nullptr if there is none.
  const RequiredPrivilege* find_missing_privilege(const StatementDescription& description);
  // True if the session has the same role in both catalogs, and the same of the privileges that
  // `plan` needs. `plan` may be null.
  bool has_same_privileges(const PlanPrivileges* plan, const Catalog& before,
                           const Catalog& after) const;
  // These throw Error (42501).
  void check_plan(const StatementDescription& description);
  // For a running plan, which `role` could use with `planned`. Also throws 40001.
  void recheck_plan(const PlanPrivileges& plan, const std::string& role, const Catalog& planned,
                    const Catalog& current);
  void check_superuser(std::string_view action);
  // Removes the values that a constraint's or a lock's `error` prints, unless the role may read
  // them.
  void hide_row(Error& error);
  // Brings the catalog up to date, unless the privileges cannot depend on it.
  Task<> refresh_privileges();
  // Precedes each change of the setting `name`. Throws Error (42501).
  Task<> check_setting(std::string name);
  // Follows a change of a setting with Settings::is_identity(), to report a role that the user may
  // not take, and to update is_superuser.
  Task<> apply_identity(bool is_local);

 private:
  struct Identity {
    std::uint64_t catalog_version = 0;
    std::uint64_t settings_version = 0;
    std::string session_role_name;
    std::string current_role_name;
    std::string current_role;
  };

  Task<> check_identity();
  const Identity& get_identity();
  Identity resolve_identity(const Catalog& catalog) const;
  const Catalog* find_pinned_catalog(const StatementDescription& description) const;

  Session& session_;
  const std::string user_name_;
  const std::uint64_t user_id_;
  std::optional<Identity> identity_;
};

Error make_undefined_role_error(std::string_view role_name);

}  // namespace interlock::sql
