#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

#include "sql/catalog/extensions.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/role_privileges.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/index_definition.h"

namespace interlock::sql {
namespace {

void check_can_change_extensions(const SchemaContext& context) {
  RolePrivileges(context.get_catalog(), context.get_role())
      .check_privilege({identify_database("of this cluster"), privilege::create});
}

}  // namespace

Task<> create_extension(SchemaContext& context) {
  const PgQuery__CreateExtensionStmt& node = *context.get_node().create_extension_stmt;
  const Extension* extension = find_extension(node.extname);
  refuse_if(extension == nullptr, fmt::format("the extension \"{}\"", node.extname));
  const Catalog& catalog = context.get_catalog();
  if (extension == available_extensions.data() || catalog.get_extensions().contains(node.extname)) {
    const std::string message = fmt::format("extension \"{}\" already exists", node.extname);
    if (node.if_not_exists == 0) throw Error(error_code::duplicate_object, message);
    co_return context.get_session().add_notice(message + ", skipping");
  }
  refuse_if(context.get_session().get_cluster_version() < ClusterVersion::v5,
            "CREATE EXTENSION before cluster version 5");
  check_can_change_extensions(context);
  std::string schema;
  for (const Node* item : NodeList(node.options, node.n_options)) {
    const std::string_view option = item->def_elem->defname;
    if (option == "schema") schema = get_string(*item->def_elem->arg);
    refuse_if(option == "new_version" && get_string(*item->def_elem->arg) != extension->version,
              fmt::format("a version of {} other than {}", extension->name, extension->version));
  }
  if (schema != "pg_catalog") {
    const std::string stored_name = catalog.make_new_name({schema, extension->name});
    schema = catalog.split_name(stored_name).schema;
  }
  CatalogChange change;
  change.writes[make_extension_key(extension->name)] = std::string(schema_row) + schema;
  co_await context.apply_change(context.get_session(), std::move(change));
}

Task<> drop_extension(SchemaContext& context, std::string name) {
  for (const auto& [table_name, table] : context.get_catalog().get_tables()) {
    for (const Index& index : table->indexes) {
      if (name != btree_gist_extension || !needs_btree_gist(*table, index)) continue;
      report_cascade(context, fmt::format("constraint {} on table {}", index.name, table_name),
                     "extension " + name);
      throw_unsupported("dropping btree_gist together with a constraint that needs it");
    }
  }
  CatalogChange change;
  change.writes[make_extension_key(name)] = std::nullopt;
  co_await context.apply_change(context.get_session(), std::move(change));
}

Task<> drop_extensions(SchemaContext& context) {
  for (const Node* object : get_dropped_objects(context)) {
    const std::string name(get_string(*object));
    refuse_if(name == available_extensions.front().name, "dropping the extension " + name);
    if (context.get_catalog().get_extensions().contains(name)) {
      check_can_change_extensions(context);
      co_await drop_extension(context, name);
    } else {
      report_missing(context, error_code::undefined_object, "extension", name);
    }
  }
}

}  // namespace interlock::sql
