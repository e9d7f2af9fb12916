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
#include "sql/types/text_format.h"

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

// The columns that a move can change through a cascade or a generation expression.
class DerivedChanges {
 public:
  explicit DerivedChanges(const Catalog& catalog) : catalog_(catalog) {
    for (std::size_t previous_count = SIZE_MAX; previous_count != count_findings();) {
      previous_count = count_findings();
      for (const auto& table : catalog.list_cluster_tables()) {
        if (table->is_internal()) continue;
        add_generated_columns(*table);
        for (const ForeignKey& key : table->foreign_keys) add_foreign_key(*table, key);
      }
    }
  }

  // True if the binding keys of `table` must be enforced: the move can change one of them, or a
  // primary key by which it identifies their rows, in this table or in one that is bound to it.
  bool needs_key_checks(const Table& table) const { return checked_table_ids_.contains(table.id); }

  // A cascade cannot assign a generated column, and does not check its own key afterwards.
  bool can_cascade(const Table& child, const ForeignKey& key) const {
    return std::ranges::none_of(key.columns, [&](std::uint32_t column) {
      return child.columns[column].generated_value && columns_.contains({child.id, column});
    });
  }

 private:
  std::size_t count_findings() const { return columns_.size() + checked_table_ids_.size(); }

  bool may_change(const Table& table, std::uint32_t column) const {
    return columns_.contains({table.id, column}) ||
           (has_site_column(table) && column == get_site_position(table));
  }

  bool has_derived_column(const Table& table, const std::vector<std::uint32_t>& key_columns) const {
    const auto is_derived = [&](std::uint32_t column) {
      return columns_.contains({table.id, column});
    };
    return std::ranges::any_of(key_columns, is_derived) ||
           std::ranges::any_of(table.get_primary_key().columns, is_derived);
  }

  void add_generated_columns(const Table& table) {
    for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
      const std::optional<Expression>& value = table.columns[position].generated_value;
      if (value && std::ranges::any_of(get_used_columns(*value), [&](std::uint32_t input) {
            return may_change(table, input);
          }))
        columns_.emplace(table.id, position);
    }
  }

  void add_foreign_key(const Table& child, const ForeignKey& key) {
    const Table& parent = *catalog_.find_table_by_id(key.parent_id);
    const bool is_bound = is_binding(child, key, parent);
    for (std::size_t index = 0; index < key.columns.size(); ++index) {
      const bool is_site_pair = is_bound && key.parent_columns[index] == get_site_position(parent);
      if (!is_site_pair && may_change(parent, key.parent_columns[index]))
        columns_.emplace(child.id, key.columns[index]);
    }
    if (is_bound &&
        (has_derived_column(child, key.columns) || has_derived_column(parent, key.parent_columns) ||
         needs_key_checks(child) || needs_key_checks(parent)))
      checked_table_ids_.insert({child.id, parent.id});
  }

  const Catalog& catalog_;
  std::set<std::pair<std::uint64_t, std::uint32_t>> columns_;  // Table ids and positions.
  std::set<std::uint64_t> checked_table_ids_;
};

// An integer is unquoted, so that it can be compared with a column of a narrower type.
RowMover::Literal format_literal(const Column& column, const Value& value) {
  if (value.is_null()) return std::nullopt;
  const std::string text = format_text(value, column.type);
  return column.type.is_integer() ? text : quote_literal(text);
}

// Returns conditions that together select the rows whose `columns` are not distinct from one of
// `keys`. A row key can hold NULL in a former site column.
std::vector<std::string> format_key_conditions(const Table& table,
                                               const std::vector<std::uint32_t>& columns,
                                               const std::set<RowMover::Key>& keys) {
  std::map<std::string, std::vector<std::string>> lists;  // By the text that precedes them.
  for (const RowMover::Key& key : keys) {
    std::string prefix;
    std::vector<std::uint32_t> compared_columns;
    std::vector<std::string_view> literals;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (key[index]) {
        compared_columns.push_back(columns[index]);
        literals.emplace_back(*key[index]);
      } else {
        prefix += quote_identifier(table.columns[columns[index]].name) + " IS NULL AND ";
      }
    }
    lists[fmt::format("{}({}) IN", prefix, format_column_names(table, compared_columns))].push_back(
        fmt::format("({})", fmt::join(literals, ", ")));
  }
  std::vector<std::string> conditions;
  for (const auto& [prefix, list] : lists) {
    for (auto first = list.begin(); first != list.end();) {
      const auto last = std::ranges::next(first, max_listed_key_count, list.end());
      conditions.push_back(fmt::format("{} ({})", prefix, fmt::join(first, last, ", ")));
      first = last;
    }
  }
  return conditions;
}

std::string quote_site_column(const Table& table) {
  return quote_identifier(table.columns[get_site_position(table)].name);
}

}  // namespace

