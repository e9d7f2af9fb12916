#include "sql/recovery/global_key_page.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "sql/catalog/expression_text.h"
#include "sql/catalog/global_keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/execute/changed_rows.h"

namespace interlock::sql {
namespace {

// The SQL texts of one key. The columns of both relations are c0, the key site, then the key's
// values, and last the row site.
struct EntryRelations {
  EntryRelations(const Catalog& catalog, const GlobalKey& key)
      : entry_table(get_entry_table(catalog, *key.index)),
        query(make_entry_query(catalog, *key.table, *key.index)),
        stored("public." + query.entry_table_name),
        row_site_position(entry_table->columns.size() - 1),
        key_columns(format_key_columns("c{}")),
        all_columns(fmt::format("c0, {}, c{}", key_columns, row_site_position)) {
    // The planner reads a partial index only if the query has its predicate.
    const std::optional<StoredExpression>& predicate = key.index->predicate;
    expected = fmt::format(
        "({} AND ({})) expected ({})", query.select_text,
        predicate ? format_expression(catalog, predicate->value, predicate->text, *key.table, false)
                  : "true",
        all_columns);
  }

  // Returns `pattern` for the position of each of the key's values, separated by commas.
  std::string format_key_columns(fmt::format_string<std::size_t&> pattern) const {
    std::vector<std::string> texts;
    for (std::size_t position = 1; position < row_site_position; ++position)
      texts.push_back(fmt::format(pattern, position));
    return fmt::format("{}", fmt::join(texts, ", "));
  }

