#include "sql/ddl/online_passes.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "kv/key_space_set.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/execute/changed_rows.h"
#include "sql/parse/quoting.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

Table reveal_hidden_columns(Table table) {
  for (Column& column : table.columns) {
    if (!std::exchange(column.is_hidden, false)) continue;
    column.name = fmt::format("pg_hidden_{:x}_{}", table.version, &column - table.columns.data());
  }
  return table;
}

std::string format_column_names(const Table& table, std::span<const std::uint32_t> columns) {
  std::vector<std::string> names;
  for (const std::uint32_t column : columns)
    names.push_back(quote_identifier(table.columns[column].name));
  return fmt::format("{}", fmt::join(names, ", "));
}

Row get_first_row(const StatementResult& result) {
  Row row;
  std::string_view bytes = result.rows.get_bytes();
  consume_row(bytes, row);
  return row;
}

}  // namespace

std::vector<OnlinePass> list_online_passes(const Table& table) {
  const PendingChange& pending = *table.pending;
  std::vector<OnlinePass> passes;
  if (!pending.checks.empty() || table.indexes.size() > pending.index_count ||
      find_shadow_table(table, /*moves_rows=*/false) != nullptr) {
    passes.push_back({OnlinePass::Kind::local});
  }
  if (find_shadow_table(table, /*moves_rows=*/true) != nullptr)
    passes.push_back({OnlinePass::Kind::moved_rows});
  for (std::uint32_t position = pending.index_count; position < table.indexes.size(); ++position) {
    if (table.indexes[position].is_global())
      passes.push_back({OnlinePass::Kind::global_key, position});
  }
  for (std::uint32_t position = 0; position < table.foreign_keys.size(); ++position) {
    if (std::ranges::count(pending.validated_key_ids, table.foreign_keys[position].id) != 0)
      passes.push_back({OnlinePass::Kind::foreign_key, position});
  }
  return passes;
}

PassRunner::PassRunner(LeaderJobContext& context, const Catalog& catalog,
                       std::shared_ptr<const Table> table, OnlinePass pass, Environment environment)
    : context_(context),
      pass_(pass),
      environment_(std::move(environment)),
      local_program_(table, {.kind = ProgramKind::backfill}) {
  CatalogChange renaming;
  renaming.put_table(reveal_hidden_columns(*table));
  if (const ShadowTable* shadow = find_shadow_table(*table, /*moves_rows=*/true)) {
    Table copy = reveal_hidden_columns(*catalog.find_table_by_id(shadow->table.id));
    copy.name = make_shadow_name(copy.id, false);
    renaming.put_table(copy);
  }
  catalog_ = std::make_shared<const Catalog>(catalog.apply_change(renaming));
  table_ = catalog_->find_table_by_id(table->id);
}

Task<std::vector<KeySpan>> PassRunner::run_chunk(SiteSpan chunk) {
  if (pass_.kind == OnlinePass::Kind::local) co_return co_await run_local_chunk(std::move(chunk));
  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  std::string condition = format_condition(chunk);
  Task<> work = pass_.kind == OnlinePass::Kind::moved_rows
                    ? copy_rows(*transaction, std::move(condition))
                : pass_.kind == OnlinePass::Kind::global_key
                    ? add_entries(*transaction, std::move(condition))
                    : check_parents(*transaction, std::move(condition));
  co_await work;
  co_await transaction->commit_writes();
  co_return std::vector<KeySpan>();
}

Task<std::vector<KeySpan>> PassRunner::run_local_chunk(SiteSpan chunk) {
  // clock_timestamp() and new hidden keys have the time of the chunk.
  environment_.statement_timestamp = context_.read_clock();
  SiteOperations operations(1, {chunk.site});
  local_program_.build_operation({.spans = {&chunk.span, 1}}, environment_,
                                 operations.front().operation);
  const OperationResults results = co_await context_.run_transaction(std::move(operations));
  co_return get_backfill_remainders(chunk.span, results.front());
}

