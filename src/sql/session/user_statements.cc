// The statements that change users, roles and their memberships.

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/parse/option_text.h"
#include "sql/session/access_editor.h"
#include "sql/session/session.h"
#include "sql/session/session_commands.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

// Normalizing a password takes time quadratic in its length.
constexpr std::size_t max_password_bytes = 1024;

struct BooleanOption {
  std::string_view name;
  bool User::* attribute;
};

constexpr BooleanOption boolean_options[] = {
    {"superuser", &User::is_administrator},    {"canlogin", &User::can_login},
    {"inherit", &User::inherits_privileges},   {"createrole", &User::can_create_roles},
    {"createdb", &User::can_create_databases}, {"isreplication", &User::can_replicate}};

void check_permitted(bool is_permitted, std::string_view action, std::string_view requirement) {
  if (is_permitted) return;
  Error error(error_code::insufficient_privilege, fmt::format("permission denied to {}", action));
  error.detail = fmt::format("It needs {}.", requirement);
  throw error;
}

// Checks that the session may create, change or drop a role with the attributes of `role`.
void check_can_manage(const AccessEditor& editor, const User& role, std::string_view verb) {
  const RolePrivileges& privileges = editor.get_privileges();
  if (privileges.is_superuser()) return;
  const std::string action = fmt::format("{} role \"{}\"", verb, editor.to_role_name(role.name));
  check_permitted(!role.is_administrator && !role.can_replicate, action, "the SUPERUSER attribute");
  check_permitted(privileges.get_role().can_create_roles, action, "the CREATEROLE attribute");
}

bool is_current_role(const AccessEditor& editor, std::string_view role) {
  return role == editor.get_privileges().get_role().name;
}

void check_not_in_use(const AccessEditor& editor, std::string_view role, std::string_view code,
                      std::string_view verb) {
  Authorization& authorization = editor.get_session().get_authorization();
  const std::string name = editor.to_role_name(role);
  if (is_current_role(editor, role) || name == authorization.get_session_role_name() ||
      name == authorization.get_user_name()) {
    throw_error(code, "current user cannot be {}", verb);
  }
}

void check_new_name(const AccessEditor& editor, const std::string& name) {
  if (name.starts_with("pg_"))
    throw_error(error_code::reserved_name, "role name \"{}\" is reserved", name);
  if (editor.find_role(editor.get_session().get_authorization().to_role(name))) {
    throw_error(error_code::duplicate_object, "role \"{}\" already exists", name);
  }
}

// With `is_grant` false, `membership.has_admin_option` revokes only that option.
void change_membership(AccessEditor& editor, const Membership& membership,
                       const std::string& member_role, bool is_grant) {
  const RolePrivileges& privileges = editor.get_privileges();
  const std::string name = editor.to_role_name(membership.role);
  const std::string action = fmt::format("{} role \"{}\"", is_grant ? "grant" : "revoke", name);
  const User role = editor.get_role(membership.role);
  // A member could take either attribute with SET ROLE.
  check_permitted(privileges.is_superuser() || (!role.is_administrator && !role.can_replicate),
                  action, "the SUPERUSER attribute");
  check_permitted(privileges.get_role().can_create_roles || privileges.has_admin_option(role.name),
                  action, "the ADMIN option on that role, or the CREATEROLE attribute");
  if (member_role == bootstrap_role) return;  // It has the privileges of every role.

  User member = editor.get_mutable_role(member_role);
  const auto existing = std::ranges::find(member.memberships, role.name, &Membership::role);
  if (existing == member.memberships.end()) {
    if (!is_grant) {
      return editor.send_warning(
          error_code::warning,
          fmt::format("role \"{}\" is not a member of role \"{}\"", member.name, name));
    }
    const Catalog catalog = editor.get_catalog().apply_change(editor.get_change());
    if (RolePrivileges(catalog, role.name).has_membership(member.name)) {
      throw_error(error_code::invalid_grant_operation, "role \"{}\" is a member of role \"{}\"",
                  name, member.name);
    }
    member.memberships.push_back(membership);
  } else if (is_grant && (existing->has_admin_option || !membership.has_admin_option)) {
    return editor.send_notice(
        fmt::format("role \"{}\" is already a member of role \"{}\"", member.name, name));
  } else if (membership.has_admin_option) {
    existing->has_admin_option = is_grant;
  } else {
    member.memberships.erase(existing);
  }
  editor.get_change().put_user(member);
}

void apply_attribute(const PgQuery__DefElem& option, User& user, Session& session) {
  const std::string_view name = option.defname;
  const std::string value = option.arg != nullptr ? get_option_text(*option.arg) : "";
  if (const auto* boolean = std::ranges::find(boolean_options, name, &BooleanOption::name);
      boolean != std::end(boolean_options)) {
    user.*boolean->attribute = value == "on";
  } else if (name == "password") {
    if (value.size() > max_password_bytes) {
      throw_error(error_code::program_limit_exceeded, "a password can have at most {} bytes",
                  max_password_bytes);
    }
    user.password_verifier =
        value.empty() ? "" : session.get_engine().environment.create_password_verifier(value);
  } else if (name == "validUntil") {
    user.password_expiry =
        parse_text(value, TypeId::timestamptz, session.get_environment()).get_integer();
  } else if (name == "connectionlimit") {
    refuse_if(value != "-1", "CONNECTION LIMIT");
  } else {
    refuse_if(name != "bypassrls" || value == "on", fmt::format("role option \"{}\"", name));
  }
}

