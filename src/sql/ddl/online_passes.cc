#include "sql/ddl/online_passes.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "kv/access.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/job_chunks.h"
#include "sql/execute/changed_rows.h"
#include "sql/execute/raw_operations.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// A run that lacked the lock on the copies would ask its site for one on each row. The lock on the
// rows excludes a writer that has yet to get its reservation, and may have locked a copy.
proto::Operation make_copy_lock_operation(const ShadowTable& shadow, const KeySpan& span) {
  const KeySpace key_space =
      shadow.key_map != KeySpace{} ? shadow.key_map : shadow.table.get_primary_key().key_space;
  const std::string prefix = make_key_prefix(key_space);
  const bool is_last = span.end.size() <= prefix.size();
  proto::Operation operation;
  proto::Lock& row_lock = *operation.add_locks();
  row_lock.set_key(span.begin);
  row_lock.set_end_key(span.end);
  kv::set_access(row_lock, kv::Access::for_update);
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(prefix + span.begin.substr(prefix.size()));
  lock.set_end_key(is_last ? get_key_range(key_space).end
                           : prefix + span.end.substr(prefix.size()));
  lock.set_is_exclusive(true);
  return make_declared_lock_operation(operation);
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
                       const std::shared_ptr<const Table>& table, OnlinePass pass,
                       Environment environment)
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
  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction_in(environment_);
  std::string condition = format_chunk_condition(*table_, chunk);
  Task<> work =
      pass_.kind == OnlinePass::Kind::moved_rows ? copy_rows(*transaction, std::move(condition))
      : pass_.kind == OnlinePass::Kind::global_key
          ? add_entries(*transaction, std::move(condition))
          : check_chunk_parents(*transaction, catalog_, *table_,
                                table_->foreign_keys[pass_.position], std::move(condition));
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
  if (const ShadowTable* shadow = find_shadow_table(*table_, /*moves_rows=*/false))
    operations.insert(operations.begin(),
                      {chunk.site, make_copy_lock_operation(*shadow, chunk.span)});
  const OperationResults results = co_await context_.run_transaction(std::move(operations));
  co_return get_backfill_remainders(chunk.span, results.back());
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

Task<> check_chunk_parents(JobTransaction& transaction, std::shared_ptr<const Catalog> catalog,
                           const Table& child, const ForeignKey& key, std::string condition) {
  Task<StatementResult> search =
      transaction.run_query(format_orphan_search(*catalog, child, key, condition), catalog);
  const StatementResult result = co_await search;
  if (result.row_count == 0) co_return;
  throw make_orphan_error(*catalog, child, key, get_first_row(result),
                          transaction.get_environment().time_zone);
}

}  // namespace interlock::sql
