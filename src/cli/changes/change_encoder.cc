#include "cli/changes/change_encoder.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/big_endian.h"
#include "base/error.h"
#include "cli/changes/schema_description.h"
#include "kv/key_space_set.h"
#include "site/log_page.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/databases.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/session/system_catalog.h"

namespace interlock::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t max_output_bytes = std::size_t{1} << 20;

// A new table may take the name of a dropped one, so the drops come first.
Json describe_differences(const ChangeEncoder::TablesById& previous_tables,
                          const ChangeEncoder::TablesById& tables, FeedIdFinder find_feed_id) {
  Json changes = Json::array();
  for (const auto& [id, encoder] : previous_tables) {
    if (!tables.contains(id) && !encoder->get_table().is_internal())
      changes.push_back(describe_table_operation("drop", encoder->get_table()));
  }
  for (const auto& [id, encoder] : tables) {
    const auto found = previous_tables.find(id);
    const sql::Table* previous =
        found == previous_tables.end() ? nullptr : &found->second->get_table();
    const sql::Table& table = encoder->get_table();
    if (previous == &table || table.is_internal()) continue;
    changes.push_back(describe_table(table, previous, find_feed_id));
    if (previous != nullptr &&
        previous->get_primary_key().key_space != table.get_primary_key().key_space) {
      changes.push_back(describe_table_operation("truncate", table));
    }
  }
  return changes;
}

// True if `write`, which replaces the descriptor `old_row`, is that step of an online rewrite.
bool only_mirrors_shadow_table(std::string_view old_row, const kv::Write& write) {
  if (write.kind != kv::WriteKind::put) return false;
  const sql::Table table = sql::decode_table(write.value);
  return table.pending && table.pending->shadow && table.pending->shadow->table.is_mirrored &&
         table.version == sql::decode_table(old_row).version;
}

}  // namespace

Json ChangeEncoder::apply_catalog_writes(std::string_view writes) {
  std::optional<TablesById> previous_tables;
  std::string own_writes;  // With the keys that are relative to the database.
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (sql::is_table_key(write.key) || write.kind == kv::WriteKind::erase_range) return;
    const std::optional<sql::CatalogRowKind> kind = sql::get_catalog_row_kind(write.key);
    if (!kind || sql::is_temporary_catalog_key(write.key)) return;
    if (!previous_tables) previous_tables = tables_;
    if (find_row_database(write) == database_)
      kv::append_write(own_writes,
                       {write.kind, sql::split_stored_key(write.key).relative_key, write.value});
    const auto old_row = catalog_rows_.extract(std::string(write.key));
    if (write.kind == kv::WriteKind::put) catalog_rows_.emplace(write.key, write.value);
    if (kind == sql::CatalogRowKind::catalog_version) {
      catalog_version_ = load_big_endian(write.value);
    } else if (kind == sql::CatalogRowKind::table &&
               !(old_row && only_mirrors_shadow_table(old_row.mapped(), write))) {
      apply_table_write(write);
    }
  });
  if (!previous_tables) return nullptr;
  map_key_spaces(*previous_tables);
  const auto find_feed_id = [this](std::uint64_t id) {
    const auto found = feed_ids_.find(id);
    return found != feed_ids_.end() ? found->second.front() : id;
  };
  Json result = {{"changes", describe_differences(*previous_tables, tables_, find_feed_id)}};
  if (Json definitions = describe_definitions(own_writes); !definitions.is_null())
    result["definitions"] = std::move(definitions);
  return result;
}

sql::DatabaseId ChangeEncoder::find_row_database(const kv::Write& write) const {
  if (sql::get_catalog_row_kind(write.key) != sql::CatalogRowKind::sequence)
    return sql::split_stored_key(write.key).database;
  if (write.kind == kv::WriteKind::put) return sql::decode_sequence(write.value).database_id;
  const auto row = catalog_rows_.find(std::string(write.key));
  return row != catalog_rows_.end() ? sql::decode_sequence(row->second).database_id
                                    : sql::initial_database;
}