bool is_membership_option(const PgQuery__DefElem& option) {
  return option.arg != nullptr && option.arg->node_case == PG_QUERY__NODE__NODE_LIST;
}

void apply_attributes(NodeList options, User& user, Session& session) {
  std::vector<std::string_view> names;
  for (const Node* node : options) {
    if (std::ranges::count(names, node->def_elem->defname) != 0) {
      throw Error(error_code::syntax_error, "conflicting or redundant options");
    }
    names.emplace_back(node->def_elem->defname);
    if (!is_membership_option(*node->def_elem)) apply_attribute(*node->def_elem, user, session);
  }
}

// Applies IN ROLE, ROLE and ADMIN.
void apply_memberships(AccessEditor& editor, NodeList options, const std::string& role,
                       bool is_grant) {
  for (const Node* node : options) {
    if (!is_membership_option(*node->def_elem)) continue;
    const std::string_view name = node->def_elem->defname;
    for (const std::string& other : editor.resolve_roles(get_items(*node->def_elem->arg))) {
      if (name == "addroleto") {
        change_membership(editor, {other}, role, is_grant);
      } else {
        change_membership(editor, {role, name == "adminmembers"}, other, is_grant);
      }
    }
  }
}

void check_no_dependents(AccessEditor& editor, const std::string& role) {
  constexpr std::size_t max_listed_count = 100;
  std::vector<std::string> dependents;
  editor.edit_all_databases([&](AccessEditor& database) {
    const auto other =
        &database == &editor
            ? std::nullopt
            : find_database(editor.get_catalog(), editor.get_session().get_engine().database_name,
                            database.get_catalog().get_database_id());
    for (const AccessEditor::AccessRow& row : database.list_access_rows()) {
      const Access access = database.read_access(row);
      if (!access.has_role(role) || dependents.size() == max_listed_count) continue;
      dependents.push_back((access.owner == role ? "owner of " : "privileges for ") +
                           row.description + (other ? " in database " + other->name : ""));
    }
  });
  if (dependents.empty()) return;
  Error error(error_code::dependent_objects_still_exist,
              fmt::format("role \"{}\" cannot be dropped because some objects depend on it", role));
  error.detail = fmt::to_string(fmt::join(dependents, "\n"));
  error.hint =
      "REASSIGN OWNED moves its objects to another role, and DROP OWNED then revokes its "
      "privileges.";
  throw error;
}

// Makes the members of `role` members of `new_role` instead or, without one, of neither.
void move_members(AccessEditor& editor, const std::string& role,
                  const std::optional<std::string>& new_role) {
  for (const auto& [name, original] : editor.get_catalog().get_users()) {
    if (std::ranges::count(original->memberships, role, &Membership::role) == 0 ||
        !editor.find_role(name))
      continue;
    User member = editor.get_role(name);
    const auto membership = std::ranges::find(member.memberships, role, &Membership::role);
    if (new_role) {
      membership->role = *new_role;
    } else {
      member.memberships.erase(membership);
    }
    editor.get_change().put_user(member);
  }
}

void rename_grants(AccessEditor& editor, const std::string& role, const std::string& new_role) {
  for (const AccessEditor::AccessRow& row : editor.list_access_rows()) {
    editor.edit_access(row, [&](Access& access) { access.replace_role(role, new_role); });
  }
  // The keys of its default privileges contain its name.
  for (DefaultAccessScope& scope : list_default_access_scopes(editor.get_catalog(), role)) {
    auto& writes = editor.get_change().writes;
    const auto write = writes.find(scope.make_key());
    if (write == writes.end()) continue;
    std::optional<std::string> row = std::exchange(write->second, std::nullopt);
    scope.owner = new_role;
    writes[scope.make_key()] = std::move(row);
  }
}

}  // namespace

void plan_create_role(AccessEditor& editor, const Node& node) {
  const PgQuery__CreateRoleStmt& statement = *node.create_role_stmt;
  const NodeList options(statement.options, statement.n_options);
  Session& session = editor.get_session();
  User user{.name = statement.role,
            .can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER,
            .id = session.get_environment().draw_random_bits()};
  check_can_manage(editor, user, "create");
  check_new_name(editor, user.name);
  apply_attributes(options, user, session);
  check_can_manage(editor, user, "create");
  editor.get_change().put_user(user);
  apply_memberships(editor, options, user.name, true);
}

