// GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES.

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/session/access_editor.h"

namespace interlock::sql {
namespace {

// By column name. The empty name stands for the whole object.
using PrivilegesByColumn = std::map<std::string_view, Privileges>;

PrivilegesByColumn bind_privileges(const PgQuery__GrantStmt& statement, ObjectKind kind) {
  if (statement.n_privileges == 0) return {{"", get_all_privileges(kind)}};
  PrivilegesByColumn result;
  for (const Node* node : NodeList(statement.privileges, statement.n_privileges)) {
    const PgQuery__AccessPriv& item = *node->access_priv;
    if (item.n_cols != 0 && kind != ObjectKind::table && kind != ObjectKind::view) {
      throw Error(error_code::invalid_grant_operation,
                  "column privileges are only valid for relations");
    }
    const Privileges valid = item.n_cols != 0 ? privilege::all_on_column : get_all_privileges(kind);
    const Privileges privileges = is_set(item.priv_name) ? find_privilege(item.priv_name) : valid;
    if (privileges == 0)
      throw_error(error_code::syntax_error, "unrecognized privilege type \"{}\"", item.priv_name);
    if ((privileges & valid) == 0) {
      throw_error(
          error_code::invalid_grant_operation, "invalid privilege type {} for {}",
          std::ranges::find(get_privilege_names(), privileges, &PrivilegeName::privilege)->keyword,
          item.n_cols != 0 ? "column" : get_kind_name(kind));
    }
    if (item.n_cols == 0) result[""] |= privileges;
    for (const std::string_view column : get_strings({item.cols, item.n_cols}))
      result[column] |= privileges;
  }
  return result;
}

// Grants or revokes `grant.privileges` for each grantee of `statement`.
void apply_to_grantees(const AccessEditor& editor, const PgQuery__GrantStmt& statement, Grant grant,
                       Access& access) {
  if (statement.grant_option != 0) {
    grant.grant_options = grant.privileges;
    if (statement.is_grant == 0) grant.privileges = 0;
  }
  for (std::string& grantee :
       editor.resolve_roles({statement.grantees, statement.n_grantees}, true)) {
    grant.grantee = std::move(grantee);
    if (statement.is_grant != 0) {
      if (statement.grant_option != 0 && grant.grantee == public_role) {
        throw Error(error_code::invalid_grant_operation,
                    "grant options can only be granted to roles");
      }
      access.add_grant(grant);
    } else if (access.revoke_grant(grant) &&
               statement.behavior != PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE) {
      Error error(error_code::dependent_objects_still_exist, "dependent privileges exist");
      error.hint = "Use CASCADE to revoke them too.";
      throw error;
    }
  }
}

std::optional<std::uint32_t> find_position(const Catalog& catalog, const OwnedObject& object,
                                           std::string_view column) {
  if (column.empty()) return std::nullopt;
  const std::vector<std::string> names = list_column_names(catalog, object);
  if (const auto found = std::ranges::find(names, column); found != names.end())
    return found - names.begin();
  throw_error(error_code::undefined_column, "column \"{}\" of relation \"{}\" does not exist",
              column, object.name);
}

void apply_to_object(AccessEditor& editor, const PgQuery__GrantStmt& statement,
                     const OwnedObject& object) {
  const RolePrivileges& own = editor.get_privileges();
  const bool is_grant = statement.is_grant != 0;
  refuse_if(!is_grant && object.kind == ObjectKind::type, "revoking the use of a type");
  for (const auto& [column, privileges] : bind_privileges(statement, object.kind)) {
    const Grant grant =
        own.choose_grantor(object, privileges, find_position(editor.get_catalog(), object, column));
    // As in PostgreSQL, only a role without any privilege on the object gets an error.
    if (grant.privileges == 0) own.check_privilege({object, get_all_privileges(object.kind)});
    if (grant.privileges == 0 || (grant.privileges != privileges && statement.n_privileges != 0)) {
      editor.send_warning(
          is_grant ? error_code::privilege_not_granted : error_code::privilege_not_revoked,
          fmt::format("{} privileges {} for \"{}\"", grant.privileges == 0 ? "no" : "not all",
                      is_grant ? "were granted" : "could be revoked", object.name));
    }
    editor.edit_access(AccessEditor::locate_row(object), [&](Access& access) {
      apply_to_grantees(editor, statement, grant, access);
    });
  }
}

bool is_of_type(ObjectKind kind, PgQuery__ObjectType type) {
  if (kind == ObjectKind::table || kind == ObjectKind::view)
    return type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  if (kind == ObjectKind::sequence) return type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE;
  if (kind != ObjectKind::function && kind != ObjectKind::procedure) return false;
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE ||
         type == (kind == ObjectKind::function ? PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION
                                               : PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE);
}

void check_schemas(const AccessEditor& editor, NodeList schemas) {
  for (const Node* schema : schemas)
    editor.resolve_object(PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA, *schema);
}

}  // namespace

void plan_grant(AccessEditor& editor, const Node& node) {
  const PgQuery__GrantStmt& statement = *node.grant_stmt;
  refuse_if(statement.grantor != nullptr &&
                editor.name_role(*statement.grantor) != editor.get_privileges().get_role().name,
            "a grantor other than the current user");
  const NodeList names(statement.objects, statement.n_objects);
  if (statement.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_OBJECT) {
    for (const Node* name : names)
      apply_to_object(editor, statement, editor.resolve_object(statement.objtype, *name));
    return;
  }
  check_schemas(editor, names);
  editor.resolve_roles({statement.grantees, statement.n_grantees}, true);
  for (const OwnedObject& object : list_owned_objects(editor.get_catalog())) {
    const bool is_in_schemas =
        std::ranges::count(get_strings(names),
                           editor.get_catalog().split_name(object.name).schema) != 0;
    if (is_in_schemas && is_of_type(object.kind, statement.objtype))
      apply_to_object(editor, statement, object);
  }
}

void plan_default_privileges(AccessEditor& editor, const Node& node) {
  const PgQuery__AlterDefaultPrivilegesStmt& statement = *node.alter_default_privileges_stmt;
  const PgQuery__GrantStmt& action = *statement.action;
  refuse_if(action.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE ||
                action.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA,
            "a default privilege on types or schemas");
  std::vector<std::string> owners = {editor.get_role(editor.get_privileges().get_role().name).name};
  std::vector<std::string_view> schemas = {""};
  for (const Node* option : NodeList(statement.options, statement.n_options)) {
    const NodeList items = get_items(*option->def_elem->arg);
    if (std::string_view(option->def_elem->defname) == "roles") {
      owners = editor.resolve_roles(items);
    } else {
      check_schemas(editor, items);
      schemas = get_strings(items);
    }
  }
  for (const std::string& owner : owners) {
    editor.check_member(owner);
    for (const DefaultAccessScope& scope :
         list_default_access_scopes(editor.get_catalog(), owner)) {
      if (std::ranges::count(schemas, scope.schema) == 0 || !is_of_type(scope.kind, action.objtype))
        continue;
      const PrivilegesByColumn privileges = bind_privileges(action, scope.kind);
      if (!privileges.rbegin()->first.empty()) {
        throw Error(error_code::invalid_grant_operation,
                    "default privileges cannot be set for columns");
      }
      editor.edit_access(editor.locate_row(scope), [&](Access& access) {
        apply_to_grantees(editor, action, {.grantor = owner, .privileges = privileges.at("")},
                          access);
      });
    }
  }
}

}  // namespace interlock::sql
