#include "sql/ddl/row_repair.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kv/write_batch.h"
#include "sql/catalog/expression_text.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/ddl/table_rewrite.h"
#include "sql/execute/raw_operations.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/quoting.h"
#include "sql/types/enum_type.h"

namespace interlock::sql {
namespace {

constexpr std::size_t replica_page_bytes = std::size_t{4} << 20;
constexpr int max_transaction_page_count = 4;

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
      if (node.type.is_user_defined() && value->type.id != node.type.id)
        throw_unsupported("converting an enum whose labels have changed since");
      // An integer may have been widened without a rewrite.
      node =
          node.type.is_integer() ? make_cast(*value, node.type, CastContext::assignment) : *value;
    });
    converted.at(position) = std::move(conversion);
  }
  return converted;
}

// Returns `recovered`, in which each enum column that is converted, or that `table` has dropped,
// has the labels with which a conversion first read it.
Table restore_labels(Table recovered, const Table& table, std::span<const TableRewrite> rewrites) {
  for (std::uint32_t position = 0; position < recovered.columns.size(); ++position) {
    if (!recovered.columns[position].type.is_user_defined()) continue;
    std::optional<Type> read_type;
    bool is_replaced = table.columns[position].is_hidden;
    for (const TableRewrite& rewrite : rewrites) {
      std::optional<Type> type;
      for (auto [target, conversion] : rewrite.conversions) {
        rewrite_nodes(conversion, [&](const Expression& node) {
          if (node.kind == ExpressionKind::column && node.index == position) type = node.type;
        });
      }
      if (!read_type) read_type = type;
      if (!rewrite.conversions.contains(position)) continue;
      is_replaced = true;
      break;
    }
    if (is_replaced && read_type) recovered.columns[position].type = *read_type;
  }
  return recovered;
}

// For a value whose column was widened later, so that storing it does not repeat its last cast.
Expression make_explicit(Expression value) {
  if (value.kind == ExpressionKind::cast)
    value.index = static_cast<std::uint32_t>(CastContext::explicit_cast);
  return value;
}

// Returns the writes that make the first rows of `range` at `destination` equal those at `source`,
// and removes those rows from `range`. Returns nullopt if neither site has any.
Task<std::optional<std::string>> compare_replica_page(JobTransaction& transaction,
                                                      kv::KeyRange& range, SiteId source,
                                                      SiteId destination,
                                                      SourceState source_state) {
  proto::Operation scan = make_scan_operation(range);
  scan.set_page_bytes(replica_page_bytes);
  SiteOperations scans;
  for (const SiteId site : {source, destination}) scans.push_back({site, scan});
  if (source_state == SourceState::repaired) {
    // A site that awaits its repair refuses a transaction whose first request has `refuses_waits`.
    proto::Operation probe =
        make_unlocked_scan_operation({make_recovery_key(), make_recovery_key() + '\0'});
    probe.set_refuses_waits(true);
    scans.push_back({source, std::move(probe)});
  }
  OperationResults pages;
  try {
    pages = co_await transaction.run_operations(std::move(scans), Continuation::more_rounds);
  } catch (Error& error) {
    if (error.code == error_code::lock_not_available)
      error.code = error_code::serialization_failure;
    throw;
  }
  const std::vector<KeyValue> source_rows = decode_scanned_rows(pages[0]);
  const std::vector<KeyValue> destination_rows = decode_scanned_rows(pages[1]);
  if (source_rows.empty() && destination_rows.empty()) co_return std::nullopt;
  std::string end = range.end;  // Of the keys that both pages cover.
  for (const std::vector<KeyValue>* rows : {&source_rows, &destination_rows}) {
    if (!rows->empty()) end = std::min(end, rows->back().key + '\0');
  }
  std::map<std::string_view, kv::Write> differences;
  for (const auto& [key, row] : source_rows) differences[key] = {kv::WriteKind::put, key, row};
  for (const auto& [key, row] : destination_rows) {
    const auto [difference, is_extra] =
        differences.try_emplace(key, kv::Write{kv::WriteKind::erase, key, {}});
    if (!is_extra && difference->second.value == row) differences.erase(difference);
  }
  std::string writes;
  for (const auto& [key, write] : differences) {
    if (key < end) kv::append_write(writes, write);
  }
  range.begin = std::move(end);
  co_return writes;
}

std::string make_recovered_type_name(const Table& recovered, std::uint32_t position) {
  return fmt::format("{}_type_{}", recovered.name, position + 1);
}

// Returns the current version of the enum `id`, which may have gained labels. If `catalog` lacks
// it, `change` gets a copy with the name `copy_name`.
TypeId find_or_copy_enum(const Catalog& catalog, TypeId id, const std::string& copy_name,
                         CatalogChange& change) {
  EnumType definition = get_enum_type(id);
  for (const auto& [name, type] : catalog.get_types()) {
    if (!type->is_domain && definition.oid == type->column.type.get_oid())
      return type->column.type.id;
  }
  definition.name = copy_name;
  definition.oid = reserve_type_oid(catalog.apply_change(change), copy_name, change);
  UserType copy{copy_name};
  copy.column.type = intern_enum_type(std::move(definition));
  change.put_type(copy);
  return copy.column.type.id;
}

}  // namespace

Table make_recovered_table(const Catalog& catalog, const Table& stale, SiteId site,
                           Environment& environment, CatalogChange& change) {
  Table recovered = make_source_table(catalog, stale, site, "recovered", environment);
  recovered.is_replicated = false;
  // An operator may write the table, so its key must get a value.
  for (const std::uint32_t position : stale.get_primary_key().columns) {
    Column& column = recovered.columns[position];
    column.is_not_null = stale.columns[position].is_not_null;
    if (column.is_hidden) column.default_value = stale.columns[position].default_value;
  }
  for (std::uint32_t position = 0; position < recovered.columns.size(); ++position) {
    Column& column = recovered.columns[position];
    if (column.is_hidden || !column.type.is_user_defined()) continue;
    const TypeId id = find_or_copy_enum(catalog, column.type.id,
                                        make_recovered_type_name(recovered, position), change);
    column.type = column.type.is_array() ? get_array_type(id) : id;
  }
  return recovered;
}

