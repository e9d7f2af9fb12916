#include "cli/changes/change_decoder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "kv/key_space_set.h"
#include "sql/catalog/keys.h"
#include "sql/types/key_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::cli {
namespace {

using Json = nlohmann::ordered_json;

Json format_value(const sql::Value& value, const sql::Column& column) {
  return value.is_null() ? Json() : Json(sql::format_text(value, column.type));
}

// A table without a primary key shows its hidden one.
Json decode_key(const sql::Table& table, std::string_view key) {
  key.remove_prefix(kv::key_space_size);
  Json values = Json::object();
  for (const std::uint32_t position : table.get_primary_key().columns) {
    const sql::Column& column = table.columns[position];
    values[column.name] = format_value(sql::consume_ordered_key_value(key, false), column);
  }
  return values;
}

// Formats `delta`, a change of the coefficient of the number `text`, with that number's scale.
std::string format_delta(std::int64_t delta, std::string_view text) {
  const std::size_t point = text.find('.');
  if (point == std::string_view::npos) return std::to_string(delta);
  const std::size_t scale = text.size() - point - 1;
  const auto magnitude = static_cast<std::uint64_t>(delta);
  std::string digits = fmt::format("{:0{}}", delta < 0 ? -magnitude : magnitude, scale + 1);
  return (delta < 0 ? "-" : "") + digits.insert(digits.size() - scale, ".");
}

}  // namespace

void ChangeDecoder::add_tables(std::string_view writes) {
  kv::visit_writes(writes, [this](const kv::Write& write) {
    if (write.kind != kv::WriteKind::put ||
        sql::get_catalog_row_kind(write.key) != sql::CatalogRowKind::table) {
      return;
    }
    const auto decoded = std::make_shared<const DecodedTable>(sql::decode_table(write.value));
    table_names_[decoded->table.id] = decoded->table.name;
    for (const sql::Index& index : decoded->table.indexes) {
      tables_by_key_space_[static_cast<std::uint64_t>(index.key_space)] = decoded;
    }
  });
}

Json ChangeDecoder::decode_changes(const CommittedTransaction& transaction) {
  Json changes = Json::array();
  // Every site has the same catalog writes.
  add_tables(transaction.sites.front().writes);
  add_schema_changes(transaction.sites.front().writes, changes);
  for (const SiteChanges& site : transaction.sites) add_row_changes(site, changes);
  return changes;
}

void ChangeDecoder::add_schema_changes(std::string_view writes, Json& changes) const {
  kv::visit_writes(writes, [&](const kv::Write& write) {
    const auto kind = sql::get_catalog_row_kind(write.key);
    if (kind != sql::CatalogRowKind::table && kind != sql::CatalogRowKind::truncation_marker)
      return;
    const std::uint64_t id = load_big_endian(sql::get_catalog_key_suffix(write.key));
    const auto name = table_names_.find(id);
    const bool is_definition = write.kind == kv::WriteKind::put;
    if (name != table_names_.end() || kind == sql::CatalogRowKind::table) {
      changes.push_back({{"operation", kind != sql::CatalogRowKind::table ? "truncate"
                                       : is_definition                    ? "define"
                                                                          : "drop"},
                         {"table", name == table_names_.end() ? Json() : Json(name->second)},
                         {"table_id", std::to_string(id)}});
    }
  });
}

void ChangeDecoder::add_row_changes(const SiteChanges& site, Json& changes) const {
  std::size_t unknown_count = 0;
  kv::KeySpaceSet erased_key_spaces;
  kv::visit_writes(site.writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase_range)
      erased_key_spaces.insert(kv::get_key_space(write.key));
  });
  // Returns null, and adds nothing, unless `write` is to a table's row.
  const auto add_change = [&](const kv::Write& write, const char* operation,
                              std::vector<sql::Value>& row) -> const sql::Table* {
    const std::uint64_t key_space = kv::get_key_space(write.key);
    if (!sql::is_table_key(write.key) || erased_key_spaces.contains(key_space)) return nullptr;
    const auto found = tables_by_key_space_.find(key_space);
    if (found == tables_by_key_space_.end()) {
      ++unknown_count;
      return nullptr;
    }
    const auto& [table, codec] = *found->second;
    if (table.get_primary_key().key_space != sql::KeySpace{key_space}) return nullptr;
    changes.push_back({{"operation", operation},
                       {"table", table.name},
                       {"site", site.site},
                       {"key", decode_key(table, write.key)}});
    row.resize(table.columns.size());
    if (write.kind == kv::WriteKind::put) codec.decode_row(write.key, write.value, row);
    return &table;
  };

  std::vector<sql::Value> row;
  kv::visit_writes(site.counter_writes, [&](const kv::Write& write) {
    const sql::Table* table = add_change(write, "add", row);
    if (table == nullptr) return;
    absl::btree_map<std::uint32_t, std::int64_t> deltas;
    for (const proto::Reservation& reservation : site.locks.reservations()) {
      if (reservation.key() != write.key) continue;
      for (const proto::CounterChange& change : reservation.changes()) {
        if (!sql::is_difference_counter(change.column())) deltas[change.column()] += change.delta();
      }
    }
    Json& values = changes.back()["deltas"] = Json::object();
    for (const auto& [position, delta] : deltas) {
      const sql::Column& column = table->columns.at(position);
      if (delta != 0)
        values[column.name] = format_delta(delta, sql::format_text(row[position], column.type));
    }
  });
  kv::visit_writes(site.writes, [&](const kv::Write& write) {
    const bool is_put = write.kind == kv::WriteKind::put;
    const sql::Table* table = add_change(write, is_put ? "upsert" : "delete", row);
    if (table == nullptr || !is_put) return;
    Json& values = changes.back()["row"] = Json::object();
    for (std::size_t position = 0; position < row.size(); ++position) {
      const sql::Column& column = table->columns[position];
      if (!column.is_hidden) values[column.name] = format_value(row[position], column);
    }
  });
  if (unknown_count != 0) {
    changes.push_back({{"operation", "obsolete"}, {"site", site.site}, {"count", unknown_count}});
  }
}

}  // namespace interlock::cli
