#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/change_validation.h"
#include "sql/catalog/pending_change.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/recovery/newest_version.h"
#include "sql/recovery/phases.h"
#include "sql/recovery/recovered_tables.h"

namespace interlock::sql {
namespace {

struct StoredCatalog {
  std::vector<KeyValue> rows;
  Catalog catalog;
};

struct SiteCatalogs {
  const StoredCatalog& get_stored(SiteId site) const { return by_version.at(versions.at(site)); }

  std::map<SiteId, std::uint64_t> versions;
  std::map<std::uint64_t, StoredCatalog> by_version;  // Empty if all sites have one version.
  bool has_history = false;  // No release that drew unordered versions has stored any.
};

// A table whose rows at `site` the newest catalog does not describe as the site's own does.
struct StaleTable {
  SiteId site = 0;
  std::shared_ptr<const Table> definition;
  std::shared_ptr<const Table> successor;  // The table that has the rows now, or null.
};

Task<SiteCatalogs> read_site_catalogs(RecoveryStep& step) {
  const std::vector<SiteId> sites = step.list_sites();
  SiteOperations reads;
  for (const SiteId site : sites)
    reads.push_back({site, make_get_operation(make_catalog_version_key())});
  const OperationResults results = co_await step.run_operations(std::move(reads));
  SiteCatalogs catalogs;
  std::map<std::uint64_t, SiteId> sites_by_version;
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const std::vector<KeyValue> rows = decode_scanned_rows(results[index]);
    const std::uint64_t version = rows.empty() ? 0 : load_big_endian(rows.front().value);
    catalogs.versions[sites[index]] = version;
    sites_by_version[version] = sites[index];
  }
  if (sites_by_version.size() == 1) co_return catalogs;
  for (const auto& [version, site] : sites_by_version) {
    SiteOperations read;
    read.push_back({site, make_catalog_read_operation()});
    read.push_back({site, make_scan_operation(get_catalog_history_range())});
    read.back().operation.page_bytes = 1;
    const OperationResults scans = co_await step.run_operations(std::move(read));
    catalogs.has_history |= !scans.back().data().empty();
    std::vector<KeyValue> rows = decode_scanned_rows(scans.front());
    for (auto& [key, row] : rows) {  // See resume_entry_tables().
      if (get_catalog_row_kind(key) == CatalogRowKind::table_version) row.resize(sizeof(version));
    }
    Catalog catalog(rows);
    if (catalog.get_version() != version)
      throw_error(error_code::stale_catalog, "the catalog of site {} changed concurrently", site);
    catalogs.by_version[version] = {std::move(rows), std::move(catalog)};
  }
  co_return catalogs;
}

// Returns the table of `catalog` that has the rows of `stale` at `site`, or null. An earlier
// recovery may have given them to a table `recovered_*`.
std::shared_ptr<const Table> find_successor(const Catalog& catalog, const Table& stale,
                                            SiteId site) {
  const KeySpace key_space = stale.get_primary_key().key_space;
  // Release 0.4.0 kept the key space of a table that it moved to another site.
  if (auto table = catalog.find_table_by_id(stale.id);
      table && table->get_primary_key().key_space == key_space &&
      (stale.get_only_site(0) != site || table->fixed_site == site))
    return table;
  for (const auto& table : catalog.list_cluster_tables()) {
    if (table->get_primary_key().key_space == key_space &&
        (table->get_only_site(site) == 0 || table->get_only_site(site) == site))
      return table;
  }
  return nullptr;
}

// Returns the definitions of the rows that `site` has under `stored`, and that a client can reach.
// Those of a staging or shadow table count if `newest` has published its key space: they are then
// rows of that table.
std::vector<std::shared_ptr<const Table>> list_row_definitions(const Catalog& stored,
                                                               const Catalog& newest, SiteId site) {
  std::vector<std::shared_ptr<const Table>> definitions;
  for (const auto& table : stored.list_cluster_tables()) {
    if (!table->is_internal()) definitions.push_back(table);
    if (!is_shadow_table(*table)) continue;
    const std::shared_ptr<const Table> published = find_successor(newest, *table, site);
    if (!published || published->is_internal()) continue;
    Table definition = *table;
    definition.id = published->id;
    definition.name = published->name;
    definition.indexed_table_name.clear();
    definition.pending.reset();
    for (const std::uint32_t position : definition.get_primary_key().columns)
      definition.columns[position].default_value = published->columns[position].default_value;
    definitions.push_back(std::make_shared<const Table>(std::move(definition)));
  }
  return definitions;
}

// Omits the tables without rows.
Task<std::vector<StaleTable>> list_stale_tables(RecoveryStep& step, const SiteCatalogs& catalogs,
                                                const Catalog& newest) {
  std::vector<StaleTable> candidates;
  SiteOperations scans;
  const SiteMap sites = step.get_context().get_site_map(newest);
  for (const auto& [site, version] : catalogs.versions) {
    if (version == newest.get_version()) continue;
    // Tables `recovered_*` of several sites share a key space, and release 0.4.0 moved them to one.
    std::set<KeySpace> key_spaces;
    for (const auto& stale :
         list_row_definitions(catalogs.get_stored(site).catalog, newest, site)) {
      const SiteId only_site = stale->get_only_site(site);
      if ((only_site != 0 && only_site != site) ||
          !key_spaces.insert(stale->get_primary_key().key_space).second)
        continue;
      std::shared_ptr<const Table> successor = find_successor(newest, *stale, site);
      if (successor && successor->id == stale->id && !needs_row_recovery(*stale, *successor) &&
          !is_drained(sites, site, *successor))
        continue;
      candidates.push_back({site, stale, std::move(successor)});
      scans.push_back(
          {site, make_scan_operation(get_key_range(stale->get_primary_key().key_space))});
      scans.back().operation.page_bytes = 1;
    }
  }
  const OperationResults results = co_await step.run_operations(std::move(scans));
  std::vector<StaleTable> tables;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (!results[index].data().empty()) tables.push_back(std::move(candidates[index]));
  }
  co_return tables;
}