void drop_recovered_table(const Catalog& catalog, const Table& recovered, CatalogChange& change) {
  change.drop_table(recovered);
  for (std::uint32_t position = 0; position < recovered.columns.size(); ++position) {
    const Type type = recovered.columns[position].type;
    const std::string name = make_recovered_type_name(recovered, position);
    if (!type.is_user_defined() || get_enum_type(type.id).name != name) continue;
    change.drop_type(name);
    const CatalogObject object{ObjectClass::type, catalog.split_name(name)};
    change.writes[make_object_record_key(object.get_identity())] = std::nullopt;
  }
}

Task<bool> copy_recovered_page(JobTransaction& transaction, kv::KeyRange& range,
                               const Table& recovered) {
  proto::Operation scan = make_scan_operation(range);
  scan.set_page_bytes(replica_page_bytes);
  Task<proto::OperationResult> read =
      transaction.run_operation(recovered.fixed_site, std::move(scan));
  std::vector<KeyValue> rows = decode_scanned_rows(co_await read);
  if (rows.empty()) co_return false;
  std::string next_key = rows.back().key + '\0';
  const std::string prefix = get_key_range(recovered.get_primary_key().key_space).begin;
  for (KeyValue& row : rows) row.key.replace(0, prefix.size(), prefix);
  Task<proto::OperationResult> write =
      transaction.run_operation(recovered.fixed_site, make_put_operation(rows));
  co_await write;
  range.begin = std::move(next_key);
  co_return true;
}

Task<> repeat_rewrites(JobTransaction& transaction, const Catalog& catalog, const Table& recovered,
                       Table table) {
  const std::span rewrites(std::ranges::find(table.rewrites, recovered.get_primary_key().key_space,
                                             &TableRewrite::source),
                           table.rewrites.end());
  refuse_if(rewrites.empty(), "repeating a rewrite that the catalog does not record");
  const Table source = restore_labels(recovered, table, rewrites);
  RowConversion values;
  for (const Column& column : source.columns)
    values.emplace_back(make_column(values.size(), column.type));
  for (const TableRewrite& rewrite : rewrites) {
    refuse_if(rewrite.time_zone != rewrites.front().time_zone,
              "repeating rewrites of several time zones or interval styles");
    values = apply_rewrite(rewrite, table, std::move(values));
  }
  for (const Column& column : std::span(table.columns).subspan(values.size()))
    values.emplace_back(make_constant(column.missing_value, column.type));
  Environment& environment = transaction.get_environment();
  restore_settings(rewrites.front(), environment);
  environment.transaction_timestamp = environment.statement_timestamp = rewrites.back().timestamp;

  std::vector<std::string> names;
  std::vector<std::string> outputs;
  for (std::uint32_t position = 0; position < values.size(); ++position) {
    const Column& column = table.columns[position];
    const std::optional<Expression>& value = values[position];
    if (column.is_hidden || column.generated_value || !value) continue;
    names.push_back(quote_identifier(column.name));
    outputs.push_back(fmt::format(
        "{} AS {}",
        format_expression(
            catalog,
            value->type == column.type ? skip_assignment_cast(*value) : make_explicit(*value), "",
            source, false),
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
  change.put_table(source);
  Task<StatementResult> copy = transaction.run_query(
      std::move(query), std::make_shared<const Catalog>(catalog.apply_change(change)));
  co_await copy;
}

Task<bool> copy_replica_page(JobTransaction& transaction, kv::KeyRange& range, SiteId source,
                             SiteId destination, SourceState source_state) {
  const std::optional<std::string> writes =
      co_await compare_replica_page(transaction, range, source, destination, source_state);
  if (writes && !writes->empty()) {
    Task<proto::OperationResult> copy =
        transaction.run_operation(destination, make_replication_operation(*writes));
    co_await copy;
  }
  co_return writes.has_value();
}

Task<> commit_pages(RepairContext& context, std::function<Task<bool>(JobTransaction&)> copy_page) {
  for (bool has_rows = true; has_rows;) {
    const std::unique_ptr<JobTransaction> transaction = context.begin_transaction();
    for (int page_count = 0; has_rows && page_count < max_transaction_page_count; ++page_count)
      has_rows = co_await copy_page(*transaction);
    co_await transaction->commit_writes();
  }
}

Task<> copy_replica(RepairContext& context, const Table& table, SiteId source, SiteId destination,
                    SourceState source_state) {
  for (const Index& index : table.indexes) {
    kv::KeyRange range = get_key_range(index.key_space);
    Task<> copy = commit_pages(context, [&](JobTransaction& transaction) {
      return copy_replica_page(transaction, range, source, destination, source_state);
    });
    co_await copy;
  }
}

Task<bool> have_equal_replicas(RepairContext& context, const Table& table, SiteId site,
                               SiteId other_site) {
  kv::KeyRange range = get_key_range(table.get_primary_key().key_space);
  for (;;) {
    const std::unique_ptr<JobTransaction> transaction = context.begin_transaction();
    const std::optional<std::string> writes =
        co_await compare_replica_page(*transaction, range, site, other_site, SourceState::any);
    co_await transaction->commit_writes();
    if (!writes || !writes->empty()) co_return !writes.has_value();
  }
}

}  // namespace interlock::sql
