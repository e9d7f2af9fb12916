#include "sql/ddl/site_change.h"

#include <utility>
#include <vector>

#include "sql/catalog/keys.h"
#include "sql/ddl/counter_move.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

bool has_equal_routing(const Table& table, const SiteMap& before, const SiteMap& after) {
  // A new site's copy is incomplete at every timestamp before its activation, which a stale read
  // could otherwise choose.
  const SiteSet copying_sites =
      before.get_topology().get_sites(kv::SiteState::copying, kv::SiteState::copying);
  if (table.is_replicated && !(copying_sites & after.get_active_sites()).empty()) return false;
  // The entries of a global key stay at a draining site, but their writes also reach its successor.
  return before.get_table_sites(table) == after.get_table_sites(table) &&
         (!table.is_internal() || before.get_active_sites() == after.get_active_sites());
}

// Gives each implicit sequence of `table` a row, so that move_counters() need not lock the table.
// Returns false if it has none.
bool store_implicit_sequences(const Catalog& catalog, Table& table, CatalogChange& change) {
  bool has_implicit_sequence = false;
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    Column& column = table.columns[position];
    if (column.identity == Identity::none || column.sequence_id != 0) continue;
    column.sequence_id = get_sequence_id(table, position);
    change.writes[make_sequence_descriptor_key(column.sequence_id)] =
        encode_sequence(*catalog.get_sequences().find_by_id(column.sequence_id));
    has_implicit_sequence = true;
  }
  return has_implicit_sequence;
}

// Every operation on an advisory lock reads the topology, so none runs between this scan and the
// commit, and later ones fail at `site`.
Task<SiteOperation> move_advisory_locks(JobTransaction& transaction, SiteId site,
                                        SiteId successor) {
  SiteOperations reads;
  reads.push_back({site, make_scan_operation(get_advisory_lock_range())});
  add_exclusive_lock(reads.front().operation, kv::topology_key);
  const OperationResults results =
      co_await transaction.run_round(std::move(reads), {.has_priority = true});
  SiteOperation write{successor, make_put_operation(decode_scanned_rows(results.front()))};
  write.operation.set_is_bulk(true);
  co_return write;
}

// Returns the key sites whose entries `site` must have.
SiteSet get_stored_key_sites(const SiteMap& sites, SiteId site) {
  SiteSet key_sites;
  for (const SiteId key_site : SiteSet::from_count(sites.get_topology().sites.size())) {
    const SiteId serving_site = sites.get_topology().get_serving_site(key_site);
    if (serving_site == site || sites.find_drain_target(serving_site) == site)
      key_sites.insert(key_site);
  }
  return key_sites;
}

}  // namespace

Task<SiteOperations> change_topology(JobTransaction& transaction, const Catalog& catalog,
                                     const kv::Topology& next, Environment& environment,
                                     CatalogChange& change) {
  const SiteMap& before = *catalog.get_site_map();
  const SiteMap after(next);
  change.put_topology(next);
  for (const auto& [name, original] : catalog.get_tables()) {
    Table table = *original;
    const bool is_edited = before.get_active_sites() != after.get_active_sites() &&
                           store_implicit_sequences(catalog, table, change);
    if (!is_edited && has_equal_routing(*original, before, after)) continue;
    table.version = environment.draw_random_bits();
    change.put_table(table);
  }
  SiteOperations operations;
  for (const SiteId site : before.get_catalog_sites() - after.get_catalog_sites()) {
    const SiteId successor = before.find_drain_target(site);
    if (successor == 0) continue;
    SiteOperation write = co_await move_advisory_locks(transaction, site, successor);
    operations.push_back(std::move(write));
  }
  co_return operations;
}

// A sequence or a global key that is newer than `catalog` needs no step: it gets no counter at a
// draining site, and all of its entries reach the successor.
Task<bool> SiteDrain::run_step(const Catalog& catalog) {
  const SiteMap& sites = *catalog.get_site_map();
  const SiteId site = catalog.get_topology().find_changing_site();
  const bool has_moved_counters = co_await move_counters(context_, catalog, site);
  if (has_moved_counters) co_return false;
  const bool has_copied = co_await entry_copy_.copy_next_chunk(
      catalog, get_stored_key_sites(sites, site), site, sites.find_drain_target(site));
  co_return !has_copied;
}

Task<> settle_site(TopologyContext& context, std::uint64_t chunk_row_count) {
  const SiteId site = context.get_home_site();
  Catalog catalog;
  for (bool has_changed = true; has_changed;) {
    catalog = co_await context.read_home_catalog();
    if (catalog.get_topology().epoch == 0 || !catalog.get_active_sites().contains(site)) co_return;
    has_changed = co_await move_counters(context, catalog, site);
  }
  const SiteSet other_key_sites = SiteSet::from_count(catalog.get_topology().sites.size()) -
                                  get_stored_key_sites(*catalog.get_site_map(), site);
  EntryCopy erasure(context, chunk_row_count);
  for (bool has_chunk = true; has_chunk;)
    has_chunk = co_await erasure.copy_next_chunk(catalog, other_key_sites, /*source=*/0, site);
}

}  // namespace interlock::sql