  std::shared_ptr<const Table> entry_table;
  EntryQuery query;
  std::string stored;  // The entries.
  std::size_t row_site_position;
  std::string key_columns;
  std::string all_columns;
  std::string expected;  // The entries that the rows need.
};

// Returns the least key that has `key_count` others before it among the entries, or the rows, that
// satisfy `condition` at one site. Returns "" if there is none.
Task<std::string> find_entry_page_end(RecoveryStep& step, const EntryRelations& relations,
                                      std::string condition, std::uint32_t key_count) {
  std::vector<std::string> selects;
  const auto add_select = [&](const std::string& source, std::size_t site_position, SiteId site) {
    selects.push_back(fmt::format(
        "(SELECT {0} FROM {1} WHERE c{2} = {3} AND {4} ORDER BY {0} OFFSET {5} LIMIT 1)",
        relations.key_columns, source, site_position, site, condition, key_count));
  };
  for (const SiteId site : step.list_sites()) {
    add_select(relations.stored, 0, site);
    add_select(relations.expected, relations.row_site_position, site);
  }
  Task<std::vector<Row>> search = step.run_query(
      fmt::format("SELECT pg_catalog.concat_ws(', ', {}) FROM ({}) ends ORDER BY {} LIMIT 1",
                  relations.format_key_columns("pg_catalog.quote_literal(c{})"),
                  fmt::join(selects, " UNION ALL "), relations.key_columns),
      relations.query.catalog);
  const std::vector<Row> rows = co_await search;
  co_return rows.empty() ? "" : rows.front().front().get_string();
}

// One read of both relations, which is all that most pages need.
Task<bool> has_entry_differences(RecoveryStep& step, const EntryRelations& relations,
                                 std::string condition) {
  Task<std::vector<Row>> search = step.run_query(
      fmt::format(
          "SELECT 1 FROM (SELECT *, 1 AS sign FROM {0} WHERE {2} UNION ALL SELECT *, -1 "
          "FROM {1} WHERE {2}) entries GROUP BY {3} HAVING pg_catalog.sum(sign) <> 0 LIMIT 1",
          relations.stored, relations.expected, condition, relations.all_columns),
      relations.query.catalog);
  const std::vector<Row> rows = co_await search;
  co_return !rows.empty();
}

Task<> write_entry_differences(RecoveryStep& step, const EntryRelations& relations,
                               std::string condition) {
  const std::string stored = fmt::format("SELECT * FROM {} WHERE {}", relations.stored, condition);
  const std::string expected =
      fmt::format("SELECT * FROM {} WHERE {}", relations.expected, condition);
  Task<std::vector<Row>> removal = step.run_query(
      fmt::format("DELETE FROM {} WHERE {} AND ({}) IN ({} EXCEPT {})", relations.stored, condition,
                  relations.all_columns, stored, expected),
      relations.query.catalog);
  co_await removal;
  Task<std::vector<Row>> insertion =
      step.run_query(fmt::format("INSERT INTO {} {} EXCEPT {} ON CONFLICT DO NOTHING",
                                 relations.stored, expected, stored),
                     relations.query.catalog);
  co_await insertion;
}

Task<DuplicateKeys> find_duplicate_keys(RecoveryStep& step, const EntryRelations& relations,
                                        std::string condition) {
  Task<std::vector<Row>> search = step.run_query(
      fmt::format("SELECT {0}, pg_catalog.string_agg(c{1}::text, ', ' ORDER BY c{1}), "
                  "pg_catalog.count(*) OVER () FROM {2} WHERE {3} GROUP BY {0} "
                  "HAVING pg_catalog.count(*) > 1 ORDER BY {0} LIMIT {4}",
                  relations.key_columns, relations.row_site_position, relations.expected, condition,
                  max_reported_violation_count),
      relations.query.catalog);
  const std::vector<Row> rows = co_await search;
  std::vector<std::uint32_t> columns(relations.row_site_position - 1);
  std::iota(columns.begin(), columns.end(), 1);
  DuplicateKeys duplicates;
  for (const Row& row : rows) {
    duplicates.count = row.back().get_integer();
    duplicates.descriptions.push_back(
        fmt::format("{} has rows at sites {}",
                    describe_key_values(*relations.entry_table, columns, row,
                                        step.get_context().get_environment().time_zone),
                    row[columns.size()].get_string()));
  }
  co_return duplicates;
}

}  // namespace

std::optional<GlobalKey> find_next_global_key(const Catalog& catalog, std::uint64_t min_id) {
  std::optional<GlobalKey> next;
  for (const auto& table : catalog.list_cluster_tables()) {
    for (const Index& index : table->indexes) {
      // The job that adds any other key rolls back after a recovery.
      const bool is_published = index.state != IndexState::building || !table->pending;
      if (index.is_global() && is_published && !table->is_internal() &&
          get_entry_table_id(index) >= min_id &&
          (!next || get_entry_table_id(index) < get_entry_table_id(*next->index)))
        next = {table, &index};
    }
  }
  return next;
}

Task<DuplicateKeys> rebuild_entry_page(RecoveryStep& step, const GlobalKey& key,
                                       std::uint32_t key_count) {
  const EntryRelations relations(step.get_catalog().select_database(key.table->database_id), key);
  const std::string previous_key = step.get_cursor().key();
  Task<std::string> search = find_entry_page_end(
      step, relations, format_page_condition(relations.key_columns, previous_key), key_count);
  const std::string last_key = co_await search;
  step.get_cursor().set_key(last_key);
  const std::string condition =
      format_page_condition(relations.key_columns, previous_key, last_key);
  // A value has one entry at most, so a duplicate is a difference too.
  if (!co_await has_entry_differences(step, relations, condition)) co_return DuplicateKeys();
  co_await write_entry_differences(step, relations, condition);
  co_return co_await find_duplicate_keys(step, relations, condition);
}

void set_key_state(RecoveryStep& step, const GlobalKey& key, IndexState state) {
  if (key.index->state == state || key.index->state == IndexState::building) return;
  Table table = *key.table;
  std::ranges::find(table.indexes, key.index->key_space, &Index::key_space)->state = state;
  table.version = step.get_context().get_environment().draw_random_bits();
  step.get_catalog_change().put_table(table);
}

}  // namespace interlock::sql
