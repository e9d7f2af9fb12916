#include "sql/session/role_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "sql/parse/quoting.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/row_builder.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

using Rows = std::vector<Row>;

constexpr std::int64_t bootstrap_role_oid = 10;
constexpr std::int64_t first_predefined_role_oid = 6000;
constexpr std::string_view hidden_password = "********";

// Maps a random id into PostgreSQL's range for users' objects.
constexpr std::int64_t make_oid(std::uint64_t id) {
  constexpr std::uint64_t first_user_oid = 16384;
  return static_cast<std::int64_t>(first_user_oid + id % (INT32_MAX - first_user_oid));
}

std::int64_t get_oid(const User& role) {
  if (role.name == bootstrap_role) return bootstrap_role_oid;
  const auto* predefined = std::ranges::find(predefined_role::all, role.name);
  if (predefined != predefined_role::all.end())
    return first_predefined_role_oid + (predefined - predefined_role::all.begin());
  return make_oid(role.id);
}

Value format_access(Session& session, const Access& access, std::optional<std::uint32_t> column) {
  const auto format_role = [&](const std::string& role) {
    return role == public_role ? ""
                               : quote_identifier(session.get_authorization().to_role_name(role));
  };
  Row items;
  for (const Grant& grant : access.grants) {
    if (grant.column != column) continue;
    std::string letters;
    for (const PrivilegeName& name : get_privilege_names()) {
      if ((grant.privileges & name.privilege) != 0) letters += name.letter;
      if ((grant.grant_options & name.privilege) != 0) letters += '*';
    }
    items.emplace_back(
        fmt::format("{}={}/{}", format_role(grant.grantee), letters, format_role(grant.grantor)));
  }
  return column && items.empty() ? Value() : make_array(std::move(items));
}

Value format_settings(const User& role, std::optional<DatabaseId> database = {}) {
  Row items;
  for (const RoleSetting& setting : role.settings) {
    if (setting.database_id == database) items.emplace_back(setting.name + "=" + setting.value);
  }
  return items.empty() ? Value() : make_array(std::move(items));
}

Value get_expiry(const User& role) {
  return make_field_if(role.password_expiry != INT64_MAX, role.password_expiry);
}

template <bool shows_password>
Value get_password(const User& role) {
  if (!shows_password) return Value(std::string(hidden_password));
  return role.password_verifier.empty() ? Value() : Value(role.password_verifier);
}

void list_authorization(Session& session, const User& role, Rows& rows) {
  rows.push_back(make_row(get_oid(role), session.get_authorization().to_role_name(role.name),
                          role.is_administrator, role.inherits_privileges, role.can_create_roles,
                          role.can_create_databases, role.can_login, role.can_replicate, false, -1,
                          get_password<true>(role), get_expiry(role)));
}

void list_role(Session& session, const User& role, Rows& rows) {
  rows.push_back(make_row(session.get_authorization().to_role_name(role.name),
                          role.is_administrator, role.inherits_privileges, role.can_create_roles,
                          role.can_create_databases, role.can_login, role.can_replicate, -1,
                          hidden_password, get_expiry(role), false, format_settings(role),
                          get_oid(role)));
}

template <bool shows_password>
void list_user(Session& session, const User& role, Rows& rows) {
  if (!role.can_login) return;
  rows.push_back(make_row(session.get_authorization().to_role_name(role.name), get_oid(role),
                          role.can_create_databases, role.is_administrator, role.can_replicate,
                          false, get_password<shows_password>(role), get_expiry(role),
                          format_settings(role)));
}

void list_memberships(Session& session, const User& role, Rows& rows) {
  for (const Membership& membership : role.memberships) {
    rows.push_back(make_row(get_role_oid(*get_visible_catalog(session), membership.role),
                            get_oid(role), bootstrap_role_oid, membership.has_admin_option));
  }
}

void list_settings(Session&, const User& role, Rows& rows) {
  std::set<std::optional<DatabaseId>> databases;
  for (const RoleSetting& setting : role.settings) databases.insert(setting.database_id);
  for (const std::optional<DatabaseId> database : databases) {
    rows.push_back(make_row(database ? get_database_oid(*database) : 0, get_oid(role),
                            format_settings(role, database)));
  }
}

void list_default_privileges(Session& session, const User& role, Rows& rows) {
  for (const DefaultAccessScope& scope :
       list_default_access_scopes(*get_visible_catalog(session), role.name)) {
    const Access* access = get_visible_catalog(session)->find_access(scope.make_key());
    if (access == nullptr) continue;
    rows.push_back(make_row(
        rows.size() + 1, get_oid(role),
        scope.schema.empty() ? 0 : get_catalog_snapshot(session).get_schema_oid(scope.schema),
        std::string(1, static_cast<char>(scope.kind)),
        format_access(session, *access, std::nullopt)));
  }
}

template <void (*list_rows)(Session&, const User&, Rows&)>
Task<Rows> read_for_each_role(Session& session, const VirtualTable&) {
  Rows rows;
  for (const std::shared_ptr<const User>& role : list_roles(*get_visible_catalog(session)))
    list_rows(session, *role, rows);
  co_return rows;
}

template <void (*list_rows)(Session&, const User&, Rows&)>
Task<Rows> read_as_superuser(Session& session, const VirtualTable& table) {
  co_await session.get_authorization().refresh_privileges();
  session.get_authorization().check_superuser("table " + table.name);
  Task<Rows> read = read_for_each_role<list_rows>(session, table);
  co_return co_await read;
}

