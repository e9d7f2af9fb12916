#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/type_commands.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

Task<> drop_schema(SchemaContext& context, std::string_view name) {
  CatalogChange contents;
  std::vector<std::string> types;
  std::vector<std::string> extensions;
  for (const CatalogObject& object : list_objects(context.get_catalog())) {
    if (object.name.schema != name) continue;
    const auto report_object = [&](std::string_view kind) {
      report_cascade(context, fmt::format("{} {}.{}", kind, name, object.name.name),
                     fmt::format("schema {}", name));
    };
    if (object.kind == ObjectClass::table) {
      report_object("table");
      contents.drop_table(*object.table);
    } else if (object.kind == ObjectClass::view) {
      report_object("view");
      contents.drop_view(object.view->name);
    } else if (object.kind == ObjectClass::routine) {
      report_object("function");
      contents.drop_routine(object.routine->name);
    } else if (object.kind == ObjectClass::type) {
      report_object("type");
      types.push_back(object.type->name);
    } else if (object.kind == ObjectClass::extension) {
      report_object("extension");
      extensions.emplace_back(object.name.name);
    } else if (object.kind == ObjectClass::sequence && object.sequence->owner_table_id == 0) {
      report_object("sequence");
    }
  }
  if (!contents.writes.empty())
    co_await context.apply_change(context.get_session(), std::move(contents));
  for (std::string& type : types) co_await drop_type(context, std::move(type));
  for (std::string& extension : extensions) co_await drop_extension(context, std::move(extension));

  CatalogChange change;
  for (const auto& [id, sequence] : context.get_catalog().get_sequences().get_all()) {
    if (context.get_catalog().split_name(sequence->name).schema == name)
      add_sequence_drop(context, *sequence, change);
  }
  change.writes[make_schema_key(name)] = std::nullopt;
  co_await context.apply_change(context.get_session(), std::move(change));
}

}  // namespace

Task<> create_schema(SchemaContext& context) {
  const PgQuery__CreateSchemaStmt& node = *context.get_node().create_schema_stmt;
  // Empty for CURRENT_USER.
  const std::string_view owner = node.authrole != nullptr ? node.authrole->rolename : "";
  const std::string_view name = is_set(node.schemaname) ? node.schemaname : owner;
  refuse_if(
      name.empty() || (node.authrole != nullptr &&
                       node.authrole->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER),
      "this form of CREATE SCHEMA AUTHORIZATION");
  refuse_if(node.n_schema_elts != 0, "a statement inside CREATE SCHEMA");
  if (name.starts_with("pg_"))
    throw_error(error_code::reserved_name, "unacceptable schema name \"{}\"", name);
  if (context.get_catalog().has_schema(name) || is_system_schema(name)) {
    if (node.if_not_exists == 0)
      throw_error(error_code::duplicate_schema, "schema \"{}\" already exists", name);
    co_return context.get_session().add_notice(
        fmt::format("schema \"{}\" already exists, skipping", name));
  }
  // See the stored names of Catalog.
  refuse_if(name.find('.') != std::string_view::npos, "a dot in the name of a schema");
  for (const CatalogObject& object : list_objects(context.get_catalog())) {
    if (object.name.schema == public_schema &&
        object.name.name.starts_with(fmt::format("{}.", name))) {
      throw_unsupported(fmt::format("a schema whose name starts that of \"{}\"", object.name.name));
    }
  }
  CatalogChange change;
  change.writes[make_schema_key(name)] = schema_row;
  co_await context.apply_change(context.get_session(), std::move(change));
  if (owner.empty()) co_return;
  Task<> transfer = context.run_access_statement(
      parse_query(fmt::format("ALTER SCHEMA {} OWNER TO {}", quote_identifier(name),
                              quote_identifier(owner)))
          .front());
  co_await transfer;
}

Task<> drop_schemas(SchemaContext& context) {
  for (const Node* object : get_dropped_objects(context)) {
    const std::string_view name = get_string(*object);
    refuse_if(name == public_schema || name == temporary_schema || is_system_schema(name),
              fmt::format("dropping the schema {}", name));
    if (context.get_catalog().has_schema(name)) {
      co_await drop_schema(context, name);
    } else {
      report_missing(context, error_code::invalid_schema_name, "schema", name);
    }
  }
}

}  // namespace interlock::sql