// A lost transaction may have copied or converted the rows before it dropped them, and no recovery
// can repeat that.
void keep_dropped_rows(RecoveryStep& step, const Catalog& newest, const StaleTable& stale,
                       CatalogChange& change) {
  const Table recovered = make_recovered_table(newest, *stale.definition, stale.site,
                                               step.get_context().get_environment(), change);
  change.put_table(recovered);
  const std::string name = format_recovered_name(newest, recovered);
  step.add_report_entry(
      {ReportKind::saved_rows, stale.site, stale.definition->name, name,
       fmt::format(R"(site {} lost a DROP, TRUNCATE, rewrite or move of table "{}". Its earlier )"
                   "rows are in {}",
                   stale.site, stale.definition->name, name)});
}

// A site that has lost the switch of an online rewrite has only some of the copies, and the entries
// of all its old rows in the indexes that both forms share.
void drop_partial_rewrite(const StaleTable& stale, const Catalog& recovered,
                          CatalogChange& change) {
  const std::shared_ptr<const Table> table = recovered.find_table_by_id(stale.definition->id);
  if (!table || (stale.successor && stale.successor->id == table->id)) return;
  // After a change of the site column, its copies are the only ones of other sites' rows.
  const auto get_placement = [](const Table& definition) {
    return std::pair(definition.fixed_site,
                     definition.fixed_site == 0 ? definition.get_primary_key().columns.front() : 0);
  };
  if (get_placement(*table) != get_placement(*stale.definition)) return;
  for (const KeySpace key_space : list_key_spaces(*table))
    change.dropped_ranges.push_back(get_index_range(key_space));
}

// Returns a table `recovered_*` without the indexes and constraints that its users have added.
Table remove_later_rules(Table recovered) {
  recovered.indexes.resize(1);
  recovered.checks.clear();
  recovered.pending.reset();
  for (std::uint32_t position = 0; position < recovered.columns.size(); ++position) {
    if (std::ranges::count(recovered.get_primary_key().columns, position) == 0)
      recovered.columns[position].is_not_null = false;
  }
  return recovered;
}

// A site that serves must not read an index before it has the entries. An index build
// publishes it again.
void unpublish_incomplete_indexes(const Table& stale, const Table& successor,
                                  Environment& environment, CatalogChange& change) {
  const auto changed = change.writes.find(make_table_key(successor.id));
  Table table = changed == change.writes.end() ? successor : decode_table(*changed->second);
  for (Index& index : table.indexes) {
    if (!may_lack_entries(stale, index)) continue;
    index.state = IndexState::building;
    table.version = environment.draw_random_bits();
    change.put_table(table);
  }
}

// Returns the change from `stored` to `newest`. It keeps the key spaces of `recovered`.
CatalogChange compute_catalog_difference(const StoredCatalog& stored, const StoredCatalog& newest,
                                         const Catalog& recovered) {
  CatalogChange change;
  for (const auto& [key, row] : stored.rows) change.writes[key] = std::nullopt;
  for (const auto& [key, row] : newest.rows) change.writes[key] = row;
  for (const auto& [key, row] : stored.rows) {
    if (change.writes[key] == row) change.writes.erase(key);
  }
  change.writes.erase(make_catalog_version_key());

  std::set<KeySpace> key_spaces;
  for (const auto& table : recovered.list_cluster_tables()) {
    for (const KeySpace key_space : list_key_spaces(*table)) key_spaces.insert(key_space);
  }
  for (const auto& table : stored.catalog.list_cluster_tables()) {
    for (const KeySpace key_space : list_key_spaces(*table)) {
      if (!key_spaces.contains(key_space)) change.drop_key_space(key_space);
    }
  }
  return change;
}

