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
#include "sql/ddl/foreign_keys.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

// Returns a table of another name and id that has the rows of `original`, and no constraint.
Table make_source_table(SchemaContext& context, const Table& original) {
  Table source{.id = context.draw_id(),
               .version = context.draw_id(),
               .fixed_site = original.fixed_site,
               .is_replicated = original.is_replicated};
  source.name = context.get_catalog().make_sibling_name(original.name,
                                                        fmt::format("pg_rewrite_{:x}", source.id));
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

std::string format_copy(const Catalog& catalog, const TableEdit& edit, const Table& source) {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (std::uint32_t position = 0; position < source.columns.size(); ++position) {
    const Column& column = edit.table.columns[position];
    if (column.is_hidden || column.generated_value) continue;
    names.push_back(quote_identifier(column.name));
    values.push_back(edit.conversions.contains(position) ? edit.conversions.at(position)
                                                         : names.back());
  }
  refuse_if(names.empty(), "rewriting a table without columns");
  return fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM {} AS {}",
                     catalog.format_qualified_name(edit.table.name), fmt::join(names, ", "),
                     fmt::join(values, ", "), catalog.format_qualified_name(source.name),
                     quote_identifier(catalog.split_name(edit.table.name).name));
}

// Returns `catalog` as the copy sees it. Only gateways fire triggers and check foreign keys.
std::shared_ptr<const Catalog> make_copy_catalog(const Catalog& catalog, std::uint64_t table_id) {
  Table table = *catalog.find_table_by_id(table_id);
  table.triggers.clear();
  table.foreign_keys.clear();
  CatalogChange change;
  change.put_table(table);
  return std::make_shared<const Catalog>(catalog.apply_change(change));
}

}  // namespace

Task<> rewrite_table(SchemaContext& context, TableEdit edit) {
  context.require_version_3("rewriting a table");
  Table& table = edit.table;
  const std::shared_ptr<const Table> original = context.get_catalog().find_table_by_id(table.id);
  table.original_key_space = original->get_original_key_space();
  const Table source = make_source_table(context, *original);
  CatalogChange change;
  for (const Index& index : std::span(original->indexes).subspan(1))
    change.drop_key_space(index.key_space);
  for (Column& column : table.columns) column.missing_value = Value();
  for (Index& index : table.indexes) {
    index.key_space = context.draw_key_space();
    index.state = IndexState::ready;
  }
  change.put_table(source);
  change.put_table(table);
  // To a reader of the change stream, the table is truncated and filled again.
  change.writes[make_truncation_marker_key(table.id)] = std::nullopt;
  co_await context.apply_change(context.get_session(), std::move(change));

  Task<StatementResult> copy =
      context.run_query(format_copy(context.get_catalog(), edit, source),
                        make_copy_catalog(context.get_catalog(), table.id));
  co_await copy;
  CatalogChange removal;
  removal.drop_table(source);
  co_await context.apply_change(context.get_session(), std::move(removal));

  const auto is_converted = [&](std::uint32_t column) { return edit.conversions.contains(column); };
  for (const auto& [name, child] : context.get_catalog().get_tables()) {
    for (const ForeignKey& key : child->foreign_keys) {
      const bool is_affected =
          std::ranges::count(edit.unvalidated_key_ids, key.id) != 0 ||
          (child->id == table.id && std::ranges::any_of(key.columns, is_converted)) ||
          (key.parent_id == table.id && std::ranges::any_of(key.parent_columns, is_converted));
      if (is_affected && !key.is_not_valid) co_await validate_foreign_key(context, *child, key);
    }
  }
}

}  // namespace interlock::sql
