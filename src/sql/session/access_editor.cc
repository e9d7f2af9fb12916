#include "sql/session/access_editor.h"

#include <fmt/format.h>

#include <utility>

#include "sql/bind/routine_lookup.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/commands.h"
#include "sql/session/session.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

AccessEditor::AccessEditor(Session& session)
    : AccessEditor(session, session.get_unrecorded_catalog()) {}

AccessEditor::AccessEditor(Session& session, std::shared_ptr<const Catalog> catalog)
    : session_(session),
      catalog_(std::move(catalog)),
      privileges_(*catalog_, session.get_authorization().get_current_role()) {}

void AccessEditor::edit_database(DatabaseId database, absl::FunctionRef<void(AccessEditor&)> edit) {
  if (database == catalog_->get_database_id()) return edit(*this);
  AccessEditor other(session_, select_database(catalog_, database));
  edit(other);
  for (auto& [key, row] : other.change_.writes)
    change_.writes[make_absolute_key(database, key)] = std::move(row);
}

void AccessEditor::edit_all_databases(absl::FunctionRef<void(AccessEditor&)> edit) {
  for (const DatabaseId database : catalog_->list_database_ids()) edit_database(database, edit);
}

std::optional<Database> AccessEditor::find_database(std::string_view name) const {
  return sql::find_database(*catalog_, session_.get_engine().database_name, name);
}

Database AccessEditor::get_database(std::string_view name) const {
  std::optional<Database> database = find_database(name);
  if (!database) throw_undefined_database(name);
  return std::move(*database);
}

std::vector<AccessEditor::AccessRow> AccessEditor::list_access_rows() const {
  std::vector<AccessRow> rows;
  if (catalog_->get_database_id() == session_.get_database().id) {
    for (const Database& database : list_databases(*catalog_, session_.get_engine().database_name))
      rows.push_back(locate_row(identify_database(database)));
  }
  rows.push_back(locate_row(identify_schema(public_schema)));
  for (const OwnedObject& object : list_owned_objects(*catalog_))
    rows.push_back(locate_row(object));
  for (const std::shared_ptr<const User>& role : list_roles(*catalog_)) {
    for (const DefaultAccessScope& scope : list_default_access_scopes(*catalog_, role->name)) {
      if (catalog_->find_access(scope.make_key()) != nullptr) rows.push_back(locate_row(scope));
    }
  }
  return rows;
}

std::string AccessEditor::name_role(const PgQuery__RoleSpec& role) const {
  Authorization& authorization = session_.get_authorization();
  switch (role.roletype) {
    case PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC:
      return std::string(public_role);
    case PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING:
      return authorization.to_role(role.rolename);
    case PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER:
      return authorization.to_role(authorization.get_session_role_name());
    default:
      return authorization.to_role(authorization.get_current_role_name());
  }
}

std::shared_ptr<const User> AccessEditor::find_role(const std::string& role) const {
  const auto write = change_.writes.find(make_user_key(role));
  if (write == change_.writes.end()) return sql::find_role(*catalog_, role);
  return write->second ? std::make_shared<User>(decode_user(*write->second)) : nullptr;
}

User AccessEditor::get_role(const std::string& role) const {
  if (const std::shared_ptr<const User> user = find_role(role)) return *user;
  throw make_undefined_role_error(role);
}

User AccessEditor::get_mutable_role(const std::string& role) const {
  if (role == bootstrap_role) {
    throw_error(error_code::feature_not_supported,
                "role \"{}\" is defined by the nodes' configuration files", to_role_name(role));
  }
  if (std::ranges::count(predefined_role::all, role) != 0 && !catalog_->find_user(role)) {
    throw_error(error_code::reserved_name, "role name \"{}\" is reserved", role);
  }
  return get_role(role);
}

std::vector<std::string> AccessEditor::resolve_roles(NodeList roles, bool allows_public) const {
  std::vector<std::string> names;
  for (const Node* node : roles) {
    const std::string& role = names.emplace_back(name_role(*node->role_spec));
    if (!allows_public || role != public_role) get_role(role);
  }
  return names;
}

