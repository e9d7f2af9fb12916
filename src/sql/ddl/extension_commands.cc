#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/ascii.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/role_privileges.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/index_definition.h"
#include "sql/parse/lexer.h"

namespace interlock::sql {
namespace {

void check_can_change_extensions(const SchemaContext& context) {
  RolePrivileges(context.get_catalog(), context.get_role())
      .check_privilege({identify_shown_database(context.get_catalog()), privilege::create});
}

bool calls_extension(std::string_view text, std::string_view extension) {
  Lexer lexer(text);
  for (Token name, token = lexer.read_token(); token.kind != TokenKind::end;
       name = std::exchange(token, lexer.read_token())) {
    if (extension == citext_extension && token.is_keyword(citext_extension)) return true;
    if (!token.is_symbol('(')) continue;
    const std::string identifier = name.kind == TokenKind::quoted_identifier
                                       ? std::string(name.text.substr(1, name.text.size() - 2))
                                       : to_lower_case(name.text);
    if (find_function_extension(identifier) == extension) return true;
  }
  return false;
}

// Returns the description of an object that needs `extension`. A body in the form AS '...' does
// not.
std::optional<std::string> find_extension_user(const Catalog& catalog, std::string_view extension) {
  const auto is_caller = [&](const auto& text) { return calls_extension(text, extension); };
  const auto has_own_type = [&](const auto& column) {
    return extension == citext_extension && get_scalar_type(column.type.id) == TypeId::citext;
  };
  for (const auto& [name, table] : catalog.get_tables()) {
    bool is_user = std::ranges::any_of(table->columns,
                                       [&](const Column& column) {
                                         return !column.is_hidden && has_own_type(column);
                                       }) ||
                   std::ranges::any_of(table->columns, is_caller, &Column::default_text);
    Table copy = *table;
    visit_expressions(copy, [&](Expression&, std::string& text) { is_user |= is_caller(text); });
    for (const Index& index : table->indexes)
      is_user |= extension == btree_gist_extension && needs_btree_gist(*table, index);
    if (is_user) return "table " + name;
  }
  for (const auto& [name, type] : catalog.get_types()) {
    if (has_own_type(type->column) || is_caller(type->column.default_text) ||
        std::ranges::any_of(type->checks, is_caller, &CheckConstraint::text))
      return "type " + name;
  }
  for (const auto& [name, view] : catalog.get_views()) {
    if (is_caller(view->definition)) return "view " + name;
  }
  for (const auto& [name, routine] : catalog.get_routines()) {
    if (is_caller(routine->definition)) return "routine " + name;
  }
  return std::nullopt;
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
  // Such a routine would take the calls of the extension's function, or compete for its name.
  for (const auto& [name, routine] : catalog.get_routines()) {
    if (find_function_extension(catalog.split_name(name).name) == extension->name)
      throw_error(error_code::duplicate_function, "function \"{}\" already exists", name);
  }
  if (extension->name == citext_extension &&
      catalog.find_type(catalog.resolve_name(NameKind::type, {schema, citext_extension})))
    throw Error(error_code::duplicate_object, "type \"citext\" already exists");
  CatalogChange change;
  change.writes[make_extension_key(extension->name)] = std::string(schema_row) + schema;
  co_await context.apply_change(context.get_session(), std::move(change));
}

Task<> drop_extension(SchemaContext& context, std::string name) {
  if (const std::optional<std::string> user = find_extension_user(context.get_catalog(), name)) {
    report_cascade(context, *user, "extension " + name);
    throw_unsupported(fmt::format("dropping the extension {} while {} uses it", name, *user));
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
