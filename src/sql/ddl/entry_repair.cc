#include "sql/ddl/entry_repair.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "kv/forced_recovery.h"
#include "sql/catalog/expression_text.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/parse/quoting.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// Returns the version row of `entries` at `site`, which is empty if the table has been dropped.
Task<std::string> read_version_row(JobTransaction& transaction, const Table& entries, SiteId site) {
  Task<proto::OperationResult> read =
      transaction.run_operation(site, make_get_operation(make_table_version_key(entries.id)));
  std::vector<KeyValue> rows = decode_scanned_rows(co_await read);
  co_return rows.empty() ? "" : std::move(rows.front().value);
}

std::string list_column_names(const Table& entries) {
  std::vector<std::string> names;
  while (names.size() < entries.columns.size()) names.push_back(fmt::format("c{}", names.size()));
  return fmt::format("{}", fmt::join(names, ", "));
}

// Returns `pattern` for the name of each column of the key's values, separated by commas.
std::string format_key_columns(const Table& entries, fmt::format_string<std::size_t&> pattern) {
  std::vector<std::string> texts;
  for (std::size_t position = 1; position + 1 < entries.columns.size(); ++position)
    texts.push_back(fmt::format(pattern, position));
  return fmt::format("{}", fmt::join(texts, ", "));
}

// Returns the least key that has `key_count` others before it among the entries, or among the
// rows of `row_source`, that satisfy `condition` at one site. Returns "" if there is none.
Task<std::string> find_page_end(JobTransaction& transaction, const EntryQuery& query,
                                const Table& entries, std::string row_source, std::string condition,
                                std::uint32_t key_count) {
  const std::string columns = format_key_columns(entries, "c{}");
  std::vector<std::string> selects;
  const auto add_select = [&](const std::string& source, std::size_t site_column, SiteId site) {
    selects.push_back(fmt::format(
        "(SELECT {0} FROM {1} WHERE c{2} = {3} AND {4} ORDER BY {0} OFFSET {5} LIMIT 1)", columns,
        source, site_column, site, condition, key_count));
  };
  for (SiteId site = 1; site <= transaction.get_site_count(); ++site) {
    add_select("public." + query.entry_table_name, 0, site);
    add_select(row_source, entries.columns.size() - 1, site);
  }
  Task<StatementResult> search = transaction.run_query(
      fmt::format("SELECT pg_catalog.concat_ws(', ', {}) FROM ({}) ends ORDER BY {} LIMIT 1",
                  format_key_columns(entries, "pg_catalog.quote_literal(c{})"),
                  fmt::join(selects, " UNION ALL "), columns),
      query.catalog);
  const StatementResult result = co_await search;
  if (result.rows.empty()) co_return "";
  std::string_view bytes = result.rows.get_bytes();
  Row row;
  consume_row(bytes, row);
  co_return row.front().get_string();
}

// Makes the entries that satisfy `condition` equal the result of `select_text`.
Task<> write_differences(JobTransaction& transaction, const EntryQuery& query, const Table& entries,
                         std::string select_text, std::string condition) {
  const std::string entry_table = "public." + query.entry_table_name;
  Task<StatementResult> removal = transaction.run_query(
      fmt::format("DELETE FROM {0} WHERE {3} AND ({1}) IN (SELECT * FROM {0} WHERE {3} EXCEPT {2})",
                  entry_table, list_column_names(entries), select_text, condition),
      query.catalog);
  co_await removal;
  // A lost transaction may have removed a duplicate.
  Task<StatementResult> insert = transaction.run_query(
      fmt::format("INSERT INTO {0} {1} EXCEPT SELECT * FROM {0} WHERE {2} ON CONFLICT DO NOTHING",
                  entry_table, select_text, condition),
      query.catalog);
  co_await insert;
}

}  // namespace