void plan_alter_role(AccessEditor& editor, const Node& node) {
  const PgQuery__AlterRoleStmt& statement = *node.alter_role_stmt;
  const NodeList options(statement.options, statement.n_options);
  const std::string role = editor.name_role(*statement.role);
  const bool needs_no_attribute =
      !options.empty() && std::ranges::all_of(options, [&](const Node* option) {
        return is_membership_option(*option->def_elem) ||
               (std::string_view(option->def_elem->defname) == "password" &&
                is_current_role(editor, role));
      });
  if (!needs_no_attribute) check_can_manage(editor, editor.get_role(role), "alter");
  User user = editor.get_mutable_role(role);
  apply_attributes(options, user, editor.get_session());
  if (!needs_no_attribute) check_can_manage(editor, user, "alter");
  editor.get_change().put_user(user);
  apply_memberships(editor, options, role, statement.action > 0);
}

void plan_role_setting(AccessEditor& editor, const Node& node) {
  const PgQuery__AlterRoleSetStmt& statement = *node.alter_role_set_stmt;
  const PgQuery__VariableSetStmt& assignment = *statement.setstmt;
  Session& session = editor.get_session();
  refuse_if(statement.role == nullptr, "ALTER ROLE ALL");
  refuse_if(assignment.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI,
            "ALTER ROLE with SET TRANSACTION");
  std::optional<DatabaseId> database_id;
  if (is_set(statement.database)) {
    database_id = editor.get_database(statement.database).id;
    if (session.get_engine().transactions.get_cluster_version() < ClusterVersion::v5) {
      refuse_if(database_id != initial_database,
                "a setting for this database before cluster version 5");
      database_id.reset();
    }
  }
  const std::string role = editor.name_role(*statement.role);
  if (!is_current_role(editor, role)) check_can_manage(editor, editor.get_role(role), "alter");
  User user = editor.get_mutable_role(role);

  // It checks and normalizes the value as the role's sessions will.
  Settings settings(role, editor.get_privileges().is_superuser());
  const std::string name = Settings::get_canonical_name(assignment.name);
  std::optional<std::string> value;
  if (assignment.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE)
    value = get_assigned_text(assignment);
  if (assignment.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT)
    value = session.get_settings().get_value(name);
  const bool resets_all = assignment.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL;
  const auto is_permitted = [&](std::string_view setting_name) {
    return !Settings::needs_superuser(setting_name) || editor.get_privileges().is_superuser();
  };
  if (!is_permitted(name)) throw_setting_not_permitted(name);
  // A misspelled name may be stored, and RESET removes it.
  if (!resets_all && (value || std::ranges::count(user.settings, name, &RoleSetting::name) == 0))
    settings.set_value(name, value, false);
  std::erase_if(user.settings, [&](const RoleSetting& setting) {
    return setting.database_id == database_id &&
           (resets_all ? is_permitted(setting.name) : setting.name == name);
  });
  if (value) user.settings.push_back({name, settings.get_value(name), database_id});
  // A role with too many settings could not log in.
  for (const RoleSetting& setting : user.settings)
    settings.set_default_value(setting.name, setting.value);
  editor.get_change().put_user(user);
}

void plan_rename_role(AccessEditor& editor, const Node& node) {
  const std::string role =
      editor.get_session().get_authorization().to_role(node.rename_stmt->subname);
  const std::string new_role = node.rename_stmt->newname;
  check_not_in_use(editor, role, error_code::feature_not_supported, "renamed");
  check_can_manage(editor, editor.get_role(role), "rename");
  User user = editor.get_mutable_role(role);
  check_new_name(editor, new_role);
  user.name = new_role;
  editor.get_change().drop_user(role);
  editor.get_change().put_user(user);
  move_members(editor, role, new_role);
  editor.edit_all_databases(
      [&](AccessEditor& database) { rename_grants(database, role, new_role); });
}

void plan_drop_role(AccessEditor& editor, const Node& node) {
  const PgQuery__DropRoleStmt& statement = *node.drop_role_stmt;
  for (const Node* item : NodeList(statement.roles, statement.n_roles)) {
    const std::string role = editor.name_role(*item->role_spec);
    check_can_manage(editor, {.name = role}, "drop");
    if (statement.missing_ok != 0 && !editor.find_role(role)) {
      editor.send_notice(make_undefined_role_error(role).message + ", skipping");
      continue;
    }
    check_not_in_use(editor, role, error_code::object_in_use, "dropped");
    check_can_manage(editor, editor.get_mutable_role(role), "drop");
    check_no_dependents(editor, role);
    editor.get_change().drop_user(role);
    move_members(editor, role, std::nullopt);
  }
}

void plan_grant_role(AccessEditor& editor, const Node& node) {
  const PgQuery__GrantRoleStmt& statement = *node.grant_role_stmt;
  const std::vector<std::string> members =
      editor.resolve_roles({statement.grantee_roles, statement.n_grantee_roles});
  for (const Node* granted : NodeList(statement.granted_roles, statement.n_granted_roles)) {
    if (granted->access_priv->n_cols != 0) {
      throw Error(error_code::invalid_grant_operation,
                  "column names cannot be included in GRANT/REVOKE ROLE");
    }
    const Membership membership{
        editor.get_session().get_authorization().to_role(granted->access_priv->priv_name),
        statement.admin_opt != 0};
    for (const std::string& member : members)
      change_membership(editor, membership, member, statement.is_grant != 0);
  }
}

}  // namespace interlock::sql