// As in PostgreSQL, a role sees the grants that it has made or received.
Task<Rows> read_table_privileges(Session& session, const VirtualTable&) {
  Authorization& authorization = session.get_authorization();
  const RolePrivileges own = authorization.get_privileges();
  Rows rows;
  for (const OwnedObject& object : list_owned_objects(*get_visible_catalog(session))) {
    if (object.kind != ObjectKind::table && object.kind != ObjectKind::view) continue;
    const Access& access = get_access(*get_visible_catalog(session), object);
    for (const Grant& grant : access.grants) {
      const bool is_public = grant.grantee == public_role;
      if (grant.column || !(is_public || own.has_privileges_of(grant.grantee) ||
                            own.has_privileges_of(grant.grantor)))
        continue;
      for (const PrivilegeName& name : get_privilege_names()) {
        if ((grant.privileges & name.privilege) == 0) continue;
        const bool is_grantable =
            (grant.grant_options & name.privilege) != 0 || grant.grantee == access.owner;
        rows.push_back(make_row(
            authorization.to_role_name(grant.grantor),
            is_public ? "PUBLIC" : authorization.to_role_name(grant.grantee),
            session.get_database().name,
            std::string(get_visible_catalog(session)->split_name(object.name).schema),
            std::string(get_visible_catalog(session)->split_name(object.name).name), name.keyword,
            is_grantable ? "YES" : "NO", name.privilege == privilege::select ? "YES" : "NO"));
      }
    }
  }
  co_return rows;
}

}  // namespace

std::int64_t get_role_oid(const Catalog& catalog, std::string_view role) {
  const std::shared_ptr<const User> user = find_role(catalog, role);
  return user ? get_oid(*user) : 0;
}

std::shared_ptr<const User> find_role_by_oid(const Catalog& catalog, std::int64_t oid) {
  for (std::shared_ptr<const User>& role : list_roles(catalog)) {
    if (get_oid(*role) == oid) return std::move(role);
  }
  return nullptr;
}

Value format_grants(Session& session, const Catalog& catalog, const OwnedObject& object,
                    std::optional<std::uint32_t> column) {
  const Access& access = get_access(catalog, object);
  // For a schema, NULL would mean that PUBLIC has no privilege.
  return object != identify_schema(public_schema) &&
                 access == make_initial_access(object, access.owner)
             ? Value()
             : format_access(session, access, column);
}

std::vector<VirtualTableDefinition> define_role_tables() {
  using enum TypeId;
  // clang-format off
  const std::vector<ResultColumn> privilege_columns = {
      {"grantor", name}, {"grantee", name}, {"table_catalog", name}, {"table_schema", name},
      {"table_name", name}, {"privilege_type", varchar}, {"is_grantable", varchar},
      {"with_hierarchy", varchar}};
  const std::vector<ResultColumn> user_columns = {
      {"usename", name}, {"usesysid", oid}, {"usecreatedb", boolean}, {"usesuper", boolean},
      {"userepl", boolean}, {"usebypassrls", boolean}, {"passwd", text},
      {"valuntil", timestamptz}, {"useconfig", text_array}};
  std::vector<VirtualTableDefinition> tables = {
      {{"pg_roles",
        {{"rolname", name}, {"rolsuper", boolean}, {"rolinherit", boolean},
         {"rolcreaterole", boolean}, {"rolcreatedb", boolean}, {"rolcanlogin", boolean},
         {"rolreplication", boolean}, {"rolconnlimit", integer}, {"rolpassword", text},
         {"rolvaliduntil", timestamptz}, {"rolbypassrls", boolean}, {"rolconfig", text_array},
         {"oid", oid}}},
       "pg_catalog", read_for_each_role<list_role>},
      {{"pg_authid",
        {{"oid", oid}, {"rolname", name}, {"rolsuper", boolean}, {"rolinherit", boolean},
         {"rolcreaterole", boolean}, {"rolcreatedb", boolean}, {"rolcanlogin", boolean},
         {"rolreplication", boolean}, {"rolbypassrls", boolean}, {"rolconnlimit", integer},
         {"rolpassword", text}, {"rolvaliduntil", timestamptz}}},
       "pg_catalog", read_as_superuser<list_authorization>},
      {{"pg_user", user_columns}, "pg_catalog", read_for_each_role<list_user<false>>},
      {{"pg_shadow", user_columns}, "pg_catalog", read_as_superuser<list_user<true>>},
      {{"pg_auth_members",
        {{"roleid", oid}, {"member", oid}, {"grantor", oid}, {"admin_option", boolean}}},
       "pg_catalog", read_for_each_role<list_memberships>},
      {{"pg_db_role_setting", {{"setdatabase", oid}, {"setrole", oid}, {"setconfig", text_array}}},
       "pg_catalog", read_for_each_role<list_settings>},
      {{"pg_default_acl",
        {{"oid", oid}, {"defaclrole", oid}, {"defaclnamespace", oid},
         {"defaclobjtype", single_byte_char}, {"defaclacl", text_array}}, 826},
       "pg_catalog", read_for_each_role<list_default_privileges>},
      {{"table_privileges", privilege_columns}, "information_schema", read_table_privileges},
      {{"role_table_grants", privilege_columns}, "information_schema", read_table_privileges},
  };
  // clang-format on
  for (VirtualTableDefinition& table : tables) table.shows_catalog = true;
  return tables;
}

}  // namespace interlock::sql
