#include "sql/system/system_tables.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/extensions.h"
#include "sql/system/system_rows.h"

namespace interlock::sql {
namespace {

void list_schemas(const CatalogSnapshot& snapshot, SystemRows& rows) {
  const auto add_schema = [&](std::string_view name) {
    rows.add_row({{"oid", snapshot.get_schema_oid(name)},
                  {"nspname", name},
                  {"nspowner", system_oid::administrator}});
  };
  for (const std::string_view name : {"pg_catalog", "public", "information_schema"})
    add_schema(name);
  if (snapshot.get_catalog().has_temporary_objects()) add_schema(temporary_schema);
  std::ranges::for_each(snapshot.get_catalog().get_schemas(), add_schema);
}

void list_comments(const CatalogSnapshot& snapshot, SystemRows& rows) {
  rows.add_row({{"objoid", system_oid::public_schema},
                {"classoid", system_oid::pg_namespace},
                {"description", "standard public schema"}});
  for (const CatalogObject& object : snapshot.get_objects()) {
    for (std::size_t number = 0;
         object.record != nullptr && number <= object.record->column_comments.size(); ++number) {
      const std::string_view comment =
          number == 0 ? object.record->comment : object.get_column_comment(number - 1);
      if (comment.empty()) continue;
      rows.add_row({{"objoid", object.oid},
                    {"classoid", get_class_oid(object.kind)},
                    {"objsubid", number},
                    {"description", comment}});
    }
  }
}

void list_database_rows(const CatalogSnapshot& snapshot, SystemRows& rows) {
  constexpr int utf8_encoding = 6;
  for (const Database& database :
       list_databases(snapshot.get_catalog(), snapshot.get_initial_database_name())) {
    rows.add_row({{"oid", get_database_oid(database.id)},
                  {"datname", database.name},
                  {"datdba", system_oid::administrator},
                  {"encoding", utf8_encoding},
                  {"datlocprovider", 'c'},
                  {"datallowconn", true},
                  {"datconnlimit", -1},
                  {"dattablespace", 1663},
                  {"datcollate", "C"},
                  {"datctype", "C.UTF-8"}});
  }
}

void list_tablespaces(const CatalogSnapshot&, SystemRows& rows) {
  rows.add_row({{"oid", 1663}, {"spcname", "pg_default"}, {"spcowner", system_oid::administrator}});
}

void list_access_methods(const CatalogSnapshot&, SystemRows& rows) {
  rows.add_row({{"oid", system_oid::heap}, {"amname", "heap"}, {"amtype", 't'}});
  rows.add_row({{"oid", system_oid::btree}, {"amname", "btree"}, {"amtype", 'i'}});
  rows.add_row({{"oid", system_oid::gist}, {"amname", "gist"}, {"amtype", 'i'}});
}

void list_extensions(const CatalogSnapshot& snapshot, SystemRows& rows) {
  const auto add_extension = [&](std::uint32_t oid, QualifiedName name) {
    rows.add_row({{"oid", oid},
                  {"extname", name.name},
                  {"extowner", system_oid::administrator},
                  {"extnamespace", snapshot.get_schema_oid(name.schema)},
                  {"extrelocatable", oid != system_oid::plpgsql_extension},
                  {"extversion", find_extension(name.name)->version}});
  };
  add_extension(system_oid::plpgsql_extension, {"pg_catalog", available_extensions.front().name});
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind == ObjectClass::extension) add_extension(object.oid, object.name);
  }
}

void list_available_extensions(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const auto& [name, version, comment] : available_extensions) {
    rows.add_row({{"name", name}, {"default_version", version}, {"comment", comment}});
    if (name == available_extensions.front().name ||
        snapshot.get_catalog().get_extensions().contains(std::string(name))) {
      rows.set_fields({{"installed_version", version}});
    }
  }
}

void list_operator_classes(const CatalogSnapshot&, SystemRows& rows) {
  rows.add_row({{"oid", operator_class_oid},
                {"opcmethod", system_oid::btree},
                {"opcname", "default_ops"},
                {"opcnamespace", system_oid::catalog_schema},
                {"opcowner", system_oid::administrator},
                {"opcdefault", true}});
}

void list_collations(const CatalogSnapshot&, SystemRows& rows) {
  for (const auto& [oid, name] : {std::pair(system_oid::default_collation, "default"),
                                  {system_oid::c_collation, "C"},
                                  {system_oid::c_collation + 1, "POSIX"}}) {
    rows.add_row({{"oid", oid},
                  {"collname", name},
                  {"collnamespace", system_oid::catalog_schema},
                  {"collowner", system_oid::administrator},
                  {"collprovider", oid == system_oid::default_collation ? 'd' : 'c'},
                  {"collisdeterministic", true},
                  {"collencoding", -1}});
  }
}

void list_languages(const CatalogSnapshot&, SystemRows& rows) {
  for (const auto& [oid, name] : {std::pair(system_oid::internal_language, "internal"),
                                  {system_oid::sql_language, "sql"},
                                  {system_oid::plpgsql_language, "plpgsql"}}) {
    rows.add_row({{"oid", oid},
                  {"lanname", name},
                  {"lanowner", system_oid::administrator},
                  {"lanispl", oid == system_oid::plpgsql_language},
                  {"lanpltrusted", oid != system_oid::internal_language}});
  }
}

void list_placements(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::table) continue;
    const Table& table = *object.table;
    rows.add_row({{"table_oid", object.oid},
                  {"schema_name", object.name.schema},
                  {"table_name", object.name.name},
                  {"is_mirrored", table.is_mirrored},
                  {"is_replicated", table.is_replicated},
                  {"ttl_expression", table.expiry ? Value(table.expiry->text) : Value()},
                  table.fixed_site != 0
                      ? SystemField("site", table.is_replicated ? Value() : Value(table.fixed_site))
                      : SystemField("site_column",
                                    table.columns[table.get_primary_key().columns.front()].name)});
  }
}

constexpr auto row_listers =
    std::to_array<std::pair<std::string_view, void (*)(const CatalogSnapshot&, SystemRows&)>>({
        {"interlock_tables", list_placements},
        {"pg_am", list_access_methods},
        {"pg_attrdef", list_defaults},
        {"pg_attribute", list_attributes},
        {"pg_available_extensions", list_available_extensions},
        {"pg_class", list_classes},
        {"pg_collation", list_collations},
        {"pg_constraint", list_constraints},
        {"pg_database", list_database_rows},
        {"pg_depend", list_dependencies},
        {"pg_description", list_comments},
        {"pg_enum", list_enum_labels},
        {"pg_extension", list_extensions},
        {"pg_index", list_indexes},
        {"pg_language", list_languages},
        {"pg_namespace", list_schemas},
        {"pg_opclass", list_operator_classes},
        {"pg_proc", list_routines},
        {"pg_range", list_range_types},
        {"pg_rewrite", list_rules},
        {"pg_sequence", list_sequences},
        {"pg_tablespace", list_tablespaces},
        {"pg_policy", list_expiry_policies},
        {"pg_trigger", list_triggers},
        {"pg_type", list_types},
    });

}  // namespace

std::vector<Row> read_system_table(const CatalogSnapshot& snapshot, std::uint32_t oid) {
  const SystemTable& table = *std::ranges::find(get_system_tables(), oid, &SystemTable::oid);
  SystemRows rows(table);
  for (const auto& [name, list_rows] : row_listers) {
    if (name == table.name) list_rows(snapshot, rows);
  }
  return rows.take_rows();
}

}  // namespace interlock::sql
