#include "sql/topology/row_move.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "sql/ddl/job_chunks.h"
#include "sql/execute/range_split.h"
#include "sql/parse/quoting.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_bound_row_count = 50'000;
constexpr std::size_t max_listed_key_count = 1000;  // More would lock their whole range.
constexpr std::uint64_t max_batch_byte_count = std::uint64_t{2} << 20;

bool has_site_column(const Table& table) { return table.fixed_site == 0 && !table.is_internal(); }

std::uint32_t get_site_position(const Table& table) {
  return table.get_primary_key().columns.front();
}

bool is_binding(const Table& child, const ForeignKey& key, const Table& parent) {
  if (!has_site_column(child) || !has_site_column(parent)) return false;
  const auto column = std::ranges::find(key.parent_columns, get_site_position(parent));
  return column != key.parent_columns.end() &&
         key.columns[column - key.parent_columns.begin()] == get_site_position(child);
}

// Returns `pattern` for each of the names of `columns`, separated by commas.
std::string format_columns(const Table& table, const std::vector<std::uint32_t>& columns,
                           fmt::format_string<std::string> pattern = "{}") {
  std::vector<std::string> texts;
  texts.reserve(columns.size());
  for (const std::uint32_t column : columns)
    texts.push_back(fmt::format(pattern, quote_identifier(table.columns[column].name)));
  return fmt::format("{}", fmt::join(texts, ", "));
}

// Returns conditions that together select the rows whose `columns` equal one of `keys`.
std::vector<std::string> format_key_conditions(const Table& table,
                                               const std::vector<std::uint32_t>& columns,
                                               const std::set<std::string>& keys) {
  std::vector<std::string> conditions;
  for (auto first = keys.begin(); first != keys.end();) {
    const auto last = std::ranges::next(first, max_listed_key_count, keys.end());
    conditions.push_back(fmt::format("({}) IN (({}))", format_columns(table, columns),
                                     fmt::join(first, last, "), (")));
    first = last;
  }
  return conditions;
}

}  // namespace

RowMover::RowMover(const Catalog& catalog, SiteId source, SiteId target)
    : source_(source), target_(target) {
  CatalogChange change;
  std::multimap<std::uint64_t, std::uint64_t> parent_ids;
  for (const auto& original : catalog.list_cluster_tables()) {
    if (original->is_internal()) continue;
    Table table = reveal_hidden_columns(*original);
    table.triggers.clear();

    std::erase_if(table.foreign_keys, [&](const ForeignKey& key) {
      if (!is_binding(*original, key, *catalog.find_table_by_id(key.parent_id))) return false;
      links_.emplace(table.id, Link{key.columns, key.parent_id, key.parent_columns});
      links_.emplace(key.parent_id, Link{key.parent_columns, table.id, key.columns});
      parent_ids.emplace(table.id, key.parent_id);
      return true;
    });
    for (ForeignKey& key : table.foreign_keys) {
      key.update_action = ReferentialAction::cascade;
      key.is_deferrable = key.is_initially_deferred = false;
    }
    change.put_table(table);
  }
  catalog_ = std::make_shared<const Catalog>(catalog.apply_change(change));
  for (const DatabaseId database : catalog.list_database_ids())
    database_catalogs_[database] = select_database(catalog_, database);

  std::set<std::uint64_t> listed_ids;
  const std::function<void(std::uint64_t)> list_table = [&](std::uint64_t id) {
    if (!listed_ids.insert(id).second) return;
    for (auto [parent, end] = parent_ids.equal_range(id); parent != end; ++parent)
      list_table(parent->second);
    tables_.push_back(catalog_->find_table_by_id(id));
  };
  for (const auto& table : catalog_->list_cluster_tables()) {
    if (has_site_column(*table)) list_table(table->id);
  }
}

// Returns the values of `columns` in the source's rows that satisfy `tail`, unless one is NULL.
Task<std::vector<std::string>> RowMover::select_keys(JobTransaction& transaction,
                                                     const Table& table,
                                                     std::vector<std::uint32_t> columns,
                                                     std::string tail) {
  const std::shared_ptr<const Catalog>& catalog = database_catalogs_.at(table.database_id);
  Task<StatementResult> query = transaction.run_query(
      fmt::format("SELECT {} FROM {} WHERE {} = {} AND {}",
                  format_columns(table, columns, "pg_catalog.quote_literal({}::pg_catalog.text)"),
                  catalog->format_qualified_name(table.name),
                  format_columns(table, {get_site_position(table)}), source_, tail),
      catalog);
  const StatementResult result = co_await query;
  std::vector<std::string> keys;
  for (std::string_view bytes = result.rows.get_bytes(); !bytes.empty();) {
    Row literals;
    consume_row(bytes, literals);
    if (std::ranges::any_of(literals, &Value::is_null)) continue;
    std::string& key = keys.emplace_back();
    for (const Value& literal : literals) key += (key.empty() ? "" : ", ") + literal.get_string();
  }
  co_return keys;
}

