// OWNER TO, REASSIGN OWNED and DROP OWNED.

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/parse/quoting.h"
#include "sql/session/access_editor.h"
#include "sql/session/database_statements.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

void set_owner(AccessEditor& editor, const AccessEditor::AccessRow& row, const std::string& owner) {
  editor.edit_access(row, [&](Access& access) { access.replace_role(access.owner, owner); });
}

void move_public_schema(AccessEditor& editor, DatabaseId database_id, const std::string& old_owner,
                        const std::string& owner) {
  editor.edit_database(database_id, [&](AccessEditor& database) {
    const AccessEditor::AccessRow row = AccessEditor::locate_row(identify_schema(public_schema));
    if (database.read_access(row).owner == old_owner) set_owner(database, row, owner);
  });
}

void change_owner(AccessEditor& editor, const OwnedObject& object, const PgQuery__RoleSpec& role) {
  const Catalog& catalog = editor.get_catalog();
  const std::string owner = editor.get_role(editor.name_role(role)).name;
  editor.get_privileges().check_owner(object);
  editor.check_member(owner);
  if (object.kind == ObjectKind::schema) {
    editor.get_privileges().check_privilege(
        {identify_database(editor.get_session().get_database()), privilege::create});
  } else if (object.kind == ObjectKind::database) {
    check_can_create_databases(editor, "change owner of database");
  } else if (!editor.get_privileges().is_superuser()) {
    RolePrivileges(catalog, owner)
        .check_privilege(
            {identify_schema(catalog.split_name(object.name).schema), privilege::create});
  }
  set_owner(editor, AccessEditor::locate_row(object), owner);

  const std::string& old_owner = get_access(catalog, object).owner;
  if (object.kind == ObjectKind::database) {
    move_public_schema(editor, editor.get_database(object.name).id, old_owner, owner);
  } else if (object.kind == ObjectKind::sequence && owner != old_owner) {
    refuse_if(catalog.get_sequences().find_by_name(object.name)->owner_table_id != 0,
              "changing the owner of a column's sequence apart from its table's");
  } else if (object.kind == ObjectKind::table) {
    const std::uint64_t table_id = catalog.find_table(object.name)->id;
    for (const auto& [id, sequence] : catalog.get_sequences().get_all()) {
      if (sequence->owner_table_id == table_id)
        set_owner(editor, AccessEditor::locate_row(identify_object(*sequence)), owner);
    }
  }
}

void check_has_privileges_of(const AccessEditor& editor, std::string_view role,
                             std::string_view verb) {
  if (editor.get_privileges().has_privileges_of(role)) return;
  throw_error(error_code::insufficient_privilege, "permission denied to {} objects", verb);
}

std::vector<std::string> resolve_old_owners(const AccessEditor& editor, NodeList nodes,
                                            std::string_view verb) {
  std::vector<std::string> roles = editor.resolve_roles(nodes);
  for (const std::string& role : roles) {
    check_has_privileges_of(editor, role, verb);
    if (role != bootstrap_role) continue;
    throw_error(
        error_code::dependent_objects_still_exist,
        "cannot {} objects owned by role {} because they are required by the database system", verb,
        editor.to_role_name(role));
  }
  return roles;
}

}  // namespace

void plan_relation_owner(AccessEditor& editor, const Node& node) {
  const PgQuery__AlterTableStmt& statement = *node.alter_table_stmt;
  const std::string name = editor.get_catalog().resolve_name(
      NameKind::relation, get_qualified_name(*statement.relation));
  if (statement.missing_ok != 0 && !find_owned_relation(editor.get_catalog(), name)) {
    return editor.send_notice(fmt::format("relation \"{}\" does not exist, skipping", name));
  }
  change_owner(editor, editor.resolve_relation(statement.objtype, *statement.relation),
               *statement.cmds[0]->alter_table_cmd->newowner);
}

void plan_object_owner(AccessEditor& editor, const Node& node) {
  const PgQuery__AlterOwnerStmt& statement = *node.alter_owner_stmt;
  change_owner(editor, editor.resolve_object(statement.object_type, *statement.object),
               *statement.newowner);
}

void plan_reassign_owned(AccessEditor& editor, const Node& node) {
  const PgQuery__ReassignOwnedStmt& statement = *node.reassign_owned_stmt;
  const std::vector<std::string> roles =
      resolve_old_owners(editor, {statement.roles, statement.n_roles}, "reassign");
  const std::string owner = editor.get_role(editor.name_role(*statement.newrole)).name;
  check_has_privileges_of(editor, owner, "reassign");
  for (const AccessEditor::AccessRow& row : editor.list_access_rows()) {
    if (!row.is_default && std::ranges::count(roles, editor.read_access(row).owner) != 0)
      set_owner(editor, row, owner);
  }
  // The schema public follows its database.
  for (const Database& database :
       list_databases(editor.get_catalog(), editor.get_session().get_engine().database_name)) {
    const std::string& old_owner =
        get_access(editor.get_catalog(), identify_database(database)).owner;
    if (std::ranges::count(roles, old_owner) != 0)
      move_public_schema(editor, database.id, old_owner, owner);
  }
}

void plan_drop_owned(AccessEditor& editor, const Node& node) {
  const PgQuery__DropOwnedStmt& statement = *node.drop_owned_stmt;
  const std::vector<std::string> roles =
      resolve_old_owners(editor, {statement.roles, statement.n_roles}, "drop");
  const auto is_listed = [&](const std::string& role) {
    return std::ranges::count(roles, role) != 0;
  };
  for (const AccessEditor::AccessRow& row : editor.list_access_rows()) {
    editor.edit_access(row, [&](Access& access) {
      for (const Grant& grant : std::vector(access.grants)) {
        if (is_listed(grant.grantee) && grant.grantee != access.owner) access.revoke_grant(grant);
      }
      if (row.is_default && is_listed(access.owner)) access = row.initial_value;
    });
  }

  const Catalog& catalog = editor.get_catalog();
  CatalogChange& change = editor.get_change();
  const auto is_owned = [&](const auto& descriptor) {
    return is_listed(get_access(catalog, identify_object(*descriptor)).owner);
  };
  for (const auto& [name, table] : catalog.get_tables()) {
    if (is_owned(table)) change.drop_table(*table);
  }
  for (const auto& [name, view] : catalog.get_views()) {
    if (is_owned(view)) change.drop_view(name);
  }
  for (const auto& [name, routine] : catalog.get_routines()) {
    if (is_owned(routine)) change.drop_routine(name);
  }
  // These have dependents of their own kinds, which their DROP statements know.
  for (const OwnedObject& object : list_owned_objects(catalog)) {
    const bool is_schema = object.kind == ObjectKind::schema;
    if ((!is_schema && object.kind != ObjectKind::sequence && object.kind != ObjectKind::type) ||
        !is_listed(get_access(catalog, object).owner))
      continue;
    if (object.kind == ObjectKind::sequence &&
        catalog.get_sequences().find_by_name(object.name)->owner_table_id != 0)
      continue;
    editor.get_later_statements().push_back(fmt::format(
        "DROP {} IF EXISTS {} {}", get_kind_name(object.kind),
        is_schema ? quote_identifier(object.name) : catalog.format_qualified_name(object.name),
        statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE ? "CASCADE" : "RESTRICT"));
  }
}

}  // namespace interlock::sql