RowMover::RowMover(const Catalog& catalog, SiteId source, SiteId target)
    : source_(source), target_(target) {
  const DerivedChanges derived_changes(catalog);
  CatalogChange change;
  std::multimap<std::uint64_t, std::uint64_t> parent_ids;
  for (const auto& original : catalog.list_cluster_tables()) {
    if (original->is_internal()) continue;
    Table table = reveal_hidden_columns(*original);
    table.triggers.clear();

    std::erase_if(table.foreign_keys, [&](const ForeignKey& key) {
      parent_ids.emplace(table.id, key.parent_id);
      if (!is_binding(*original, key, *catalog.find_table_by_id(key.parent_id)) ||
          derived_changes.needs_key_checks(table))
        return false;
      links_.emplace(table.id, Link{key.columns, key.parent_id, key.parent_columns});
      links_.emplace(key.parent_id, Link{key.parent_columns, table.id, key.columns});
      return true;
    });
    for (ForeignKey& key : table.foreign_keys) {
      key.update_action = derived_changes.can_cascade(table, key) ? ReferentialAction::cascade
                                                                  : ReferentialAction::no_action;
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
    if (auto table = catalog_->find_table_by_id(id); has_site_column(*table))
      tables_.push_back(std::move(table));
  };
  for (const auto& table : catalog_->list_cluster_tables()) {
    if (has_site_column(*table)) list_table(table->id);
  }
}

// Returns the values of `columns` in the source's rows that satisfy `tail`.
Task<std::vector<RowMover::Key>> RowMover::select_keys(JobTransaction& transaction,
                                                       const Table& table,
                                                       std::vector<std::uint32_t> columns,
                                                       std::string tail) {
  const std::shared_ptr<const Catalog>& catalog = database_catalogs_.at(table.database_id);
  Task<StatementResult> query = transaction.run_query(
      fmt::format("SELECT {} FROM {} WHERE {} = {} AND {}", format_column_names(table, columns),
                  catalog->format_qualified_name(table.name), quote_site_column(table), source_,
                  tail),
      catalog);
  const StatementResult result = co_await query;
  std::vector<Key> keys;
  for (std::string_view bytes = result.rows.get_bytes(); !bytes.empty();) {
    Row values;
    consume_row(bytes, values);
    Key& key = keys.emplace_back();
    for (std::size_t index = 0; index < columns.size(); ++index)
      key.push_back(format_literal(table.columns[columns[index]], values[index]));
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
      std::set<Key> values = keys;
      if (link.own_columns != table.get_primary_key().columns) {
        values.clear();
        for (const std::string& condition :
             format_key_conditions(table, table.get_primary_key().columns, keys)) {
          const auto found = co_await select_keys(transaction, table, link.own_columns, condition);
          values.insert(found.begin(), found.end());
        }
      }
      // A foreign key with a NULL connects no rows.
      std::erase_if(values,
                    [](const Key& key) { return !std::ranges::all_of(key, &Literal::has_value); });
      for (const std::string& condition : format_key_conditions(other, link.columns, values)) {
        const auto found =
            co_await select_keys(transaction, other, other.get_primary_key().columns, condition);
        for (const Key& key : found) {
          if (rows[other.id].insert(key).second) frontier[other.id].insert(key);
        }
      }
    }
  }
  co_return rows;
}

Task<std::uint64_t> RowMover::update_rows(JobTransaction& transaction, const Table& table,
                                          std::string condition) {
  const std::shared_ptr<const Catalog>& catalog = database_catalogs_.at(table.database_id);
  Task<StatementResult> update =
      transaction.run_query(fmt::format("UPDATE {0} SET {1} = {2} WHERE {1} = {3} AND {4}",
                                        catalog->format_qualified_name(table.name),
                                        quote_site_column(table), target_, source_, condition),
                            catalog);
  const StatementResult result = co_await update;
  co_return result.row_count;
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
  const std::vector<Key> keys =
      co_await select_keys(transaction, table, table.get_primary_key().columns, range);
  KeysByTable first_rows;
  first_rows[table.id].insert(keys.begin(), keys.end());
  const KeysByTable rows = co_await find_bound_rows(transaction, std::move(first_rows));
  for (const auto& [id, table_keys] : rows) {
    const Table& moved = *catalog_->find_table_by_id(id);
    std::uint64_t moved_count = 0;
    for (const std::string& condition :
         format_key_conditions(moved, moved.get_primary_key().columns, table_keys)) {
      moved_count += co_await update_rows(transaction, moved, condition);
    }
    // The updates do not enforce the binding keys, which hold only if every bound row has moved.
    if (moved_count == table_keys.size()) continue;
    throw_error(error_code::foreign_key_violation,
                "foreign keys connect {} rows of table \"{}\" at site {}, but {} would move",
                table_keys.size(), moved.name, source_, moved_count);
  }
  co_return next_key;
}

}  // namespace interlock::sql