// The reads lock the rows that they find, and the absence of further children.
Task<RowMover::KeysByTable> RowMover::find_bound_rows(JobTransaction& transaction,
                                                      KeysByTable frontier) {
  KeysByTable rows = frontier;
  for (std::size_t row_count = 0; !frontier.empty();) {
    const auto [id, keys] = *frontier.begin();
    frontier.erase(id);
    const Table& table = *catalog_->find_table_by_id(id);
    row_count += keys.size();
    if (row_count > max_bound_row_count) {
      Error error(error_code::program_limit_exceeded,
                  fmt::format("foreign keys connect a row of table \"{}\" at site {} with over {} "
                              "rows, which cannot move in one transaction",
                              table.name, source_, max_bound_row_count));
      error.hint = "Drop one of those foreign keys until the site is removed.";
      throw std::move(error);
    }
    for (auto [entry, end] = links_.equal_range(id); entry != end; ++entry) {
      const Link& link = entry->second;
      const Table& other = *catalog_->find_table_by_id(link.table_id);
      std::set<std::string> values = keys;
      if (link.own_columns != table.get_primary_key().columns) {
        values.clear();
        for (const std::string& condition :
             format_key_conditions(table, table.get_primary_key().columns, keys)) {
          const auto found = co_await select_keys(transaction, table, link.own_columns, condition);
          values.insert(found.begin(), found.end());
        }
      }
      for (const std::string& condition : format_key_conditions(other, link.columns, values)) {
        const auto found =
            co_await select_keys(transaction, other, other.get_primary_key().columns, condition);
        for (const std::string& key : found) {
          if (rows[other.id].insert(key).second) frontier[other.id].insert(key);
        }
      }
    }
  }
  co_return rows;
}

Task<> RowMover::update_rows(JobTransaction& transaction, const Table& table,
                             std::string condition) {
  const std::shared_ptr<const Catalog>& catalog = database_catalogs_.at(table.database_id);
  Task<StatementResult> update = transaction.run_query(
      fmt::format("UPDATE {0} SET {1} = {2} WHERE {1} = {3} AND {4}",
                  catalog->format_qualified_name(table.name),
                  format_columns(table, {get_site_position(table)}), target_, source_, condition),
      catalog);
  co_await update;
}

Task<std::string> RowMover::move_batch(JobTransaction& transaction, const Table& table,
                                       std::string first_key, std::uint32_t row_count) {
  const KeySpan all_rows = make_key_span(table.get_primary_key(), {}).value();
  SiteSpan chunk{source_, {first_key.empty() ? all_rows.begin : first_key, all_rows.end}};
  proto::Operation split = make_range_split_operation({chunk.span.begin, chunk.span.end},
                                                      {row_count, max_batch_byte_count, 1});
  const proto::OperationResult result =
      co_await transaction.run_operation(source_, std::move(split));
  std::string next_key;
  for (const std::string& key : decode_range_split(result).keys) chunk.span.end = next_key = key;
  const std::string range = format_chunk_condition(table, chunk);
  if (!links_.contains(table.id)) {
    co_await update_rows(transaction, table, range);
    co_return next_key;
  }
  const std::vector<std::string> keys =
      co_await select_keys(transaction, table, table.get_primary_key().columns, range);
  KeysByTable first_rows;
  first_rows[table.id].insert(keys.begin(), keys.end());
  const KeysByTable rows = co_await find_bound_rows(transaction, std::move(first_rows));
  for (const auto& [id, table_keys] : rows) {
    const Table& moved = *catalog_->find_table_by_id(id);
    for (const std::string& condition :
         format_key_conditions(moved, moved.get_primary_key().columns, table_keys)) {
      co_await update_rows(transaction, moved, condition);
    }
  }
  co_return next_key;
}

}  // namespace interlock::sql
