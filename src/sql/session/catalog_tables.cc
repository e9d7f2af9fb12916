#include "sql/session/catalog_tables.h"

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "sql/session/session.h"

namespace interlock::sql {
namespace {

using Rows = std::vector<Row>;

constexpr std::int64_t catalog_namespace_oid = 11;
constexpr std::int64_t public_namespace_oid = 2200;

// Maps a random id into PostgreSQL's range for users' objects.
std::int64_t make_oid(std::uint64_t id) {
  constexpr std::uint64_t first_user_oid = 16384;
  return static_cast<std::int64_t>(first_user_oid + id % (INT32_MAX - first_user_oid));
}

std::int64_t get_oid(const Table& table) { return make_oid(table.id); }
std::int64_t get_oid(const Index& index) {
  return make_oid(static_cast<std::uint64_t>(index.key_space));
}

template <typename T>
Value make_value(const T& field) {
  if constexpr (std::is_convertible_v<T, std::string_view>) {
    return Value(std::string(field));
  } else {
    return Value(field);
  }
}

template <typename... Fields>
void add_row(Rows& rows, const Fields&... fields) {
  rows.push_back({make_value(fields)...});
}

Value make_optional_text(const std::string& text) { return text.empty() ? Value() : Value(text); }

// Leaves out the primary key of a table that was declared without one.
std::span<const Index> get_visible_indexes(const Table& table) {
  return std::span(table.indexes).subspan(table.has_hidden_key() ? 1 : 0);
}

std::string format_index_definition(const Table& table, const Index& index) {
  std::vector<std::string> names;
  for (std::size_t position = 0; position < index.columns.size(); ++position) {
    std::string& name = names.emplace_back(table.columns[index.columns[position]].name);
    const bool is_descending = index.order.is_descending(position);
    if (is_descending) name += " DESC";
    if (index.order.is_nulls_first(position) != is_descending) {
      name += is_descending ? " NULLS LAST" : " NULLS FIRST";
    }
  }
  return fmt::format("CREATE {}INDEX {} ON public.{} USING btree ({})",
                     index.is_unique ? "UNIQUE " : "", index.name, table.name,
                     fmt::join(names, ", "));
}

std::string format_placement(const Table& table) {
  const std::string_view suffix = table.is_mirrored ? ", mirrored=true" : "";
  if (table.fixed_site != 0) return fmt::format("site={}{}", table.fixed_site, suffix);
  return fmt::format("site_column={}{}",
                     table.columns[table.get_primary_key().columns.front()].name, suffix);
}

void list_relations(const Table& table, Session& session, Rows& rows) {
  const std::string& owner = session.get_engine().administrator_name;
  add_row(rows, get_oid(table), table.name, public_namespace_oid, "r", "p",
          !get_visible_indexes(table).empty(), table.checks.size(), "public", owner, Value(),
          format_placement(table), get_oid(table.get_primary_key()));
  for (const Index& index : get_visible_indexes(table)) {
    add_row(rows, get_oid(index), index.name, public_namespace_oid, "i", "p", false, 0, "public",
            owner, table.name, "", get_oid(index));
  }
}

void list_attributes(const Table& table, Session&, Rows& rows) {
  const auto add_attribute = [&](std::int64_t relation, std::size_t number, const Column& column) {
    const char* identity = column.identity == Identity::none || !column.default_text.empty() ? ""
                           : column.identity == Identity::always                             ? "a"
                                                                                             : "d";
    add_row(rows, relation, column.name, column.type.get_oid(), number, column.type.modifier,
            column.is_not_null, identity, false, format_type(column.type),
            make_optional_text(column.default_text));
  };
  std::size_t number = 0;
  for (const Column& column : table.columns) {
    if (!column.is_hidden) add_attribute(get_oid(table), ++number, column);
  }
  for (const Index& index : get_visible_indexes(table)) {
    number = 0;
    for (const std::uint32_t column : index.columns) {
      add_attribute(get_oid(index), ++number, table.columns[column]);
    }
  }
}

void list_indexes(const Table& table, Session&, Rows& rows) {
  for (const Index& index : get_visible_indexes(table)) {
    add_row(rows, get_oid(index), get_oid(table), index.is_unique, index.is_primary,
            index.state == IndexState::ready, index.name, table.name,
            format_index_definition(table, index),
            make_optional_text(!index.is_constraint ? ""
                               : index.is_primary   ? "p"
                                                    : "u"));
  }
}

void list_constraints(const Table& table, Session&, Rows& rows) {
  for (const CheckConstraint& check : table.checks) {
    add_row(rows, check.name, "c", get_oid(table), fmt::format("CHECK ({})", check.text));
  }
  for (const Index& index : get_visible_indexes(table)) {
    if (!index.is_constraint) continue;
    add_row(rows, index.name, index.is_primary ? "p" : "u", get_oid(table), Value());
  }
}

void list_table_names(const Table& table, Session& session, Rows& rows) {
  add_row(rows, "public", table.name, session.get_engine().administrator_name);
}

void list_index_definitions(const Table& table, Session&, Rows& rows) {
  for (const Index& index : get_visible_indexes(table)) {
    add_row(rows, "public", table.name, index.name, format_index_definition(table, index));
  }
}

void list_standard_tables(const Table& table, Session& session, Rows& rows) {
  add_row(rows, session.get_engine().database_name, "public", table.name, "BASE TABLE");
}

void list_standard_columns(const Table& table, Session& session, Rows& rows) {
  std::size_t number = 0;
  for (const Column& column : table.columns) {
    if (column.is_hidden) continue;
    add_row(rows, session.get_engine().database_name, "public", table.name, column.name, ++number,
            make_optional_text(column.default_text), column.is_not_null ? "NO" : "YES",
            format_type(column.type.id));
  }
}

template <void (*list_rows)(const Table&, Session&, Rows&)>
Task<Rows> read_for_each_table(Session& session, const VirtualTable&) {
  co_await session.refresh_catalog(InDoubtChange::fail);
  Rows rows;
  for (const auto& [name, table] : session.get_catalog()->get_tables()) {
    list_rows(*table, session, rows);
  }
  co_return rows;
}

Task<Rows> read_relations(Session& session, const VirtualTable& table) {
  Rows rows = co_await read_for_each_table<list_relations>(session, table);
  for (const auto& [id, sequence] : session.get_catalog()->get_sequences().get_all()) {
    add_row(rows, make_oid(id), sequence->name, public_namespace_oid, "S", "p", false, 0, "public",
            session.get_engine().administrator_name, Value(), "", make_oid(id));
  }
  co_return rows;
}

Task<Rows> read_roles(Session& session, const VirtualTable&) {
  co_await session.refresh_catalog(InDoubtChange::fail);
  Rows rows;
  add_row(rows, session.get_engine().administrator_name, true, true);
  for (const auto& [name, user] : session.get_catalog()->get_users()) {
    add_row(rows, name, user->is_administrator, user->can_login);
  }
  co_return rows;
}

Task<Rows> read_routines(Session& session, const VirtualTable&) {
  co_await session.refresh_catalog(InDoubtChange::fail);
  Rows rows;
  for (const auto& [name, routine] : session.get_catalog()->get_routines()) {
    std::vector<std::string> parameters;
    for (const auto& [parameter_name, type] : routine->parameters) {
      parameters.push_back(parameter_name + (parameter_name.empty() ? "" : " ") +
                           format_type(type));
    }
    add_row(rows, name, public_namespace_oid, routine->is_procedure ? "p" : "f",
            routine->definition, "public", fmt::to_string(fmt::join(parameters, ", ")));
  }
  co_return rows;
}

Task<Rows> read_namespaces(Session& session, const VirtualTable&) {
  const std::string& owner = session.get_engine().administrator_name;
  Rows rows;
  add_row(rows, catalog_namespace_oid, "pg_catalog", owner);
  add_row(rows, public_namespace_oid, "public", owner);
  co_return rows;
}

Task<Rows> read_databases(Session& session, const VirtualTable&) {
  Rows rows;
  add_row(rows, session.get_engine().database_name, "C", "C",
          session.get_engine().administrator_name);
  co_return rows;
}

Task<Rows> read_types(Session&, const VirtualTable&) {
  Rows rows;
  for (const TypeInfo& type : get_type_infos()) {
    if (type.category == TypeCategory::pseudo) continue;
    const bool is_array = type.category == TypeCategory::array;
    const bool has_array = !is_array && type.id != TypeId::unknown;
    add_row(rows, Type(type.id).get_oid(), type.catalog_name, catalog_namespace_oid, type.size, "b",
            std::string(1, static_cast<char>(type.category)),
            has_array ? Type(get_array_type(type.id)).get_oid() : 0,
            is_array ? Type(type.element).get_oid() : 0);
  }
  co_return rows;
}

Task<Rows> read_settings(Session& session, const VirtualTable&) {
  Rows rows;
  session.get_settings().visit_values(
      [&](std::string_view name, std::string_view value) { add_row(rows, name, value); });
  co_return rows;
}

}  // namespace

std::vector<VirtualTableDefinition> define_catalog_tables() {
  using enum TypeId;
  constexpr std::string_view pg_catalog = "pg_catalog";
  constexpr std::string_view information_schema = "information_schema";
  // clang-format off
  return {
      {{"columns",
        {{"table_catalog", text}, {"table_schema", text}, {"table_name", text},
         {"column_name", text}, {"ordinal_position", integer}, {"column_default", text},
         {"is_nullable", text}, {"data_type", text}}},
       information_schema, read_for_each_table<list_standard_columns>},
      {{"tables",
        {{"table_catalog", text}, {"table_schema", text}, {"table_name", text},
         {"table_type", text}}},
       information_schema, read_for_each_table<list_standard_tables>},
      {{"pg_attribute",
        {{"attrelid", oid}, {"attname", text}, {"atttypid", oid}, {"attnum", smallint},
         {"atttypmod", integer}, {"attnotnull", boolean}, {"attidentity", text},
         {"attisdropped", boolean}, {"type_name", text}, {"default_text", text}}},
       pg_catalog, read_for_each_table<list_attributes>},
      {{"pg_class",
        {{"oid", oid}, {"relname", text}, {"relnamespace", oid}, {"relkind", text},
         {"relpersistence", text}, {"relhasindex", boolean}, {"relchecks", smallint},
         {"schema_name", text}, {"owner_name", text}, {"table_name", text}, {"placement", text},
         {"relfilenode", oid}}},
       pg_catalog, read_relations},
      {{"pg_constraint",
        {{"conname", text}, {"contype", text}, {"conrelid", oid}, {"check_text", text}}},
       pg_catalog, read_for_each_table<list_constraints>},
      {{"pg_database",
        {{"datname", text}, {"datcollate", text}, {"datctype", text}, {"owner_name", text}}},
       pg_catalog, read_databases},
      {{"pg_index",
        {{"indexrelid", oid}, {"indrelid", oid}, {"indisunique", boolean},
         {"indisprimary", boolean}, {"indisvalid", boolean}, {"index_name", text},
         {"table_name", text}, {"definition", text}, {"constraint_type", text}}},
       pg_catalog, read_for_each_table<list_indexes>},
      {{"pg_indexes",
        {{"schemaname", text}, {"tablename", text}, {"indexname", text}, {"indexdef", text}}},
       pg_catalog, read_for_each_table<list_index_definitions>},
      {{"pg_namespace", {{"oid", oid}, {"nspname", text}, {"owner_name", text}}},
       pg_catalog, read_namespaces},
      {{"pg_proc",
        {{"proname", text}, {"pronamespace", oid}, {"prokind", text}, {"prosrc", text},
         {"schema_name", text}, {"arguments", text}}},
       pg_catalog, read_routines},
      {{"pg_roles", {{"rolname", text}, {"rolsuper", boolean}, {"rolcanlogin", boolean}}},
       pg_catalog, read_roles},
      {{"pg_settings", {{"name", text}, {"setting", text}}}, pg_catalog, read_settings},
      {{"pg_tables", {{"schemaname", text}, {"tablename", text}, {"tableowner", text}}},
       pg_catalog, read_for_each_table<list_table_names>},
      {{"pg_type",
        {{"oid", oid}, {"typname", text}, {"typnamespace", oid}, {"typlen", smallint},
         {"typtype", text}, {"typcategory", text}, {"typarray", oid}, {"typelem", oid}}},
       pg_catalog, read_types},
  };
  // clang-format on
}

}  // namespace interlock::sql
