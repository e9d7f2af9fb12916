#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/role_privileges.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {

class Session;

// Plans the catalog change of one statement on roles, owners or privileges. Its reads include its
// earlier writes. Roles are named as in Authorization. The methods throw Error.
class AccessEditor {
 public:
  // One row of sql/catalog/access.h, which need not be stored.
  struct AccessRow {
    std::string key;
    std::string description;  // Such as "table slots".
    Access initial_value;     // What the absence of the row means.
    bool is_default = false;  // It holds default privileges.
  };

  explicit AccessEditor(Session& session);

  // Passes `edit` an editor for `database`, whose writes then become part of this one's.
  void edit_database(DatabaseId database, absl::FunctionRef<void(AccessEditor&)> edit);
  // The same for each database of the cluster.
  void edit_all_databases(absl::FunctionRef<void(AccessEditor&)> edit);
  std::optional<Database> find_database(std::string_view name) const;
  Database get_database(std::string_view name) const;

  Session& get_session() const { return session_; }
  // These are as of the statement's start.
  const Catalog& get_catalog() const { return *catalog_; }
  const RolePrivileges& get_privileges() const { return privileges_; }
  // The session's own editor also lists the rows of the databases themselves.
  std::vector<AccessRow> list_access_rows() const;
  CatalogChange& get_change() { return change_; }
  // DDL that the statement runs after the change.
  std::vector<std::string>& get_later_statements() { return later_statements_; }

  // The role need not exist, and may be public_role.
  std::string name_role(const PgQuery__RoleSpec& role) const;
  // Return null, and throw, if `role` does not exist.
  std::shared_ptr<const User> find_role(const std::string& role) const;
  User get_role(const std::string& role) const;
  // As get_role(), but also refuses a built-in role.
  User get_mutable_role(const std::string& role) const;
  // `roles` are RoleSpecs.
  std::vector<std::string> resolve_roles(NodeList roles, bool allows_public = false) const;
  std::string to_role_name(std::string_view role) const;
  void check_member(std::string_view role) const;

  // `name` has the form that the grammar gives an object of `type`.
  OwnedObject resolve_object(PgQuery__ObjectType type, const Node& name) const;
  OwnedObject resolve_relation(PgQuery__ObjectType type, const PgQuery__RangeVar& relation) const;

  static AccessRow locate_row(const OwnedObject& object);
  AccessRow locate_row(const DefaultAccessScope& scope) const;
  Access read_access(const AccessRow& row) const;
  void edit_access(const AccessRow& row, absl::FunctionRef<void(Access&)> edit);

  void send_notice(std::string message) const;
  void send_warning(std::string_view code, std::string message) const;

 private:
  AccessEditor(Session& session, std::shared_ptr<const Catalog> catalog);

  Session& session_;
  std::shared_ptr<const Catalog> catalog_;
  RolePrivileges privileges_;
  CatalogChange change_;
  std::vector<std::string> later_statements_;
};

// In user_statements.cc.
void plan_create_role(AccessEditor& editor, const Node& node);
void plan_alter_role(AccessEditor& editor, const Node& node);
void plan_role_setting(AccessEditor& editor, const Node& node);
void plan_rename_role(AccessEditor& editor, const Node& node);
void plan_drop_role(AccessEditor& editor, const Node& node);
void plan_grant_role(AccessEditor& editor, const Node& node);

// In grant_statements.cc.
void plan_grant(AccessEditor& editor, const Node& node);
void plan_default_privileges(AccessEditor& editor, const Node& node);

// In owner_statements.cc.
void plan_relation_owner(AccessEditor& editor, const Node& node);
void plan_object_owner(AccessEditor& editor, const Node& node);
void plan_reassign_owned(AccessEditor& editor, const Node& node);
void plan_drop_owned(AccessEditor& editor, const Node& node);

}  // namespace interlock::sql
