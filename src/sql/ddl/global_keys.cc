#include "sql/ddl/global_keys.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sql/catalog/expression_text.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/expression/key_site.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

// It lacks its version and its key space.
Table define_entry_table(const Table& table, const Index& index) {
  // No statement can write an identifier of this length.
  Table entries{.id = get_entry_table_id(index),
                .name = fmt::format("pg_global_key_{:050x}", get_entry_table_id(index)),
                .is_mirrored = table.is_mirrored,
                .database_id = table.database_id};
  entries.indexed_table_name = table.is_internal() ? table.indexed_table_name : table.name;
  entries.columns.push_back({"key_site", TypeId::integer, true});
  for (const std::uint32_t column : index.columns) {
    if (column < first_expression_column) {
      entries.columns.push_back({table.columns[column].name, table.columns[column].type, true});
    } else {
      const auto& [value, text] = index.expressions[column - first_expression_column];
      entries.columns.push_back({text, value.type, true});
    }
  }
  Index& key = entries.indexes.emplace_back(Index{.name = index.name, .is_unique = true});
  while (key.columns.size() < entries.columns.size()) key.columns.push_back(key.columns.size());
  entries.columns.push_back({"row_site", TypeId::integer, true});
  return entries;
}

}  // namespace

void update_entry_tables(SchemaContext& context, CatalogChange& change) {
  const Catalog after = context.get_catalog().apply_change(change);
  std::set<std::uint64_t> used_ids;
  for (const auto& [name, table] : after.get_tables()) {
    if (const ShadowTable* shadow = find_shadow_table(*table, /*moves_rows=*/true))
      used_ids.insert(shadow->table.id);
    if (is_staging_table(*table)) used_ids.insert(table->id);
  }
  for (const auto& [name, table] : after.get_tables()) {
    if (table->is_internal() && !used_ids.contains(table->id)) continue;
    for (const Index& index : table->indexes) {
      if (!index.is_global()) continue;
      Table entries = define_entry_table(*table, index);
      used_ids.insert(entries.id);
      const std::shared_ptr<const Table> existing = get_entry_table(after, index);
      entries.indexes.front().key_space =
          existing ? existing->get_primary_key().key_space : context.draw_key_space(entries);
      entries.version = existing ? existing->version : 0;
      if (existing && encode_table(entries) == encode_table(*existing)) continue;
      entries.version = context.draw_id();
      change.put_table(entries);
    }
  }
  for (const auto& [name, table] : after.get_tables()) {
    if (table->is_internal() && !used_ids.contains(table->id)) change.drop_table(*table);
  }
}

EntryQuery make_entry_query(const Catalog& catalog, const Table& table, const Index& index) {
  // Only this query can name the entry table.
  Table entries = *get_entry_table(catalog, index);
  entries.name = fmt::format("pg_global_key_{:x}", entries.id);
  for (std::size_t position = 0; position < entries.columns.size(); ++position)
    entries.columns[position].name = fmt::format("c{}", position);
  CatalogChange renaming;
  renaming.put_table(entries);
  const auto format_stored = [&](const StoredExpression& stored) {
    return format_expression(catalog, stored.value, stored.text, table, false);
  };
  std::vector<std::string> values;
  values.reserve(index.columns.size());
  for (const std::uint32_t column : index.columns) {
    values.push_back(column < first_expression_column
                         ? quote_identifier(table.columns[column].name)
                         : format_stored(index.expressions[column - first_expression_column]));
  }
  // As in has_index_entry(), a conjunct that is NULL keeps the later ones from failing.
  std::string condition = "true";
  if (index.predicate) {
    for (const Expression* conjunct : split_conjuncts(index.predicate->value)) {
      condition +=
          fmt::format(" AND coalesce({}, false)",
                      format_expression(catalog, *conjunct, index.predicate->text, table, false));
    }
  }
  const std::string select_text = fmt::format(
      "SELECT pg_catalog.{0}({1}, {2}), {2}, {3} FROM {4} AS {5} WHERE CASE WHEN {6} THEN "
      "pg_catalog.num_nulls({2}) = 0 "
      "END",
      key_site_function_name, index.global_site_count, fmt::join(values, ", "),
      quote_identifier(table.columns[table.get_primary_key().columns.front()].name),
      catalog.format_qualified_name(table.name),
      quote_identifier(catalog.split_name(table.name).name), condition);
  return {fmt::format("INSERT INTO public.{} {}", entries.name, select_text), select_text,
          entries.name, std::make_shared<const Catalog>(catalog.apply_change(renaming))};
}

Task<> fill_entry_table(SchemaContext& context, const Table& table, const Index& index) {
  const EntryQuery query = make_entry_query(context.get_catalog(), table, index);
  Task<StatementResult> insert =
      context.run_query(query.text, {query.entry_table_name, table.name}, query.catalog);
  co_await insert;
}

}  // namespace interlock::sql