Task<> set_entries_suspended(JobTransaction& transaction, const Table& entries, SiteId site,
                             bool is_suspended) {
  std::string row = co_await read_version_row(transaction, entries, site);
  if (row.empty() || kv::is_unrepaired_version(row) == is_suspended) co_return;
  row.resize(sizeof(std::uint64_t));
  if (is_suspended) row += kv::unrepaired_version_suffix;
  const KeyValue version{make_table_version_key(entries.id), std::move(row)};
  Task<proto::OperationResult> write =
      transaction.run_operation(site, make_put_operation({version}));
  co_await write;
}

void remove_suspensions(std::vector<KeyValue>& catalog_rows) {
  for (auto& [key, row] : catalog_rows) {
    if (get_catalog_row_kind(key) == CatalogRowKind::table_version &&
        kv::is_unrepaired_version(row))
      row.resize(sizeof(std::uint64_t));
  }
}

Task<> repair_entry_table(JobTransaction& transaction, const Catalog& catalog, const Table& table,
                          const Index& index) {
  const Table& entries = *get_entry_table(catalog, index);
  for (SiteId site = 1; site <= transaction.get_site_count(); ++site)
    co_await set_entries_suspended(transaction, entries, site, false);
  const EntryQuery query = make_entry_query(catalog, table, index);
  Task<> repair = write_differences(transaction, query, entries, query.select_text, "true");
  co_await repair;
}

Task<std::string> repair_entry_page(JobTransaction& transaction, const Catalog& catalog,
                                    const Table& table, const Index& index,
                                    std::string previous_key, std::uint32_t key_count) {
  const Table& entries = *get_entry_table(catalog, index);
  std::vector<SiteId> suspended_sites;  // Only this transaction sees them resumed.
  for (SiteId site = 1; site <= transaction.get_site_count(); ++site) {
    if (!kv::is_unrepaired_version(co_await read_version_row(transaction, entries, site))) continue;
    suspended_sites.push_back(site);
    co_await set_entries_suspended(transaction, entries, site, false);
  }
  const EntryQuery query = make_entry_query(catalog, table, index);
  // The planner reads a partial index only if the query has its predicate.
  const std::string predicate =
      index.predicate
          ? format_expression(catalog, index.predicate->value, index.predicate->text, table, false)
          : "true";
  const std::string row_source = fmt::format("({} AND ({})) expected ({})", query.select_text,
                                             predicate, list_column_names(entries));
  const std::string columns = format_key_columns(entries, "c{}");
  std::string condition =
      previous_key.empty() ? "true" : fmt::format("({}) > ({})", columns, previous_key);
  Task<std::string> search =
      find_page_end(transaction, query, entries, row_source, condition, key_count);
  const std::string last_key = co_await search;
  if (!last_key.empty()) condition += fmt::format(" AND ({}) <= ({})", columns, last_key);
  Task<> repair =
      write_differences(transaction, query, entries,
                        fmt::format("SELECT * FROM {} WHERE {}", row_source, condition), condition);
  co_await repair;
  // Another site may have been forced to recover since the first page.
  for (const SiteId site : suspended_sites) {
    if (!last_key.empty() || site != transaction.get_home_site())
      co_await set_entries_suspended(transaction, entries, site, true);
  }
  co_return last_key;
}

Task<> repair_entries_of_site(JobTransaction& transaction, const Catalog& catalog,
                              const Table& table, const Index& index, SiteId row_site,
                              const std::vector<SiteId>& entry_sites) {
  const Table& entries = *get_entry_table(catalog, index);
  const EntryQuery query = make_entry_query(catalog, table, index);
  const std::string site_column =
      quote_identifier(table.columns[table.get_primary_key().columns.front()].name);
  for (const SiteId site : entry_sites) {
    if (kv::is_unrepaired_version(co_await read_version_row(transaction, entries, site))) continue;
    Task<> repair = write_differences(
        transaction, query, entries,
        fmt::format("SELECT * FROM ({} AND {} = {}) expected ({}) WHERE c0 = {}", query.select_text,
                    site_column, row_site, list_column_names(entries), site),
        fmt::format("c0 = {} AND c{} = {}", site, entries.columns.size() - 1, row_site));
    co_await repair;
  }
}

}  // namespace interlock::sql