std::string AccessEditor::to_role_name(std::string_view role) const {
  return session_.get_authorization().to_role_name(role);
}

void AccessEditor::check_member(std::string_view role) const {
  if (privileges_.is_member_of(role)) return;
  throw_error(error_code::insufficient_privilege, "must be member of role \"{}\"",
              to_role_name(role));
}

OwnedObject AccessEditor::resolve_object(PgQuery__ObjectType type, const Node& name) const {
  switch (type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return resolve_relation(type, *name.range_var);
    case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
    case PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE: {
      const PgQuery__ObjectWithArgs& object = *name.object_with_args;
      if (const auto routine = find_named_routine(*catalog_, object, type))
        return identify_object(*routine);
      throw_error(error_code::undefined_function, "routine \"{}\" does not exist",
                  get_qualified_name({object.objname, object.n_objname}).name);
    }
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN: {
      const std::string type_name =
          catalog_->resolve_name(NameKind::type, get_qualified_name(get_items(name)));
      if (const auto found = catalog_->find_type(type_name)) return identify_object(*found);
      throw_error(error_code::undefined_object, "type \"{}\" does not exist", type_name);
    }
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      if (catalog_->has_schema(get_string(name))) return identify_schema(get_string(name));
      throw_error(error_code::invalid_schema_name, "schema \"{}\" does not exist",
                  get_string(name));
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
      return identify_database(get_database(get_string(name)));
    default:
      throw_unsupported("an owner or a privilege of this kind of object");
  }
}

OwnedObject AccessEditor::resolve_relation(PgQuery__ObjectType type,
                                           const PgQuery__RangeVar& relation) const {
  std::optional<OwnedObject> object = find_owned_relation(
      *catalog_, catalog_->resolve_name(NameKind::relation, get_qualified_name(relation)));
  if (!object)
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", relation.relname);
  get_privileges().check_schema_usage(object->name);
  // TABLE stands for any relation.
  const ObjectKind kind =
      type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE ? ObjectKind::sequence : ObjectKind::view;
  if (type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE && object->kind != kind) {
    throw_error(error_code::wrong_object_type, "\"{}\" is not a {}", object->name,
                get_kind_name(kind));
  }
  return std::move(*object);
}

AccessEditor::AccessRow AccessEditor::locate_row(const OwnedObject& object) {
  return {object.access_key, fmt::format("{} {}", get_kind_name(object.kind), object.name),
          make_initial_access(object.kind, bootstrap_role)};
}

AccessEditor::AccessRow AccessEditor::locate_row(const DefaultAccessScope& scope) const {
  return {scope.make_key(),
          fmt::format("default privileges on new {}s belonging to role {}",
                      get_kind_name(scope.kind), to_role_name(scope.owner)),
          scope.make_initial_value(), true};
}

Access AccessEditor::read_access(const AccessRow& row) const {
  if (const auto write = change_.writes.find(row.key); write != change_.writes.end()) {
    return write->second ? decode_access(*write->second) : row.initial_value;
  }
  const Access* stored = catalog_->find_access(row.key);
  return stored != nullptr ? *stored : row.initial_value;
}

void AccessEditor::edit_access(const AccessRow& row, absl::FunctionRef<void(Access&)> edit) {
  const Access original = read_access(row);
  Access access = original;
  edit(access);
  if (access == original) return;
  change_.writes[row.key] =
      access == row.initial_value ? std::nullopt : std::optional(encode_access(access));
}

void AccessEditor::send_notice(std::string message) const {
  session_.send_notice(NoticeLevel::notice,
                       Error(error_code::successful_completion, std::move(message)));
}

void AccessEditor::send_warning(std::string_view code, std::string message) const {
  session_.send_notice(NoticeLevel::warning, Error(code, std::move(message)));
}

}  // namespace interlock::sql
