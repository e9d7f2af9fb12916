#include "sql/ddl/table_rewrite.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/table_change.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

// A scan of a partitioned table skips a row that is not at the site which it names. Release 0.3.0
// could store such rows, and a rewrite must not discard them, so it reads each site as a table.
std::vector<Table> make_source_tables(SchemaContext& context, const Table& original) {
  std::vector<Table> sources;
  const SiteSet sites = original.fixed_site != 0
                            ? SiteSet{original.fixed_site}
                            : context.get_session().get_site_map().get_sites(SiteRole::rows);
  for (const SiteId site : sites) {
    sources.push_back(make_source_table(context.get_catalog(), original, site, "pg_rewrite",
                                        context.get_session().get_environment()));
  }
  return sources;
}

std::string format_copy(const Catalog& catalog, const TableEdit& edit,
                        std::span<const Table> sources) {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (std::uint32_t position = 0; position < sources.front().columns.size(); ++position) {
    const Column& column = edit.table.columns[position];
    if (column.is_hidden || column.generated_value) continue;
    names.push_back(quote_identifier(column.name));
    values.push_back(edit.conversions.contains(position) ? edit.conversions.at(position).text
                                                         : names.back());
  }
  std::vector<std::string> scans;
  for (const Table& source : sources)
    scans.push_back("SELECT * FROM " + catalog.format_qualified_name(source.name));
  return fmt::format("INSERT INTO {} {} OVERRIDING SYSTEM VALUE SELECT {} FROM ({}) AS {}",
                     catalog.format_qualified_name(edit.table.name),
                     names.empty() ? "" : fmt::format("({})", fmt::join(names, ", ")),
                     fmt::join(values, ", "), fmt::join(scans, " UNION ALL "),
                     quote_identifier(catalog.split_name(edit.table.name).name));
}

// Returns `catalog` as the copy sees it. Only gateways compute defaults, fire triggers and check
// foreign keys.
std::shared_ptr<const Catalog> make_copy_catalog(const Catalog& catalog, const TableEdit& edit) {
  Table table = *catalog.find_table_by_id(edit.table.id);
  for (auto [position, column] : edit.added_columns) {
    column.is_not_null = table.columns[position].is_not_null;
    column.missing_value = Value();
    table.columns[position] = std::move(column);
  }
  table.triggers.clear();
  table.foreign_keys.clear();
  CatalogChange change;
  change.put_table(table);
  return std::make_shared<const Catalog>(catalog.apply_change(change));
}

// Returns `table` as the sites see it during the copy, if that differs. They evaluate the checks,
// and a NOT VALID one does not apply to the copied rows. They also report the rows for a foreign
// key with a generated column, which the copy does not check.
std::optional<Table> suspend_site_constraints(Table table) {
  bool is_changed = false;
  for (CheckConstraint& check : table.checks) {
    if (!check.is_not_valid) continue;
    check.condition = make_constant(Value(true), TypeId::boolean);
    is_changed = true;
  }
  const auto is_generated = [&](std::uint32_t column) {
    return table.columns[column].generated_value.has_value();
  };
  for (ForeignKey& key : table.foreign_keys) {
    if (std::ranges::none_of(key.columns, is_generated)) continue;
    key.columns.clear();
    is_changed = true;
  }
  return is_changed ? std::optional(std::move(table)) : std::nullopt;
}

bool has_converted_column(const TableEdit& edit, const Table& child, const ForeignKey& key) {
  const auto is_converted = [&](std::uint32_t column) { return edit.conversions.contains(column); };
  return (child.id == edit.table.id && std::ranges::any_of(key.columns, is_converted)) ||
         (key.parent_id == edit.table.id && std::ranges::any_of(key.parent_columns, is_converted));
}

}  // namespace

Table make_source_table(const Catalog& catalog, const Table& original, SiteId site,
                        std::string_view prefix, Environment& environment) {
  Table source{.id = make_object_id(original.name, environment.draw_random_bits()),
               .version = environment.draw_random_bits(),
               .fixed_site = site,
               .is_replicated = original.is_replicated,
               .database_id = original.database_id};
  source.name = catalog.make_sibling_name(original.name, fmt::format("{}_{:x}", prefix, source.id));
  for (const Column& column : original.columns) {
    source.columns.push_back({.name = column.name,
                              .type = column.type,
                              .is_hidden = column.is_hidden,
                              .missing_value = column.missing_value});
  }
  const Index& key = original.get_primary_key();
  source.indexes.push_back({.name = source.name + "_key",
                            .key_space = key.key_space,
                            .columns = key.columns,
                            .is_unique = true});
  return source;
}

Task<> rewrite_table(SchemaContext& context, TableEdit edit) {
  Table& table = edit.table;
  const std::shared_ptr<const Table> original = context.get_catalog().find_table_by_id(table.id);
  table.original_key_space = original->get_original_key_space();
  const std::vector<Table> sources = make_source_tables(context, *original);
  CatalogChange change;
  for (const Index& index : std::span(original->indexes).subspan(1))
    change.drop_key_space(index.key_space);
  for (Column& column : table.columns) column.missing_value = Value();
  for (Index& index : table.indexes) {
    check_index_is_built(index);
    context.replace_key_space(table, index);
  }
  std::vector<std::string> copied_tables = {table.name};
  CatalogChange completion;
  for (const Table& source : sources) {
    change.put_table(source);
    completion.drop_table(source);
    copied_tables.push_back(source.name);
  }
  const std::optional<Table> suspended_table = suspend_site_constraints(table);
  change.put_table(suspended_table.value_or(table));
  // To a reader of the change stream, the table is truncated and filled again.
  change.writes[make_truncation_marker_key(table.id)] = std::nullopt;
  std::vector<std::pair<std::uint64_t, std::string>> unvalidated_keys;  // Child id and key name.
  for (const auto& [name, stored] : context.get_catalog().get_tables()) {
    const Table& child = stored->id == table.id ? table : *stored;
    for (const ForeignKey& key : child.foreign_keys) {
      const bool is_converted = has_converted_column(edit, child, key);
      // A job may have validated some of the old values.
      if (is_converted && child.pending && key.is_not_valid) throw make_busy_table_error(child);
      if (is_converted && key.is_deferrable) context.converted_key_ids.insert(key.id);
      if (!key.is_not_valid &&
          (is_converted || std::ranges::count(edit.unvalidated_key_ids, key.id) != 0))
        unvalidated_keys.emplace_back(child.id, key.name);
    }
  }
  co_await context.apply_change(context.get_session(), std::move(change));

  Task<StatementResult> copy =
      context.run_query(format_copy(context.get_catalog(), edit, sources), std::move(copied_tables),
                        make_copy_catalog(context.get_catalog(), edit));
  co_await copy;
  if (suspended_table) {
    Table completed = *context.get_catalog().find_table_by_id(table.id);
    completed.checks = table.checks;
    completed.foreign_keys = table.foreign_keys;
    completed.version = context.draw_id();
    completion.put_table(completed);
  }
  co_await context.apply_change(context.get_session(), std::move(completion));

  for (const auto& [name, child] : context.get_catalog().get_tables()) {
    for (const ForeignKey& key : child->foreign_keys) {
      if (std::ranges::count(unvalidated_keys, std::pair(child->id, key.name)) == 0) continue;
      co_await validate_foreign_key(context, *child, key);
    }
  }
}

}  // namespace interlock::sql
