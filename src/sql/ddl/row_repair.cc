#include "sql/ddl/row_repair.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/expression_text.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/table_rewrite.h"
#include "sql/execute/raw_operations.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/quoting.h"
#include "sql/types/enum_type.h"

namespace interlock::sql {
namespace {

// By column. nullopt stands for the column's default.
using RowConversion = std::vector<std::optional<Expression>>;

// `values` are those before `rewrite`, over the columns of the recovered table. Returns those after
// it.
RowConversion apply_rewrite(const TableRewrite& rewrite, const Table& table, RowConversion values) {
  for (auto position = static_cast<std::uint32_t>(values.size()); position < rewrite.column_count;
       ++position) {
    const auto initial = rewrite.initial_values.find(position);
    values.push_back(initial != rewrite.initial_values.end()
                         ? initial->second
                         : make_constant({}, table.columns[position].type));
  }
  RowConversion converted = values;
  for (auto [position, conversion] : rewrite.conversions) {
    rewrite_nodes(conversion, [&](Expression& node) {
      if (node.kind != ExpressionKind::column) return;
      const std::optional<Expression>& value = values.at(node.index);
      if (!value) throw_unsupported("converting a column whose values are lost");
      // An integer may have been widened without a rewrite.
      node =
          node.type.is_integer() ? make_cast(*value, node.type, CastContext::assignment) : *value;
    });
    converted.at(position) = std::move(conversion);
  }
  return converted;
}

}  // namespace

Table make_recovered_table(const Catalog& catalog, const Table& stale, SiteId site,
                           Environment& environment) {
  Table recovered = make_source_table(catalog, stale, site, "recovered", environment);
  recovered.is_replicated = false;
  // An enum may have gained labels.
  for (Column& column : recovered.columns) {
    for (const auto& [name, type] : catalog.get_types()) {
      if (!type->is_domain && column.type.is_user_defined() &&
          get_enum_type(column.type.id).oid == type->column.type.get_oid())
        column.type =
            column.type.is_array() ? get_array_type(type->column.type.id) : type->column.type.id;
    }
  }
  return recovered;
}

Task<> repeat_rewrites(JobTransaction& transaction, const Catalog& catalog, const Table& recovered,
                       Table table) {
  const std::span rewrites(std::ranges::find(table.rewrites, recovered.get_primary_key().key_space,
                                             &TableRewrite::source),
                           table.rewrites.end());
  refuse_if(rewrites.empty(), "repeating a rewrite that the catalog does not record");
  RowConversion values;
  for (const Column& column : recovered.columns)
    values.emplace_back(make_column(values.size(), column.type));
  for (const TableRewrite& rewrite : rewrites) {
    refuse_if(rewrite.time_zone != rewrites.front().time_zone,
              "repeating rewrites of several time zones");
    values = apply_rewrite(rewrite, table, std::move(values));
  }
  for (const Column& column : std::span(table.columns).subspan(values.size()))
    values.emplace_back(make_constant(column.missing_value, column.type));
  Environment& environment = transaction.get_environment();
  environment.time_zone = find_time_zone(rewrites.front().time_zone).value_or(TimeZone());
  environment.transaction_timestamp = environment.statement_timestamp = rewrites.back().timestamp;

  std::vector<std::string> names;
  std::vector<std::string> outputs;
  for (std::uint32_t position = 0; position < values.size(); ++position) {
    const Column& column = table.columns[position];
    const std::optional<Expression>& value = values[position];
    if (column.is_hidden || column.generated_value || !value) continue;
    names.push_back(quote_identifier(column.name));
    outputs.push_back(fmt::format(
        "{} AS {}", format_expression(catalog, skip_assignment_cast(*value), "", recovered, false),
        names.back()));
  }
  std::string query = fmt::format(
      "INSERT INTO {} {} OVERRIDING SYSTEM VALUE SELECT * FROM (SELECT {} FROM {}) converted",
      catalog.format_qualified_name(table.name),
      names.empty() ? "" : fmt::format("({})", fmt::join(names, ", ")), fmt::join(outputs, ", "),
      catalog.format_qualified_name(recovered.name));
  if (table.fixed_site == 0) {
    query +=
        fmt::format(" WHERE ({}::bigint = {}) IS NOT FALSE",
                    quote_identifier(table.columns[table.get_primary_key().columns.front()].name),
                    recovered.fixed_site);
  }
  // The other sites still have the entries of these rows, so the global keys are filled separately.
  for (Index& index : table.indexes) index.global_site_count = 0;
  table.triggers.clear();
  table.foreign_keys.clear();
  CatalogChange change;
  change.put_table(table);
  Task<> copy = transaction.run_query(
      std::move(query), std::make_shared<const Catalog>(catalog.apply_change(change)));
  co_await copy;
}

Task<> copy_replica(JobTransaction& transaction, const Table& table, SiteId source,
                    SiteId destination) {
  for (const Index& index : table.indexes) {
    Task<proto::OperationResult> scan =
        transaction.run_operation(source, make_scan_operation(get_key_range(index.key_space)));
    const proto::OperationResult rows = co_await scan;
    Task<proto::OperationResult> copy =
        transaction.run_operation(destination, make_put_operation(decode_scanned_rows(rows)));
    co_await copy;
  }
}

Task<> refill_entry_table(JobTransaction& transaction, const Catalog& catalog, const Table& table,
                          const Index& index) {
  const EntryQuery query = make_entry_query(catalog, table, index);
  Task<> removal =
      transaction.run_query("DELETE FROM public." + query.entry_table_name, query.catalog);
  co_await removal;
  // A lost transaction may have removed a duplicate.
  Task<> insert = transaction.run_query(query.text + " ON CONFLICT DO NOTHING", query.catalog);
  co_await insert;
}

}  // namespace interlock::sql
