#include "sql/catalog/role_privileges.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"
#include "sql/catalog/overloads.h"

namespace interlock::sql {
namespace {

using Roles = std::vector<std::shared_ptr<const User>>;

const Roles& get_builtin_roles() {
  static const Roles builtin_roles = [] {
    Roles roles{std::make_shared<User>(User{.name = std::string(bootstrap_role),
                                            .is_administrator = true,
                                            .can_create_roles = true,
                                            .can_create_databases = true,
                                            .can_replicate = true})};
    for (const std::string_view name : predefined_role::all) {
      User role{.name = std::string(name), .can_login = false};
      if (name == predefined_role::monitor) {
        role.memberships = {{std::string(predefined_role::read_all_settings)},
                            {std::string(predefined_role::read_all_stats)}};
      }
      roles.push_back(std::make_shared<User>(std::move(role)));
    }
    return roles;
  }();
  return builtin_roles;
}

std::shared_ptr<const User> find_by_name(const Roles& roles, std::string_view name) {
  const auto found = std::ranges::find(roles, name, &User::name);
  return found != roles.end() ? *found : nullptr;
}

bool covers_column(const Grant& grant, std::optional<std::uint32_t> column) {
  return !grant.column || grant.column == column;
}

}  // namespace

std::shared_ptr<const User> find_role(const Catalog& catalog, std::string_view name) {
  std::shared_ptr<const User> user = catalog.find_user(name);
  return user ? user : find_by_name(get_builtin_roles(), name);
}

Roles list_roles(const Catalog& catalog) {
  Roles roles = get_builtin_roles();
  for (const auto& [name, user] : catalog.get_users()) roles.push_back(user);
  return roles;
}

bool is_on_dropped_column(const Grant& grant, const Table& table) {
  return grant.column &&
         (*grant.column >= table.columns.size() || table.columns[*grant.column].is_hidden);
}

Error make_permission_error(const OwnedObject& object) {
  return {error_code::insufficient_privilege,
          fmt::format("permission denied for {} {}", get_kind_name(object.kind),
                      get_shared_name(object.name))};
}

Error make_requirement_error(const RequiredPrivilege& required) {
  if (!required.needs_trusted_owner) return make_permission_error(required.object);
  return {error_code::ambiguous_function,
          fmt::format("a call matches both pg_catalog and the {} {}, whose "
                      "owner cannot act as the caller: qualify the call with a schema",
                      get_kind_name(required.object.kind), required.object.name)};
}

RolePrivileges::RolePrivileges(const Catalog& catalog, std::string_view role)
    : catalog_(catalog), role_(find_role(catalog, role)) {
  if (!role_)
    role_ = std::make_shared<User>(User{.name = std::string(public_role), .can_login = false});
  inherited_roles_ = list_memberships(true);
}

Roles RolePrivileges::list_memberships(bool only_inherited) const {
  Roles roles{role_};
  for (std::size_t index = 0; index < roles.size(); ++index) {
    const User& member = *roles[index];
    if (only_inherited && !member.inherits_privileges) continue;
    for (const Membership& membership : member.memberships) {
      if (find_by_name(roles, membership.role)) continue;
      if (auto role = find_role(catalog_, membership.role)) roles.push_back(std::move(role));
    }
  }
  return roles;
}

bool RolePrivileges::can_signal(std::string_view other) const {
  if (RolePrivileges(catalog_, other).is_superuser()) return is_superuser();
  return has_privileges_of(other) || has_privileges_of(predefined_role::signal_backend);
}

bool RolePrivileges::has_privileges_of(std::string_view other) const {
  return is_superuser() || other == public_role || find_by_name(inherited_roles_, other);
}

bool RolePrivileges::has_membership(std::string_view other) const {
  return find_by_name(list_memberships(false), other) != nullptr;
}

bool RolePrivileges::has_admin_option(std::string_view other) const {
  for (const std::shared_ptr<const User>& member : list_memberships(false)) {
    for (const Membership& membership : member->memberships) {
      if (membership.role == other && membership.has_admin_option) return true;
    }
  }
  return is_superuser();
}

bool RolePrivileges::is_grantee(const Grant& grant) const {
  return grant.grantee == public_role || has_privileges_of(grant.grantee);
}

Privileges RolePrivileges::get_privileges(const OwnedObject& object,
                                          std::optional<std::uint32_t> column) const {
  Privileges privileges = is_superuser() ? ~Privileges{0} : 0;
  for (const Grant& grant : get_access(catalog_, object).grants) {
    if (covers_column(grant, column) && is_grantee(grant)) privileges |= grant.privileges;
  }
  const bool is_schema = object.kind == ObjectKind::schema;
  if (is_schema && object.name == temporary_schema &&
      (get_privileges(identify_database({catalog_.get_database_id()})) & privilege::temporary) != 0)
    privileges |= privilege::create;
  if (has_privileges_of(predefined_role::read_all_data)) {
    privileges |= is_schema ? privilege::usage : privilege::select;
  }
  if (has_privileges_of(predefined_role::write_all_data)) {
    privileges |= is_schema ? privilege::usage
                            : privilege::insert | privilege::update | privilege::delete_rows;
  }
  return privileges & get_all_privileges(object.kind);
}

Privileges RolePrivileges::get_grant_options(const OwnedObject& object,
                                             std::optional<std::uint32_t> column) const {
  const Access& access = get_access(catalog_, object);
  if (has_privileges_of(access.owner)) return get_all_privileges(object.kind);
  Privileges options = 0;
  for (const Grant& grant : access.grants) {
    if (covers_column(grant, column) && is_grantee(grant)) options |= grant.grant_options;
  }
  return options;
}

bool RolePrivileges::has_privilege(const RequiredPrivilege& required) const {
  if (required.needs_trusted_owner) {
    return RolePrivileges(catalog_, get_access(catalog_, required.object).owner)
        .is_member_of(role_->name);
  }
  const auto is_granted = [&](std::optional<std::uint32_t> column) {
    return (get_privileges(required.object, column) & required.privileges) != 0;
  };
  if (is_granted(std::nullopt)) return true;
  if (!required.columns.empty()) return std::ranges::all_of(required.columns, is_granted);
  // Release 0.3.0 kept the grants on a dropped column.
  const auto table = required.object.kind == ObjectKind::table
                         ? catalog_.find_table(required.object.name)
                         : nullptr;
  return std::ranges::any_of(get_access(catalog_, required.object).grants, [&](const Grant& grant) {
    return !(table && is_on_dropped_column(grant, *table)) && is_granted(grant.column);
  });
}

Grant RolePrivileges::choose_grantor(const OwnedObject& object, Privileges privileges,
                                     std::optional<std::uint32_t> column) const {
  const Access& access = get_access(catalog_, object);
  if (has_privileges_of(access.owner))
    return {.grantor = access.owner, .privileges = privileges, .column = column};
  Grant best{.grantor = role_->name, .column = column};
  for (const std::shared_ptr<const User>& role : inherited_roles_) {
    Privileges options = 0;
    for (const Grant& grant : access.grants) {
      if (grant.grantee == role->name && covers_column(grant, column))
        options |= grant.grant_options & privileges;
    }
    if (std::popcount(options) <= std::popcount(best.privileges)) continue;
    best.grantor = role->name;
    best.privileges = options;
  }
  return best;
}

void RolePrivileges::check_privilege(const RequiredPrivilege& required) const {
  if (!has_privilege(required)) throw make_requirement_error(required);
}

void remove_unusable_schemas(const Catalog& catalog, std::string_view role, SearchPath& path) {
  if (!find_role(catalog, role)) return;
  const RolePrivileges privileges(catalog, role);
  std::erase_if(path, [&](const std::string& schema) {
    return catalog.has_schema(schema) &&
           !privileges.has_privilege({identify_schema(schema), privilege::usage});
  });
}

std::vector<std::string> list_unusable_schemas(const Catalog& catalog, std::string_view role) {
  if (!find_role(catalog, role)) return {};
  const RolePrivileges privileges(catalog, role);
  std::vector<std::string> schemas(catalog.get_schemas().begin(), catalog.get_schemas().end());
  schemas.emplace_back(public_schema);
  std::erase_if(schemas, [&](const std::string& schema) {
    return privileges.has_privilege({identify_schema(schema), privilege::usage});
  });
  return schemas;
}

void RolePrivileges::check_schema_usage(std::string_view stored_name) const {
  check_privilege({identify_schema(catalog_.split_name(stored_name).schema), privilege::usage});
}

void RolePrivileges::check_owner(const OwnedObject& object) const {
  if (has_privileges_of(get_access(catalog_, object).owner)) return;
  throw_error(error_code::insufficient_privilege, "must be owner of {} {}",
              get_kind_name(object.kind), get_shared_name(object.name));
}

}  // namespace interlock::sql