// A shadow table is a table of its own in the feed, and takes the name of the original at the
// switch. So a reader has the converted rows by then, however far behind it is.
void ChangeEncoder::apply_table_write(const kv::Write& write) {
  const std::uint64_t id = load_big_endian(sql::get_catalog_key_suffix(write.key));
  if (const auto old = feed_ids_.extract(id)) {
    for (const std::uint64_t feed_id : old.mapped()) {
      // The same transaction may have given the rows of a staging table to their target.
      const auto has_feed_id = [&](const auto& entry) { return entry.second.front() == feed_id; };
      if (std::ranges::none_of(feed_ids_, has_feed_id)) tables_.erase(feed_id);
    }
  }
  if (write.kind != kv::WriteKind::put) return;
  sql::Table table = sql::decode_table(write.value);
  if (sql::is_staging_table(table)) {
    table.name = sql::make_shadow_name(id, false);
    table.indexed_table_name.clear();
  }
  if (sql::is_shadow_table(table)) return;
  const std::shared_ptr<const sql::PendingChange> pending = table.pending;
  const auto add_table = [&](sql::Table shown) {
    if (!database_) {
      shown.name = sql::format_cluster_name(shown.database_id, shown.name);
    } else if (shown.database_id != database_) {
      shown.indexed_table_name = shown.name;  // The feed omits an internal table and its writes.
    }
    const std::uint64_t feed_id = feed_ids_[id].emplace_back(shown.id);
    tables_[feed_id] = std::make_shared<const TableEncoder>(std::move(shown));
  };
  if (table.feed_id != 0) table.id = table.feed_id;
  if (pending) table.foreign_keys.resize(pending->foreign_key_count);
  add_table(std::move(table));
  if (!pending || !pending->shadow) return;
  sql::Table shadow = pending->shadow->table;
  shadow.name = sql::make_shadow_name(shadow.id, false);
  shadow.is_mirrored = false;
  // The feed omits an unfinished index, and its writes.
  if (pending->shadow->key_map != sql::KeySpace{})
    shadow.indexes.push_back(
        {.key_space = pending->shadow->key_map, .state = sql::IndexState::building});
  add_table(std::move(shadow));
}

Json ChangeEncoder::describe_definitions(std::string_view writes) const {
  std::optional<sql::CatalogSnapshot> snapshot;
  const auto get_snapshot = [&]() -> const sql::CatalogSnapshot& {
    if (snapshot) return *snapshot;
    std::vector<sql::KeyValue> rows;
    rows.reserve(catalog_rows_.size());
    for (const auto& [key, row] : catalog_rows_) rows.push_back({key, row});
    const sql::PrepareEnvironment environment =
        sql::make_prepare_environment(std::make_shared<const sql::Catalog>(
            sql::Catalog(rows).select_database(database_.value())));
    return snapshot.emplace(environment.catalog, *environment.system_objects, "");
  };
  Json definitions;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (sql::is_table_key(write.key) || write.kind == kv::WriteKind::erase_range) return;
    if (Json definition =
            describe_definition(write, get_snapshot, rolled_back_version_.has_value());
        !definition.is_null())
      definitions.push_back(std::move(definition));
  });
  return definitions;
}

void ChangeEncoder::map_key_spaces(const TablesById& previous_tables) {
  key_spaces_.clear();
  for (const auto& [id, encoder] : tables_) {
    const sql::Table& table = encoder->get_table();
    const sql::Index* key_index = &get_feed_key(table);
    // The rows that a transaction deleted before it added the key have no entry in that index.
    if (const auto previous = previous_tables.find(id);
        previous != previous_tables.end() &&
        previous->second->get_table().get_primary_key().key_space ==
            table.get_primary_key().key_space &&
        get_feed_key(previous->second->get_table()).key_space != key_index->key_space) {
      key_index = &table.get_primary_key();
    }
    for (const sql::Index& index : table.indexes) {
      key_spaces_.put_value(
          table, index,
          {encoder.get(), key_index, !table.is_internal() && &index == &table.get_primary_key(),
           !table.is_internal() && &index == key_index});
    }
  }
}

void ChangeEncoder::start_change(const kv::CommitStamp& stamp) {
  if (output_.size() >= 2 * max_output_bytes) flush_output();
  if (std::exchange(has_open_line_, true)) {
    output_ += ',';
    return;
  }
  fmt::format_to(std::back_inserter(output_),
                 R"({{"timestamp":"{}","transaction_id":"{}","changes":[)",
                 stamp.timestamp.get_value(), to_integer(stamp.id));
}

