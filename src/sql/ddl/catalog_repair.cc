#include "sql/ddl/catalog_repair.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "sql/catalog/global_keys.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/backfill.h"
#include "sql/ddl/entry_repair.h"
#include "sql/ddl/row_repair.h"
#include "sql/ddl/table_rewrite.h"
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
// It keeps the key spaces of `repaired`.
CatalogChange compute_difference(const SiteCatalog& site, const SiteCatalog& newest,
                                 const Catalog& repaired) {
  CatalogChange change;
  for (const KeyValue& row : site.rows) change.writes[row.key] = std::nullopt;
  for (const KeyValue& row : newest.rows) change.writes[row.key] = row.value;
  for (const KeyValue& row : site.rows) {
    if (change.writes[row.key] == row.value) change.writes.erase(row.key);
  }
  change.writes.erase(make_catalog_version_key());

  std::set<KeySpace> key_spaces;
  for (const auto& [name, table] : repaired.get_tables()) {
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

// What a lost schema change did to the rows of one table at one site.
struct RowRepair {
  std::shared_ptr<const Table> table;
  SiteId site = 0;
  std::optional<Table> recovered;     // The site's rows from before a rewrite.
  const Index* global_key = nullptr;  // Set if its entries are missing, at any site.
  // The table that keeps the site's rows, if they have a dropped column. With `recovered` it takes
  // over that key space after the conversion. Otherwise it gets a copy of the rows.
  std::optional<Table> retained;

  RepairFailures::key_type get_failure_key() const {
    return {global_key != nullptr ? get_entry_table_id(*global_key) : table->id, site};
  }
};

// Before cluster version 4, a rewrite and a TRUNCATE left the same descriptor. The rows are then
// kept.
bool is_truncated_since(const Table& table, const Table& stale) {
  return stale.get_original_key_space() != table.get_original_key_space() &&
         (!stale.rewrites.empty() ||
          std::ranges::count(table.rewrites, KeySpace{}, &TableRewrite::source) != 0);
}

std::vector<RowRepair> list_row_repairs(const std::vector<SiteCatalog>& sites,
                                        const Catalog& newest, Environment& environment,
                                        CatalogChange& change) {
  std::vector<RowRepair> repairs;
  for (const auto& [name, table] : newest.get_tables()) {
    for (SiteId site = 1; site <= sites.size(); ++site) {
      const std::shared_ptr<const Table> stale =
          sites[site - 1].catalog.find_table_by_id(table->id);
      if (stale != nullptr &&
          stale->get_primary_key().key_space == table->get_primary_key().key_space)
        continue;
      if (table->is_replicated) {
        repairs.push_back({table, site});
      } else if (stale != nullptr && !is_truncated_since(*table, *stale) &&
                 (table->fixed_site == 0 || table->fixed_site == site)) {
        repairs.push_back(
            {table, site, make_recovered_table(newest, *stale, site, environment, change)});
      }
    }
    for (const Index& index : table->indexes) {
      const auto lacks_entries = [&](const SiteCatalog& site) {
        return get_entry_table(site.catalog, index) == nullptr;
      };
      if (index.is_global() && std::ranges::any_of(sites, lacks_entries))
        repairs.push_back({.table = table, .global_key = &index});
    }
  }
  return repairs;
}

bool has_dropped_column(const Table& table, const Table& stale) {
  return !std::ranges::equal(stale.columns, table.columns | std::views::take(stale.columns.size()),
                             {}, &Column::is_hidden, &Column::is_hidden);
}

Task<bool> has_stored_rows(JobContext& context, const Table& table, SiteId site) {
  proto::Operation scan = make_scan_operation(get_key_range(table.get_primary_key().key_space));
  scan.set_page_bytes(1);
  SiteOperations reads;
  reads.push_back({site, std::move(scan)});
  const OperationResults results = co_await context.run_transaction(std::move(reads));
  co_return !decode_scanned_rows(results.front()).empty();
}

// A lost transaction may have copied rows or values before their source was dropped or truncated.
// No repair can repeat that copy, so none may discard the source. Adds a table for each such source
// to `change` or to `repairs`, and returns messages for the log.
Task<std::vector<std::string>> retain_dropped_rows(JobContext& context, const Catalog& catalog,
                                                   SiteId site, const Catalog& newest,
                                                   CatalogChange& change,
                                                   std::vector<RowRepair>& repairs) {
  std::vector<std::string> messages;
  Environment& environment = context.get_environment();
  for (const auto& entry : catalog.get_tables()) {
    const Table& stale = *entry.second;
    const std::shared_ptr<const Table> table = newest.find_table_by_id(stale.id);
    const bool is_dropped =
        table == nullptr || is_truncated_since(*table, stale) || has_dropped_column(*table, stale);
    if (stale.is_internal() || !is_dropped) continue;
    if (!co_await has_stored_rows(context, stale, site)) continue;
    Table retained = make_recovered_table(newest, stale, site, environment, change);
    messages.push_back(fmt::format(
        R"(site {} lost a DROP, TRUNCATE or DROP COLUMN of table "{}". Its earlier rows are in table "{}")",
        site, stale.name, retained.name));
    const auto conversion = std::ranges::find_if(repairs, [&](const RowRepair& repair) {
      return repair.recovered && repair.table->id == stale.id && repair.site == site;
    });
    if (conversion != repairs.end()) {
      conversion->retained = std::move(retained);
      continue;
    }
    KeySpace& key_space = retained.indexes.front().key_space;
    if (table != nullptr && table->get_primary_key().key_space == key_space) {
      key_space = make_key_space(environment.draw_random_bits());
      repairs.push_back({.table = table, .site = site, .retained = retained});
    }
    change.put_table(retained);
  }
  co_return messages;
}

// `catalog` has the recovered tables. `current_site` has lost no schema change.
Task<> run_row_repair(JobTransaction& transaction, const Catalog& catalog, const RowRepair& repair,
                      SiteId current_site) {
  const Table& table = *catalog.find_table(repair.table->name);
  if (repair.recovered) {
    co_await repeat_rewrites(transaction, catalog, *repair.recovered, table);
  } else if (repair.retained) {
    kv::KeyRange range = get_key_range(table.get_primary_key().key_space);
    for (bool has_rows = true; has_rows;)
      has_rows = co_await copy_recovered_page(transaction, range, *repair.retained);
  } else if (repair.global_key != nullptr) {
    co_await repair_entry_table(transaction, catalog, table, *repair.global_key);
  } else {
    for (const Index& index : table.indexes) {
      kv::KeyRange range = get_key_range(index.key_space);
      for (bool has_rows = true; has_rows;)
        has_rows = co_await copy_replica_page(transaction, range, current_site, repair.site);
    }
  }
}

// Applies `completion` to `catalog` at every site, drops the recovered tables of `conversions`,
// and commits.
Task<> commit_conversions(JobTransaction& transaction, const Catalog& catalog,
                          CatalogChange completion, std::vector<const RowRepair*> conversions) {
  for (const RowRepair* repair : conversions) {
    drop_recovered_table(catalog, *repair->recovered, completion);
    if (repair->retained) completion.put_table(*repair->retained);
  }
  const std::uint64_t version = completion.version = catalog.get_version();
  SiteOperations completions;
  for (SiteId site = 1; site <= transaction.get_site_count(); ++site) {
    // Another site may have to keep its rows of the same key space.
    completion.dropped_ranges.clear();
    for (const RowRepair* repair : conversions) {
      if (repair->site == site && !repair->retained)
        completion.drop_key_space(repair->recovered->get_primary_key().key_space);
    }
    completions.push_back({site, make_catalog_change_operation(version, completion)});
  }
  co_await transaction.run_operations(std::move(completions), Continuation::more_rounds);
  co_await transaction.commit_writes();
}

// Returns `table` as the conversion of rows must see it.
Table make_conversion_target(const Table& table, Environment& environment) {
  Table target = suspend_unvalidated_checks(table);
  target.version = environment.draw_random_bits();
  return target;
}

// Runs a repair that did not fit the transaction that repaired the catalogs. A rewrite fitted one
// transaction, and a copy takes several.
Task<> run_deferred_repair(RepairContext& context, const RowRepair& repair, SiteId current_site) {
  if (repair.retained && !repair.recovered) {
    kv::KeyRange range = get_key_range(repair.table->get_primary_key().key_space);
    Task<> copy = commit_pages(context, [&](JobTransaction& transaction) {
      return copy_recovered_page(transaction, range, *repair.retained);
    });
    co_await copy;
    co_return;
  }
  if (repair.table->is_replicated) {
    co_await copy_replica(context, *repair.table, current_site, repair.site);
    co_return;
  }
  const Catalog catalog = co_await context.read_home_catalog();
  // An attempt with an unknown outcome may have committed.
  if (repair.recovered && catalog.find_table_by_id(repair.recovered->id) == nullptr) co_return;
  const std::shared_ptr<const Table> table = catalog.find_table_by_id(repair.table->id);
  if (table == nullptr || table->name != repair.table->name) co_return;
  CatalogChange start;
  start.put_table(make_conversion_target(*table, context.get_environment()));
  start.version = catalog.make_next_version(context.get_environment().draw_random_bits());
  SiteOperations changes;
  for (SiteId site = 1; site <= context.get_site_count(); ++site)
    changes.push_back({site, make_catalog_change_operation(catalog.get_version(), start)});
  const std::unique_ptr<JobTransaction> transaction = context.begin_transaction();
  co_await transaction->run_operations(std::move(changes), Continuation::more_rounds);
  const Catalog started = catalog.apply_change(start);
  co_await run_row_repair(*transaction, started, repair, current_site);
  CatalogChange completion;
  completion.put_table(*table);
  std::vector<const RowRepair*> conversions;
  if (repair.recovered) conversions.push_back(&repair);
  Task<> commit =
      commit_conversions(*transaction, started, std::move(completion), std::move(conversions));
  co_await commit;
}

std::string describe_failure(const RowRepair& repair, const RepairFailure& failure) {
  if (repair.recovered) {
    return fmt::format(
        R"(could not convert the rows of table "{}" at site {} ({}). They are in table "{}")",
        repair.table->name, repair.site, failure.message, repair.recovered->name);
  }
  if (repair.retained)
    return fmt::format(R"(could not copy all rows of table "{}" at site {} into table "{}" ({}))",
                       repair.table->name, repair.site, repair.retained->name, failure.message);
  if (repair.global_key != nullptr)
    return fmt::format(R"(could not rebuild the global key "{}" ({}). Drop it and create it again)",
                       repair.global_key->name, failure.message);
  return fmt::format(R"(could not copy the replicated table "{}" to site {} ({}))",
                     repair.table->name, repair.site, failure.message);
}

}  // namespace

Task<std::vector<std::string>> repair_catalogs(RepairContext& context, RepairFailures& failures) {
  std::vector<std::string> messages;
  if (co_await have_equal_versions(context)) co_return messages;
  co_await context.sleep_for(confirmation_delay);
  if (co_await have_equal_versions(context)) co_return messages;

  SiteOperations reads;
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    reads.push_back({site, make_catalog_read_operation()});
  }
  const OperationResults results = co_await context.run_transaction(std::move(reads));
  std::vector<SiteCatalog> sites;
  for (const proto::OperationResult& result : results) {
    sites.push_back({decode_scanned_rows(result), decode_catalog(result)});
    remove_suspensions(sites.back().rows);
  }
  const SiteCatalog& newest = choose_newest(sites);
  Environment& environment = context.get_environment();
  CatalogChange rebuild = restart_index_builds(sites, newest.catalog, environment);
  const Catalog final_catalog = newest.catalog.apply_change(rebuild);
  std::vector<RowRepair> repairs = list_row_repairs(sites, final_catalog, environment, rebuild);
  std::vector<std::string> retention_messages;
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    Task<std::vector<std::string>> retention = retain_dropped_rows(
        context, sites[site - 1].catalog, site, final_catalog, rebuild, repairs);
    std::ranges::move(co_await retention, std::back_inserter(retention_messages));
  }
  CatalogChange completion;
  for (const RowRepair& repair : repairs) {
    if (!repair.recovered) continue;
    rebuild.put_table(make_conversion_target(*repair.table, environment));
    rebuild.put_table(*repair.recovered);
    completion.put_table(*repair.table);
  }
  rebuild.version = newest.catalog.make_next_version(environment.draw_random_bits());
  const Catalog repaired = newest.catalog.apply_change(rebuild);

  SiteOperations changes;
  std::vector<SiteId> stale_sites;
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    const Catalog& catalog = sites[site - 1].catalog;
    if (catalog.get_version() != newest.catalog.get_version()) stale_sites.push_back(site);
    CatalogChange change = compute_difference(sites[site - 1], newest, repaired);
    for (const auto& [key, row] : rebuild.writes) change.writes[key] = row;
    change.version = rebuild.version;
    changes.push_back({site, make_catalog_change_operation(catalog.get_version(), change)});
  }
  // Only a stale site's own leader can keep it from serving until the deferred repairs have ended.
  const bool has_deferred_repairs =
      std::ranges::any_of(failures, [](const auto& entry) { return entry.second.is_deferred; });
  if (stale_sites.empty() ||
      (has_deferred_repairs && std::ranges::count(stale_sites, context.get_home_site()) == 0))
    co_return messages;
  messages.push_back(fmt::format("repaired the catalog of site {}, which had lost a schema change",
                                 fmt::join(stale_sites, ", ")));
  std::ranges::move(retention_messages, std::back_inserter(messages));
  const auto current_site = static_cast<SiteId>(&newest - sites.data() + 1);
  const std::unique_ptr<JobTransaction> transaction = context.begin_transaction();
  co_await transaction->run_operations(std::move(changes), Continuation::more_rounds);
  std::vector<const RowRepair*> conversions;
  for (const RowRepair& repair : repairs) {
    RepairFailure& failure = failures[repair.get_failure_key()];
    if (failure.is_deferred || failure.is_final()) continue;
    try {
      co_await run_row_repair(*transaction, repaired, repair, current_site);
    } catch (const Error& error) {
      if (error.code == error_code::program_limit_exceeded) {
        failure.is_deferred = true;
      } else {
        failure.record_error(error);
      }
      throw;
    }
    if (repair.recovered) conversions.push_back(&repair);
  }
  Task<> commit =
      commit_conversions(*transaction, repaired, std::move(completion), std::move(conversions));
  co_await commit;

  for (const RowRepair& repair : repairs) {
    RepairFailure& failure = failures[repair.get_failure_key()];
    while (failure.is_deferred && !failure.is_final()) {
      try {
        co_await run_deferred_repair(context, repair, current_site);
        failure = {};
      } catch (const Error& error) {
        failure.record_error(error);
      }
      if (failure.is_deferred) co_await context.sleep_for(confirmation_delay);
    }
    if (failure.is_final()) messages.push_back(describe_failure(repair, failure));
  }
  co_return messages;
}

}  // namespace interlock::sql
