#include "sql/ddl/catalog_repair.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/big_endian.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/backfill.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

// Long enough for a schema change that is being committed to reach every site.
constexpr Duration confirmation_delay = 500ms;

struct SiteCatalog {
  std::vector<KeyValue> rows;
  Catalog catalog;
};

Task<bool> have_equal_versions(JobContext& context) {
  const std::vector<std::vector<KeyValue>> site_rows =
      co_await context.scan_each_site(get_catalog_range(CatalogRowKind::catalog_version));
  std::set<std::string> versions;
  for (const std::vector<KeyValue>& rows : site_rows) {
    versions.insert(rows.empty() ? "" : rows.front().value);
  }
  co_return versions.size() == 1;
}

// Release 0.2.0 drew unordered versions. If it made the lost change, the most common one wins.
const SiteCatalog& choose_newest(const std::vector<SiteCatalog>& sites) {
  const auto rank = [&](const SiteCatalog& candidate) {
    const std::uint64_t version = candidate.catalog.get_version();
    return std::ranges::count_if(sites, [&](const SiteCatalog& other) {
      return other.catalog.get_version() == version ||
             Catalog::is_later_version(version, other.catalog.get_version());
    });
  };
  return *std::ranges::max_element(sites, {}, rank);
}

// Returns the change from the catalog of `site` to that of `newest`.
CatalogChange compute_difference(const SiteCatalog& site, const SiteCatalog& newest) {
  CatalogChange change;
  for (const KeyValue& row : site.rows) change.writes[row.key] = std::nullopt;
  for (const KeyValue& row : newest.rows) change.writes[row.key] = row.value;
  for (const KeyValue& row : site.rows) {
    if (change.writes[row.key] == row.value) change.writes.erase(row.key);
  }
  change.writes.erase(make_catalog_version_key());

  std::set<KeySpace> key_spaces;
  for (const auto& [name, table] : newest.catalog.get_tables()) {
    for (const Index& index : table->indexes) key_spaces.insert(index.key_space);
  }
  for (const auto& [name, table] : site.catalog.get_tables()) {
    for (const Index& index : table->indexes) {
      if (!key_spaces.contains(index.key_space)) change.drop_key_space(index.key_space);
    }
  }
  return change;
}

// True if the site of `catalog` may have rows of `table` that the index `key_space` lacks.
bool may_lack_entries(const Catalog& catalog, const Table& table, KeySpace key_space) {
  return std::ranges::any_of(catalog.get_tables(), [&](const auto& entry) {
    const Table& own = *entry.second;
    if (own.get_primary_key().key_space != table.get_primary_key().key_space) return false;
    const std::uint32_t position = find_index_position(own, key_space);
    return position == own.indexes.size() || own.indexes[position].state != IndexState::ready;
  });
}

// Returns the change that makes every site build the incomplete indexes again.
CatalogChange restart_index_builds(const std::vector<SiteCatalog>& sites, const Catalog& newest,
                                   Environment& environment) {
  CatalogChange change;
  for (const auto& [name, original] : newest.get_tables()) {
    Table table = *original;
    for (Index& index : table.indexes) {
      const bool is_incomplete = std::ranges::any_of(sites, [&](const SiteCatalog& site) {
        return may_lack_entries(site.catalog, table, index.key_space);
      });
      if (!is_incomplete) continue;
      index.state = IndexState::building;
      change.drop_job(index.key_space);
      table.version = environment.draw_random_bits();
    }
    if (table.version != original->version) change.put_table(table);
  }
  return change;
}

}  // namespace

Task<std::string> repair_catalogs(JobContext& context) {
  if (co_await have_equal_versions(context)) co_return std::string();
  co_await context.sleep_for(confirmation_delay);
  if (co_await have_equal_versions(context)) co_return std::string();

  SiteOperations reads;
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    reads.push_back({site, make_catalog_read_operation()});
  }
  const OperationResults results = co_await context.run_transaction(std::move(reads));
  std::vector<SiteCatalog> sites;
  for (const proto::OperationResult& result : results) {
    sites.push_back({decode_scanned_rows(result), decode_catalog(result)});
  }
  const SiteCatalog& newest = choose_newest(sites);
  Environment& environment = context.get_environment();
  const CatalogChange rebuild = restart_index_builds(sites, newest.catalog, environment);
  const std::uint64_t version = newest.catalog.make_next_version(environment.draw_random_bits());

  SiteOperations changes;
  std::vector<SiteId> stale_sites;
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    const Catalog& catalog = sites[site - 1].catalog;
    if (catalog.get_version() != newest.catalog.get_version()) stale_sites.push_back(site);
    CatalogChange change = compute_difference(sites[site - 1], newest);
    for (const auto& [key, row] : rebuild.writes) change.writes[key] = row;
    change.version = version;
    changes.push_back({site, make_catalog_change_operation(catalog.get_version(), change)});
  }
  if (stale_sites.empty()) co_return std::string();
  co_await context.run_transaction(std::move(changes));
  co_return fmt::format("repaired the catalog of site {}, which had lost a schema change",
                        fmt::join(stale_sites, ", "));
}

}  // namespace interlock::sql