// Release 0.3.1 appended a byte to the version row of each entry table that a recovering site had
// not yet compared.
void resume_entry_tables(RecoveryStep& step, const Catalog& catalog) {
  std::vector<KeyValue> rows;
  for (const auto& table : catalog.list_cluster_tables()) {
    if (table->is_internal())
      rows.push_back({make_table_version_key(table->id), encode_version(table->version)});
  }
  if (rows.empty()) return;
  for (const auto& recovering : step.get_progress().recovering_sites())
    step.add_operation(recovering.site(), make_put_operation(rows));
}

// A site that lacks a schema change lacks the rows that it wrote too.
void remove_stale_sources(proto::RecoveryProgress& progress, const SiteCatalogs& catalogs,
                          std::uint64_t newest_version) {
  std::vector<SiteId> current_sites;
  std::vector<SiteId> sources;
  for (const auto& [site, version] : catalogs.versions) {
    if (version != newest_version) continue;
    current_sites.push_back(site);
    if (std::ranges::count(progress.source_sites(), site.get_value()) != 0) sources.push_back(site);
  }
  progress.clear_source_sites();
  for (const SiteId site : sources.empty() ? current_sites : sources)
    progress.add_source_sites(site);
}

}  // namespace

Task<bool> install_newest_catalog(RecoveryStep& step) {
  const SiteCatalogs catalogs = co_await read_site_catalogs(step);
  if (catalogs.by_version.empty()) {
    // The job has read its catalog without waiting for a change that was in doubt.
    if (catalogs.versions.begin()->second != step.get_catalog().get_version())
      throw Error(error_code::stale_catalog, "the catalog changed concurrently");
    resume_entry_tables(step, step.get_catalog());
    co_return true;
  }
  SiteSet source_sites;
  for (const SiteId site : step.get_progress().source_sites()) source_sites.insert(site);
  const StoredCatalog& newest = catalogs.by_version.at(
      choose_newest_version(catalogs.versions, source_sites, catalogs.has_history));
  const std::uint64_t newest_version = newest.catalog.get_version();
  remove_stale_sources(step.get_progress(), catalogs, newest_version);
  for (const auto& [site, version] : catalogs.versions) {
    if (version == newest_version) continue;
    step.add_report_entry(
        {.kind = ReportKind::lost_schema_change,
         .site = site,
         .detail = fmt::format("site {} had lost a schema change, and has the newest catalog again",
                               site)});
  }

  Environment& environment = step.get_context().get_environment();
  CatalogChange additions;
  const std::vector<StaleTable> tables = co_await list_stale_tables(step, catalogs, newest.catalog);
  for (const StaleTable& stale : tables) {
    if (!stale.successor) {
      keep_dropped_rows(step, newest.catalog, stale, additions);
      continue;
    }
    const bool is_saved = stale.successor->id != stale.definition->id;  // By an earlier recovery.
    const Table definition = is_saved ? remove_later_rules(*stale.successor) : *stale.definition;
    if (is_saved && !needs_row_recovery(definition, *stale.successor)) continue;
    // The site stores this, and not the job, because a later recovery must find it too. That may
    // add a later definition of the same table.
    const KeyValue row{make_recovery_key(RecoveryRowKind::stale_table) +
                           encode_version(catalogs.versions.at(stale.site)) +
                           encode_version(definition.id),
                       encode_table(definition)};
    step.add_operation(stale.site, make_put_operation({row}));
    if (!step.is_recovering(stale.site))
      unpublish_incomplete_indexes(definition, *stale.successor, environment, additions);
  }
  additions.version = newest.catalog.make_next_version(environment.draw_random_bits());
  validate_key_spaces(newest.catalog, additions);
  const Catalog recovered = newest.catalog.apply_change(additions);
  for (const auto& [site, version] : catalogs.versions) {
    CatalogChange change = compute_catalog_difference(catalogs.get_stored(site), newest, recovered);
    for (const auto& [key, row] : additions.writes) change.writes[key] = row;
    for (const StaleTable& stale : tables) {
      if (stale.site == site) drop_partial_rewrite(stale, recovered, change);
    }
    change.version = additions.version;
    step.add_operation(site, make_catalog_change_operation(version, change));
  }
  resume_entry_tables(step, recovered);
  co_return true;
}

}  // namespace interlock::sql