void ChangeEncoder::check_history(std::string_view writes) {
  if (!rolled_back_version_) return;
  if (!sql::Catalog::is_later_version(*rolled_back_version_, catalog_version_))
    return rolled_back_version_.reset();
  const kv::KeyRange history = sql::get_catalog_history_range();
  bool changes_table = false;
  bool has_history = false;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (sql::is_table_key(write.key) || sql::is_temporary_catalog_key(write.key)) return;
    changes_table |= sql::get_catalog_row_kind(write.key) == sql::CatalogRowKind::table;
    has_history |= write.key >= history.begin && write.key < history.end;
  });
  if (changes_table && !has_history) {
    throw Error(site::invalid_position,
                "a table was changed after --cursor, and its earlier definition is unknown: the "
                "change precedes cluster version 3, or repairs a forced recovery");
  }
}

void ChangeEncoder::check_database() {
  if (!database_ || database_ == sql::initial_database ||
      catalog_rows_.contains(sql::make_database_key(*database_)))
    return;
  flush_output();
  throw_error(site::invalid_position,
              "the database with oid={} does not exist at the feed's position: it was dropped, or "
              "created after --cursor",
              sql::get_database_oid(*database_));
}

void ChangeEncoder::skip_transaction(const CommittedTransaction& transaction) {
  check_history(transaction.sites.front().writes);
  apply_catalog_writes(transaction.sites.front().writes);
}

bool ChangeEncoder::start_line(const CommittedTransaction& transaction) {
  check_history(transaction.sites.front().writes);
  // Every site has the same catalog writes.
  const Json schema = apply_catalog_writes(transaction.sites.front().writes);
  if (!schema.is_null()) {
    check_database();
    for (const Json& change : schema["changes"]) {
      start_change(transaction.stamp);
      output_ += change.dump();
    }
  }
  // A new row may take a unique value of a deleted one, so the deletes come first.
  for (const kv::WriteKind kind : {kv::WriteKind::erase, kv::WriteKind::put}) {
    for (const SiteChanges& site : transaction.sites)
      append_row_changes(transaction.stamp, site, kind);
  }
  if (!schema.is_null()) map_key_spaces(tables_);

  const bool has_definitions = schema.contains("definitions");
  if (has_definitions && !has_open_line_) start_change(transaction.stamp);
  if (has_open_line_) output_ += ']';
  if (has_definitions) output_ += R"(,"definitions":)" + schema["definitions"].dump();
  return has_open_line_;
}

void ChangeEncoder::append_row_changes(const kv::CommitStamp& stamp, const SiteChanges& site,
                                       kv::WriteKind kind) {
  std::size_t unknown_count = 0;
  kv::KeySpaceSet erased_key_spaces;
  kv::visit_writes(site.writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase_range)
      erased_key_spaces.insert(kv::get_key_space(write.key));
  });
  kv::visit_writes(site.writes, [&](const kv::Write& write) {
    if (write.kind != kind || !sql::is_table_key(write.key)) return;
    const KeySpaceUse* found = key_spaces_.find_value(site.site, write.key);
    if (found == nullptr) {
      if (!erased_key_spaces.contains(kv::get_key_space(write.key))) ++unknown_count;
      return;
    }
    const KeySpaceUse& use = *found;
    if (!(kind == kv::WriteKind::put ? use.has_upserts : use.has_deletes)) return;
    const bool is_replicated = use.encoder->get_table().is_replicated;
    if (is_replicated && site.site != copy_site_) return;
    const SiteId shown_site = is_replicated ? replicated_table_site : site.site;
    start_change(stamp);
    if (kind == kv::WriteKind::put) {
      use.encoder->append_upsert(output_, shown_site, *use.key_index, write);
    } else {
      use.encoder->append_delete(output_, shown_site, *use.key_index, write);
    }
  });
  for (const SiteChanges::Addition& addition : site.additions) {
    const KeySpaceUse* use = key_spaces_.find_value(site.site, addition.key);
    if (kind != kv::WriteKind::put || use == nullptr) continue;
    start_change(stamp);
    use->encoder->append_addition(output_, site.site, *use->key_index, addition);
  }
  // Cluster version 2 keeps no history of the catalog.
  if (unknown_count != 0) {
    start_change(stamp);
    output_ +=
        Json{{"operation", "obsolete"}, {"site", site.site}, {"count", unknown_count}}.dump();
  }
}

void ChangeEncoder::finish_line(std::string_view cursor) {
  output_ += std::exchange(has_open_line_, false) ? ',' : '{';
  output_.append(R"("cursor":")").append(cursor).append("\"}\n");
  if (output_.size() >= max_output_bytes) flush_output();
}

void ChangeEncoder::flush_output() {
  if (!output_.empty()) write_output_(output_);
  output_.clear();
}

}  // namespace interlock::cli