// Each bound of `chunk` is that of the table, or the key of a row.
std::string PassRunner::format_condition(const SiteSpan& chunk) const {
  const Index& row_key = table_->get_primary_key();
  const std::size_t first = table_->fixed_site == 0 ? 1 : 0;
  const std::span<const std::uint32_t> columns = std::span(row_key.columns).subspan(first);
  std::string condition = "true";
  if (first != 0) {
    condition = fmt::format(
        "{} = {}", format_column_names(*table_, std::span(row_key.columns).first(1)), chunk.site);
  }
  const auto add_bound = [&](std::string_view comparison, std::string_view key) {
    key.remove_prefix(kv::key_space_size);
    std::vector<std::string> literals;
    for (const std::uint32_t column : row_key.columns) {
      literals.push_back(
          quote_literal(format_text(consume_key_value(key), table_->columns[column].type)));
    }
    condition += fmt::format(" AND ({}) {} ({})", format_column_names(*table_, columns), comparison,
                             fmt::join(std::span(literals).subspan(first), ", "));
  };
  const KeySpan all_rows = make_key_span(row_key, {}).value();
  if (columns.empty()) return condition;
  if (chunk.span.begin != all_rows.begin) add_bound(">=", chunk.span.begin);
  if (chunk.span.end != all_rows.end) add_bound("<", chunk.span.end);
  return condition;
}

Task<> PassRunner::copy_rows(JobTransaction& transaction, std::string condition) {
  const Table& shadow = *catalog_->find_table_by_id(table_->pending->shadow->table.id);
  Task<StatementResult> insert = transaction.run_query(
      fmt::format("INSERT INTO public.{} SELECT * FROM {} WHERE {} ON CONFLICT ({}) DO NOTHING",
                  shadow.name, catalog_->format_qualified_name(table_->name), condition,
                  format_column_names(shadow, shadow.get_primary_key().columns)),
      catalog_);
  co_await insert;
}

Task<> PassRunner::add_entries(JobTransaction& transaction, std::string condition) {
  const Index& index = table_->indexes[pass_.position];
  const EntryQuery query = make_entry_query(*catalog_, *table_, index);
  const Table& entries = *query.catalog->find_table_by_id(get_entry_table_id(index));
  const std::vector<std::uint32_t>& key_columns = entries.get_primary_key().columns;
  // An entry of the row's own site is that row's. The update gives any other the row site 0.
  const std::string& row_site = entries.columns.back().name;
  Task<StatementResult> insert = transaction.run_query(
      fmt::format("WITH written AS (INSERT INTO public.{0} AS stored {1} AND {2} ON CONFLICT ({3}) "
                  "DO UPDATE SET {4} = 0 WHERE stored.{4} <> excluded.{4} RETURNING *) "
                  "SELECT * FROM written WHERE {4} = 0 LIMIT 1",
                  entries.name, query.select_text, condition,
                  format_column_names(entries, key_columns), row_site),
      query.catalog);
  const StatementResult result = co_await insert;
  if (result.row_count == 0) co_return;
  const Row entry = get_first_row(result);
  Error error = make_duplicate_key_error(
      *table_, index,
      describe_key_values(*get_entry_table(*catalog_, index), std::span(key_columns).subspan(1),
                          Row(entry.begin() + 1, entry.end()), environment_.time_zone) +
          " is duplicated.");
  error.message = fmt::format("could not create unique index \"{}\"", index.name);
  throw std::move(error);
}

Task<> PassRunner::check_parents(JobTransaction& transaction, std::string condition) {
  const ForeignKey& key = table_->foreign_keys[pass_.position];
  Task<StatementResult> search =
      transaction.run_query(format_orphan_search(*catalog_, *table_, key, condition), catalog_);
  const StatementResult result = co_await search;
  if (result.row_count != 0)
    throw make_orphan_error(*catalog_, *table_, key, get_first_row(result), environment_.time_zone);
}

}  // namespace interlock::sql
