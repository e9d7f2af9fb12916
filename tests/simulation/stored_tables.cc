#include "simulation/stored_tables.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/catalog/global_keys.h"
#include "sql/catalog/job_rows.h"
#include "sql/catalog/pending_change.h"
#include "sql/plan/global_key_plan.h"
#include "sql/recovery/index_entries.h"

namespace interlock::simulation {
namespace {

SiteSet list_row_sites(Cluster& cluster) {
  return cluster.get_topology().get_sites(kv::SiteState::active, kv::SiteState::draining);
}

std::vector<sql::KeyValue> list_stored_rows(const support::RowMap& rows,
                                            const kv::KeyRange& range) {
  std::vector<sql::KeyValue> result;
  for (auto row = rows.lower_bound(range.begin); row != rows.lower_bound(range.end); ++row)
    result.push_back({row->first, row->second});
  return result;
}

using StoredRows = std::map<std::string, std::string>;

void add_stored_rows(const support::RowMap& rows, sql::KeySpace key_space, StoredRows& result) {
  for (auto& [key, value] : list_stored_rows(rows, sql::get_key_range(key_space)))
    result.emplace(std::move(key), std::move(value));
}

void add_global_entry(const sql::Catalog& catalog, const sql::Table& table, const sql::Index& index,
                      const sql::Row& row, StoredRows& result) {
  const sql::Table& entries = *sql::get_entry_table(catalog, index);
  const sql::Row values = sql::compute_index_values(index, row);
  if (std::ranges::any_of(values, &sql::Value::is_null)) return;
  sql::Row entry = sql::add_key_site(values, index);
  entry.push_back(row[table.get_primary_key().columns.front()]);
  std::string key;
  sql::encode_key(entries.get_primary_key(), entry, key);
  sql::RowCodec(entries, std::vector(entry.size(), true)).encode_row(entry, result[key]);
}

}  // namespace

bool have_jobs_ended(Cluster& cluster) {
  for (const SiteId site : list_row_sites(cluster)) {
    const Node* leader = cluster.find_leader(site);
    if (leader == nullptr) return false;
    const support::RowMap& rows = leader->process->get_rows();
    for (const auto& [id, job] :
         sql::group_job_rows(list_stored_rows(rows, sql::get_job_range()))) {
      if (!job.is_finished()) return false;
    }
  }
  return true;
}

void check_stored_tables(Cluster& cluster, std::string_view table_name) {
  StoredRows stored_entries;  // Of global keys.
  StoredRows expected_entries;
  for (const SiteId site : list_row_sites(cluster)) {
    const support::RowMap& rows = cluster.find_leader(site)->process->get_rows();
    const sql::Catalog catalog(list_stored_rows(rows, sql::get_catalog_range()));
    std::set<std::string> prefixes;
    for (const auto& [name, table] : catalog.get_tables()) {
      if (table->pending || sql::is_shadow_table(*table))
        throw Violation("garbage: site {} has an unfinished change of table {}", site, name);
      for (const sql::Index& index : table->indexes)
        prefixes.insert(sql::make_key_prefix(index.key_space));
    }
    const std::string token_prefix =
        sql::get_backfill_marker_range({}).begin.substr(0, kv::key_space_size);
    for (const auto& [key, row] : rows) {
      if (sql::is_table_key(key) ? !prefixes.contains(key.substr(0, kv::key_space_size))
                                 : key.starts_with(token_prefix))
        throw Violation("garbage: site {} has the key {}", site, absl::BytesToHexString(key));
    }

    const sql::Table& table = *catalog.find_table(table_name);
    StoredRows stored;
    StoredRows expected;
    for (const sql::Index& index : std::span(table.indexes).subspan(1)) {
      add_stored_rows(rows, index.key_space, stored);
      if (!index.is_global()) continue;
      add_stored_rows(rows, sql::get_entry_table(catalog, index)->get_primary_key().key_space,
                      stored_entries);
    }
    sql::IndexEntryBuilder builder(table);
    for (const sql::KeyValue& stored_row :
         list_stored_rows(rows, sql::get_key_range(table.get_primary_key().key_space))) {
      const sql::Row& row = builder.decode_row(stored_row);
      const auto get_integer = [&](std::string_view name) {
        return row[table.find_column(name).value()].get_integer();
      };
      if (table.find_column("total") &&
          get_integer("total") != get_integer("code") + get_integer("hub")) {
        throw Violation("changed rows: a row at site {} has an outdated total", site);
      }
      for (const sql::Index& index : std::span(table.indexes).subspan(1)) {
        const sql::KeyValue entry = builder.build_entries(index)->at(0);
        expected.emplace(entry.key, entry.value);
        if (index.is_global()) add_global_entry(catalog, table, index, row, expected_entries);
      }
    }
    if (stored != expected) {
      throw Violation("wrong index: site {} has {} entries, which differ from the {} expected",
                      site, stored.size(), expected.size());
    }
  }
  if (stored_entries != expected_entries) {
    throw Violation(
        "wrong index: the global keys have {} entries, which differ from the {} expected",
        stored_entries.size(), expected_entries.size());
  }
}

void count_finished_jobs(Context& context, Cluster& cluster, sql::JobKind kind,
                         std::string_view name) {
  for (const SiteId site : list_row_sites(cluster)) {
    const support::RowMap& rows = cluster.find_leader(site)->process->get_rows();
    for (const auto& [id, job] :
         sql::group_job_rows(list_stored_rows(rows, sql::get_job_range()))) {
      const proto::JobRecord record = job.decode_record();
      if (record.kind() != static_cast<std::uint32_t>(kind)) continue;
      const bool has_succeeded = record.state() == proto::JobRecord::SUCCEEDED;
      ++context.statistics[fmt::format("{} {}", name, has_succeeded ? "succeeded" : "rolled back")];
    }
  }
}

}  // namespace interlock::simulation
