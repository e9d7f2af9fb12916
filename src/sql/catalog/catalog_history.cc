#include "sql/catalog/catalog_history.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>
#include <utility>

#include "base/big_endian.h"
#include "kv/write_batch.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {
namespace {

constexpr KeySpace history_key_space{0x0100'0000'0000'0080};
// The rows form a ring, indexed by the count of changes in their version.
constexpr std::uint32_t slot_count = 1 << 16;
// Above it a row has only tables, so that the history cannot make a schema change too large.
constexpr std::size_t max_definition_bytes = std::size_t{8} << 20;

// Returns the number of changes from `earlier` to `later`, modulo 2^32.
std::uint32_t count_changes(std::uint64_t earlier, std::uint64_t later) {
  return static_cast<std::uint32_t>((later >> 32) - (earlier >> 32));
}

// Returns a write batch that restores the views, routines, types, sequences, schemas and OIDs that
// `change` replaces in `catalog`.
std::string make_definition_undo_batch(const Catalog& shown, const CatalogChange& change) {
  std::string batch;
  std::map<DatabaseId, Catalog> other_databases;
  const auto select_owner = [&](DatabaseId database) -> const Catalog* {
    if (database == shown.get_database_id()) return &shown;
    if (!other_databases.contains(database))
      other_databases.emplace(database, shown.select_database(database));
    return &other_databases.at(database);
  };
  const auto sequences = shown.list_cluster_sequences();
  for (const auto& [written_key, row] : change.writes) {
    const std::string key = make_stored_key(shown.get_database_id(), written_key);
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
    if (!kind) continue;
    const auto [database, relative_key] = split_stored_key(key);
    const Catalog& catalog = *select_owner(database);
    const std::string_view name = get_catalog_key_suffix(relative_key);
    std::optional<std::string> replaced;
    if (kind == CatalogRowKind::view) {
      if (const auto view = catalog.find_view(name)) replaced = encode_view(*view);
    } else if (kind == CatalogRowKind::routine) {
      if (const auto routine = catalog.find_routine(name)) replaced = encode_routine(*routine);
    } else if (kind == CatalogRowKind::type) {
      if (const auto type = catalog.find_type(name)) replaced = encode_user_type(*type);
    } else if (kind == CatalogRowKind::sequence) {
      const auto sequence = sequences.find(load_big_endian(name));
      if (sequence != sequences.end() && sequence->second->defining_key == key)
        replaced = sequence->second->defining_row;
    } else if (kind == CatalogRowKind::object_record) {
      const auto record = catalog.get_object_records().find(std::string(name));
      if (record != catalog.get_object_records().end())
        replaced = encode_object_record(*record->second);
    } else if (kind == CatalogRowKind::schema) {
      if (catalog.has_schema(name)) replaced = schema_row;
    } else if (kind == CatalogRowKind::extension) {
      const auto extension = catalog.get_extensions().find(std::string(name));
      if (extension != catalog.get_extensions().end())
        replaced = std::string(schema_row) + extension->second;
    } else {
      continue;
    }
    if (replaced == row) continue;
    kv::append_write(
        batch, {replaced ? kv::WriteKind::put : kv::WriteKind::erase, key, replaced.value_or("")});
    if (batch.size() > max_definition_bytes) return {};
  }
  return batch;
}

}  // namespace

kv::KeyRange get_catalog_history_range() { return get_key_range(history_key_space); }

void add_history_row(const Catalog& catalog, CatalogChange& change) {
  absl::btree_map<std::uint64_t, const Table*> replaced_tables;  // Null for a new one.
  for (const auto& [key, row] : change.writes) {
    if (get_catalog_row_kind(key) == CatalogRowKind::table) {
      replaced_tables[load_big_endian(get_catalog_key_suffix(key))] = nullptr;
    }
  }
  const std::string definitions = make_definition_undo_batch(catalog, change);
  if (replaced_tables.empty() && definitions.empty()) return;
  for (const auto& table : catalog.list_cluster_tables()) {
    if (replaced_tables.contains(table->id)) replaced_tables[table->id] = table.get();
  }
  std::string row = encode_version(change.version) + definitions;
  for (const auto& [id, table] : replaced_tables) {
    kv::append_write(row, {table != nullptr ? kv::WriteKind::put : kv::WriteKind::erase,
                           make_table_key(id), table != nullptr ? encode_table(*table) : ""});
  }
  std::string key = make_key_prefix(history_key_space);
  append_big_endian(key, (change.version >> 32) % slot_count, sizeof(slot_count));
  change.writes[key] = std::move(row);
}

CatalogRollback::CatalogRollback(std::uint64_t version, std::uint64_t current_version)
    : version_(version),
      current_version_(current_version),
      change_count_(count_changes(version, current_version)) {}

void CatalogRollback::add_stored_rows(const RowsByKey& history_rows) {
  for (const auto& [key, row] : history_rows) add_row(row);
}

bool CatalogRollback::is_complete() const {
  return change_count_ <= std::uint64_t{logged_change_count_} + slot_count;
}

void CatalogRollback::add_logged_writes(std::string_view writes) {
  const kv::KeyRange history = get_catalog_history_range();
  const std::string version_key = make_catalog_version_key();
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.kind != kv::WriteKind::put) return;
    if (history.contains(write.key)) add_row(write.value);
    if (write.key == version_key)
      logged_change_count_ = count_changes(version_, load_big_endian(write.value));
  });
}

void CatalogRollback::add_row(std::string_view history_row) {
  const std::uint64_t row_version = load_big_endian(history_row.substr(0, sizeof(version_)));
  const std::uint32_t change_count = count_changes(version_, row_version);
  // is_later_version() spans fewer changes than a log can have.
  if (change_count == 0 || (change_count > count_changes(version_, current_version_) &&
                            !Catalog::is_later_version(row_version, current_version_)))
    return;
  change_count_ = std::max(change_count_, change_count);
  kv::visit_writes(history_row.substr(sizeof(version_)), [&](const kv::Write& write) {
    const auto [entry, is_new] = earlier_rows_.try_emplace(std::string(write.key));
    if (!is_new && entry->second.change_count < change_count) return;
    entry->second = {change_count};
    if (write.kind == kv::WriteKind::put) entry->second.value = write.value;
  });
}

void CatalogRollback::restore_rows(RowsByKey& catalog_rows) const {
  catalog_rows[make_catalog_version_key()] = encode_version(version_);
  for (const auto& [key, row] : earlier_rows_) {
    catalog_rows.erase(key);
    if (row.value) catalog_rows.emplace(key, *row.value);
  }
}

bool has_complete_history(const RowsByKey& history_rows, std::uint64_t version,
                          std::uint64_t current_version) {
  const auto row_count = std::ranges::count_if(history_rows, [&](const auto& entry) {
    const std::uint64_t row_version = load_big_endian(entry.second.substr(0, sizeof(version)));
    return Catalog::is_later_version(row_version, version) &&
           !Catalog::is_later_version(row_version, current_version);
  });
  return std::cmp_equal(row_count, count_changes(version, current_version));
}

std::uint64_t get_early_version(std::uint64_t version) {
  return version - (std::uint64_t{slot_count / 2} << 32);
}

}  // namespace interlock::sql
