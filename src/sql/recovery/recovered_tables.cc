#include "sql/recovery/recovered_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "kv/write_batch.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/ddl/table_rewrite.h"
#include "sql/execute/raw_operations.h"
#include "sql/types/enum_type.h"

namespace interlock::sql {
namespace {

// Also finds a table that the step creates.
Table get_recovered_table(RecoveryStep& step, std::uint64_t id) {
  if (const auto table = step.get_catalog().find_table_by_id(id)) return *table;
  return decode_table(step.get_catalog_change().writes.at(make_table_key(id)).value());
}

// Returns the current version of the enum `id`, which may have gained labels. If `catalog` lacks
// it, `change` gets a copy with the name `copy_name`.
TypeId find_or_copy_enum(const Catalog& catalog, TypeId id, const std::string& copy_name,
                         CatalogChange& change) {
  EnumType definition = *get_enum_type(id);
  for (const auto& [name, type] : catalog.get_types()) {
    if (!type->is_domain && definition.oid == type->column.type.get_oid())
      return type->column.type.id;
  }
  definition.name = copy_name;
  const DatabaseId database = catalog.get_database_id();
  CatalogChange addition;
  definition.oid = reserve_type_oid(
      catalog.select_database(initial_database).apply_change(change).select_database(database),
      copy_name, addition);
  UserType copy{copy_name};
  copy.column.type = intern_enum_type(std::move(definition));
  addition.put_type(copy);
  for (const auto& [key, row] : addition.writes)
    change.writes[make_stored_key(database, key)] = row;
  return copy.column.type.id;
}

}  // namespace

Table make_recovered_table(const Catalog& cluster_catalog, const Table& original, SiteId site,
                           Environment& environment, CatalogChange& change) {
  // The rows of a dropped database go to initial_database.
  const bool has_database =
      std::ranges::count(cluster_catalog.list_database_ids(), original.database_id) != 0;
  const Catalog catalog =
      cluster_catalog.select_database(has_database ? original.database_id : initial_database);
  Table recovered = make_source_table(catalog, original, site, "recovered", environment);
  recovered.database_id = catalog.get_database_id();
  recovered.is_replicated = false;
  // An operator may write the table, so its key must get a value.
  for (const std::uint32_t position : original.get_primary_key().columns) {
    Column& column = recovered.columns[position];
    column.is_not_null = original.columns[position].is_not_null;
    if (column.is_hidden) column.default_value = original.columns[position].default_value;
  }
  for (std::uint32_t position = 0; position < recovered.columns.size(); ++position) {
    Column& column = recovered.columns[position];
    if (column.is_hidden || !column.type.is_user_defined()) continue;
    const TypeId id = find_or_copy_enum(
        catalog, column.type.id, fmt::format("{}_type_{}", recovered.name, position + 1), change);
    column.type = column.type.is_array() ? get_array_type(id) : id;
  }
  return recovered;
}

proto::RecoveryCursor::SiteChanges& get_site_changes(RecoveryStep& step, SiteId site) {
  for (proto::RecoveryCursor::SiteChanges& changes : *step.get_cursor().mutable_changes()) {
    if (changes.site() == site) return changes;
  }
  proto::RecoveryCursor::SiteChanges& changes = *step.get_cursor().add_changes();
  changes.set_site(site);
  return changes;
}

void save_rows(RecoveryStep& step, const Table& original, SiteId site, std::vector<KeyValue> rows) {
  if (rows.empty()) return;
  proto::RecoveryCursor::SiteChanges& changes = get_site_changes(step, site);
  if (changes.recovered_table_id() == 0) {
    Environment& environment = step.get_context().get_environment();
    Table recovered = make_recovered_table(step.get_catalog(), original, site, environment,
                                           step.get_catalog_change());
    recovered.indexes.front().key_space = make_key_space(environment.draw_random_bits());
    step.get_catalog_change().put_table(recovered);
    changes.set_recovered_table_id(recovered.id);
  }
  const std::string prefix = make_key_prefix(
      get_recovered_table(step, changes.recovered_table_id()).get_primary_key().key_space);
  std::string writes;
  for (auto& [key, row] : rows)
    kv::append_write(writes, {kv::WriteKind::put, key.replace(0, prefix.size(), prefix), row});
  step.add_operation(site, make_replication_operation(writes));
  changes.set_saved_row_count(changes.saved_row_count() + rows.size());
}

std::string find_recovered_table_name(RecoveryStep& step, SiteId site) {
  const std::uint64_t id = get_site_changes(step, site).recovered_table_id();
  return id == 0 ? "" : format_recovered_name(step.get_catalog(), get_recovered_table(step, id));
}

std::string format_recovered_name(const Catalog& catalog, const Table& recovered) {
  return format_cluster_name(
      recovered.database_id,
      catalog.select_database(recovered.database_id).format_qualified_name(recovered.name));
}

}  // namespace interlock::sql
