#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "sql/catalog/access.h"

namespace interlock::sql {

// PostgreSQL's predefined roles. They have no catalog row.
namespace predefined_role {

inline constexpr std::string_view monitor = "pg_monitor";
inline constexpr std::string_view read_all_data = "pg_read_all_data";
inline constexpr std::string_view read_all_settings = "pg_read_all_settings";
inline constexpr std::string_view read_all_stats = "pg_read_all_stats";
inline constexpr std::string_view signal_backend = "pg_signal_backend";
inline constexpr std::string_view write_all_data = "pg_write_all_data";

inline constexpr std::array all = {monitor,        read_all_data,  read_all_settings,
                                   read_all_stats, signal_backend, write_all_data};

}  // namespace predefined_role

// As Catalog::find_user(), but also finds bootstrap_role and the predefined roles.
std::shared_ptr<const User> find_role(const Catalog& catalog, std::string_view name);
std::vector<std::shared_ptr<const User>> list_roles(const Catalog& catalog);

// As in PostgreSQL, a search path skips each schema on which `role` lacks USAGE. An unknown role,
// which a long read may predate, skips none.
void remove_unusable_schemas(const Catalog& catalog, std::string_view role, SearchPath& path);
std::vector<std::string> list_unusable_schemas(const Catalog& catalog, std::string_view role);

// One privilege that a statement needs.
struct RequiredPrivilege {
  bool operator==(const RequiredPrivilege&) const = default;

  OwnedObject object;
  Privileges privileges = 0;  // Any one of them suffices.
  // Having it on each of these columns suffices too or, if there are none, on any column.
  absl::btree_set<std::uint32_t> columns;
  // Who needs it, if not the current role: the owner of a view or a SECURITY DEFINER routine.
  std::optional<std::string> role;
  // False if stored text names the object: only the look-up of a name needs USAGE on its schema.
  bool needs_schema_usage = true;
  // Instead of `privileges`: the owner of the routine `object` must be able to act as the role.
  bool needs_trusted_owner = false;
};

// No grant is on this column, so only a privilege on the whole object covers it.
inline constexpr std::uint32_t whole_object_column = UINT32_MAX;

bool is_on_dropped_column(const Grant& grant, const Table& table);
Error make_permission_error(const OwnedObject& object);
Error make_requirement_error(const RequiredPrivilege& required);

// What one role may do according to one catalog, which must outlive this object. An unknown role
// has the privileges of PUBLIC. The methods named check throw Error (42501).
class RolePrivileges {
 public:
  RolePrivileges(const Catalog& catalog, std::string_view role);

  // Has no attribute set for an unknown role. Attributes are not inherited.
  const User& get_role() const { return *role_; }
  bool is_superuser() const { return role_->is_administrator; }
  // True if the privileges of `other` apply without SET ROLE.
  bool has_privileges_of(std::string_view other) const;
  // True if the role may cancel the statements and jobs of `other`, and end its sessions.
  bool can_signal(std::string_view other) const;
  // True if it may SET ROLE to `other`.
  bool is_member_of(std::string_view other) const {
    return is_superuser() || has_membership(other);
  }
  // As is_member_of(), but being a superuser does not count.
  bool has_membership(std::string_view other) const;
  bool has_admin_option(std::string_view other) const;

  // The results include the privileges on the whole object.
  Privileges get_privileges(const OwnedObject& object,
                            std::optional<std::uint32_t> column = {}) const;
  Privileges get_grant_options(const OwnedObject& object,
                               std::optional<std::uint32_t> column = {}) const;
  bool has_privilege(const RequiredPrivilege& required) const;
  // Returns the role in whose name it can grant the most of `privileges`, as the grantor of a Grant
  // with those.
  Grant choose_grantor(const OwnedObject& object, Privileges privileges,
                       std::optional<std::uint32_t> column) const;

  void check_privilege(const RequiredPrivilege& required) const;
  void check_schema_usage(std::string_view stored_name) const;
  void check_owner(const OwnedObject& object) const;

 private:
  std::vector<std::shared_ptr<const User>> list_memberships(bool only_inherited) const;
  bool is_grantee(const Grant& grant) const;

  const Catalog& catalog_;
  std::shared_ptr<const User> role_;
  std::vector<std::shared_ptr<const User>> inherited_roles_;  // Starts with role_.
};

}  // namespace interlock::sql
