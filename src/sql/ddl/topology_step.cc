#include "sql/ddl/topology_step.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "sql/catalog/catalog_history.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/ddl/backfill.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/site_change.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

// Returns the writes that give `site` the rows of `catalog`.
Task<CatalogChange> prepare_new_site(JobTransaction& transaction, const Catalog& catalog,
                                     SiteId home_site, SiteId site) {
  SiteOperations reads;
  // Without this check, the catalog that another driver has installed would count as other data.
  reads.push_back({home_site, make_topology_check_operation(catalog.get_topology())});
  reads.push_back({home_site, make_catalog_read_operation()});
  // Every table, sequence and user has a row in one of these.
  reads.push_back({site, make_existence_operation(get_catalog_range())});
  reads.push_back({site, make_existence_operation(get_cleanup_range())});
  const OperationResults results = co_await transaction.run_round(std::move(reads), {});
  if (results[2].row_count() + results[3].row_count() != 0) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "site {} already holds other data: cancel the change, and add a site with new data "
                "directories",
                site);
  }
  CatalogChange installation;
  for (KeyValue& row : decode_scanned_rows(results[1]))
    installation.writes[row.key] = std::move(row.value);
  installation.writes.erase(make_catalog_version_key());
  co_return installation;
}

Error make_nonempty_site_error(SiteId site, const std::set<std::string>& partitioned_names,
                               const std::set<std::string>& fixed_names) {
  std::vector<std::string> reasons;
  if (!partitioned_names.empty())
    reasons.push_back(fmt::format("it has rows of {}", fmt::join(partitioned_names, ", ")));
  if (!fixed_names.empty())
    reasons.push_back(fmt::format("it is the only site of {}", fmt::join(fixed_names, ", ")));
  Error error(error_code::dependent_objects_still_exist,
              fmt::format("site {} cannot be retired: {}", site, fmt::join(reasons, "; ")));
  error.hint = "Move the rows and tables to another site, or delete them. See docs/topology.md.";
  return error;
}

// The locks keep rows out until the commit gives the tables new versions. On a table that has rows
// they cover only the first one's existence, so a refused attempt blocks no other work.
Task<> check_site_empty(JobTransaction& transaction, const Catalog& catalog, SiteId site) {
  std::set<std::string> fixed_names;
  std::vector<std::string> scanned_names;
  SiteOperations reads;
  for (const auto& [name, table] : catalog.get_tables()) {
    if (table->is_internal() || table->is_replicated) continue;
    if (table->fixed_site == site) fixed_names.insert(name);
    if (table->fixed_site != 0) continue;
    scanned_names.push_back(name);
    reads.push_back(
        {site, make_existence_operation(get_key_range(table->get_primary_key().key_space))});
  }
  reads.push_back({site, make_leading_scan_operation(get_job_range(), 1)});
  const OperationResults results = co_await transaction.run_round(std::move(reads), {});

  std::set<std::string> partitioned_names;
  for (std::size_t index = 0; index < scanned_names.size(); ++index) {
    if (results[index].row_count() != 0) partitioned_names.insert(scanned_names[index]);
  }
  if (!partitioned_names.empty() || !fixed_names.empty())
    throw make_nonempty_site_error(site, partitioned_names, fixed_names);

  // Only the job's rows say whether its index must be published or removed.
  for (const KeyValue& job_row : decode_scanned_rows(results.back())) {
    const KeySpace key_space = get_job_key_space(job_row.key);
    const std::shared_ptr<const Table> table = find_indexed_table(catalog, key_space);
    if (!table) throw Error(error_code::stale_catalog, "the catalog changed concurrently");
    throw_error(error_code::object_in_use, "site {} cannot be retired while it builds index \"{}\"",
                site, table->indexes[find_index_position(*table, key_space)].name);
  }
}

}  // namespace

// A canceled addition does not need its site, which may never have started.
SiteSet get_step_sites(const kv::Topology& current, const kv::Topology& next) {
  return (current.get_catalog_sites() | next.get_catalog_sites()) & next.get_connected_sites();
}

Task<std::map<SiteId, MemberStatus>> probe_sites(TopologyContext& context, SiteSet sites) {
  constexpr int epoch_column = 1;
  constexpr int waiting_for_column = 5;
  proto::SiteCall call;
  call.set_name("interlock_members");
  const TopologyContext::CallResults results = co_await context.call_sites(sites, std::move(call));
  std::map<SiteId, MemberStatus> statuses;
  for (const auto& [site, result] : results) {
    if (!result.has_value()) {
      Error error(error_code::serialization_failure, fmt::format("site {} does not answer", site));
      error.detail = result.error().message;
      throw error;
    }
    const proto::TextRow& row = result->rows(0);
    statuses[site] = {std::stoull(row.values(epoch_column)), row.values(waiting_for_column)};
  }
  co_return statuses;
}

Task<> commit_topology(TopologyContext& context, const Catalog& catalog, const kv::Topology& next) {
  const std::unique_ptr<JobTransaction> transaction = context.begin_transaction();
  const SiteId new_site = (next.get_catalog_sites() - catalog.get_catalog_sites()).get_min();
  CatalogChange installation;
  if (new_site != 0)
    installation =
        co_await prepare_new_site(*transaction, catalog, context.get_home_site(), new_site);
  for (const SiteId site : catalog.get_active_sites() - next.get_active_sites())
    co_await check_site_empty(*transaction, catalog, site);

  Environment& environment = context.get_environment();
  CatalogChange change{.version = catalog.make_next_version(environment.draw_random_bits())};
  SiteOperations moves = co_await change_topology(*transaction, catalog, next, environment, change);
  const bool locks_tables = std::ranges::any_of(change.writes, [](const auto& write) {
    return get_catalog_row_kind(write.first) == CatalogRowKind::table_version;
  });
  add_history_row(catalog, context.get_cluster_version(), change);
  change.writes[make_topology_status_key()] = std::nullopt;
  change.writes[make_copy_progress_key()] = std::nullopt;
  installation.version = change.version;
  for (const auto& [key, row] : change.writes) installation.writes[key] = row;

  SiteOperations operations;
  for (const SiteId site : get_step_sites(catalog.get_topology(), next)) {
    operations.push_back(
        {site, site == new_site ? make_catalog_change_operation(0, installation)
                                : make_catalog_change_operation(catalog.get_version(), change)});
    if (locks_tables) add_exclusive_lock(operations.back().operation, kv::barrier_key);
  }
  std::ranges::move(moves, std::back_inserter(operations));
  co_await transaction->run_round(std::move(operations),
                                  {.should_commit = true, .blocks_all_tables = locks_tables});
}

Duration get_step_backoff(std::uint32_t failure_count) {
  return 500ms * (1 << std::min(failure_count, 4U));
}

std::string describe_step(const kv::Topology& topology, SiteId site) {
  std::string text = fmt::format("topology epoch {}: site {} is {}", topology.epoch, site,
                                 kv::get_state_name(topology.get_site(site).state));
  if (topology.get_site(site).state != kv::SiteState::active) return text;
  for (const NodeId node : topology.get_site(site).get_connected_nodes())
    text += fmt::format(", node {} is {}", node,
                        kv::get_state_name(topology.find_node({site, node})->state));
  return text;
}

proto::Operation make_topology_check_operation(const kv::Topology& topology) {
  CatalogChange change;
  change.put_topology(topology);
  const auto& [key, row] = *change.writes.begin();
  return make_check_operation(key, *row);
}

}  // namespace interlock::sql
