#include "sql/topology/topology_step.h"

#include <fmt/format.h>

#include <utility>
#include <vector>

#include "base/serialization.h"
#include "kv/site_calls.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

// A backup's manifest may lack sites that its catalog has as retired. A step must keep them,
// because their successors serve their entries of global keys.
void append_retired_sites(kv::Topology& topology, const kv::Topology& stored) {
  for (std::size_t index = topology.sites.size();
       index < stored.sites.size() && stored.sites[index].state == kv::SiteState::retired; ++index)
    topology.sites.push_back(stored.sites[index]);
}

}  // namespace

Task<CurrentTopology> read_topology(JobContext& context, SiteCaller call_site, TopologyRead mode) {
  const SiteId home_site = context.get_home_site();
  SiteOperations reads;
  for (const std::string& key : {make_catalog_version_key(), std::string(kv::topology_key)}) {
    reads.push_back({home_site, mode == TopologyRead::locked
                                    ? make_get_operation(key)
                                    : make_unlocked_scan_operation({key, key + '\0'})});
  }
  const OperationResults results = co_await context.run_transaction(std::move(reads));
  if (mode == TopologyRead::locked && context.get_cluster_version() < ClusterVersion::v5) {
    throw Error(error_code::feature_not_supported,
                "the topology cannot change before every node is upgraded");
  }
  Task<proto::Topology> read = read_known_topology(call_site, home_site);
  const proto::Topology known = co_await read;
  CurrentTopology current{.topology = kv::decode_topology(known),
                          .origin = known.origin(),
                          .version_catalog = Catalog(decode_scanned_rows(results[0]))};
  for (const KeyValue& row : decode_scanned_rows(results[1])) {
    const proto::Topology stored = kv::parse_topology(row.value);
    current.is_stored = find_own_epoch(stored, known) >= known.epoch();
    if (current.is_stored) {
      current.topology = kv::merge_endpoints(kv::decode_topology(stored), current.topology);
    } else if (mode == TopologyRead::locked) {
      append_retired_sites(current.topology, kv::decode_topology(stored));
    }
  }
  co_return current;
}

void put_topology(CatalogChange& change, const kv::Topology& topology, std::uint64_t origin) {
  change.writes[std::string(kv::topology_key)] =
      serialize_message(kv::encode_topology(topology, origin));
  change.writes.try_emplace(make_topology_failure_key());
}

SiteOperations make_topology_step(JobContext& context, const CurrentTopology& current,
                                  const kv::Topology& next) {
  const Catalog& catalog = current.version_catalog;
  CatalogChange change{.version =
                           catalog.make_next_version(context.get_environment().draw_random_bits())};
  put_topology(change, next, current.origin);
  const proto::Operation operation = make_catalog_change_operation(catalog.get_version(), change);
  SiteOperations operations;
  for (const SiteId site : list_step_sites(current.topology, next))
    operations.push_back({site, operation});
  return operations;
}

Task<MemberStatus> read_member_status(SiteCaller call_site, SiteId site) {
  constexpr int epoch_column = 1;
  constexpr int state_column = 2;
  constexpr int waiting_for_column = 5;
  Task<proto::TextTable> call = call_site(make_site_call(site, kv::site_call::list_members));
  const proto::TextTable answer = co_await call;
  const proto::TextRow& row = answer.rows(0);
  co_return MemberStatus{std::stoull(row.values(epoch_column)), row.values(state_column),
                         row.values(waiting_for_column)};
}

std::string describe_topology_step(const kv::Topology& topology, SiteId site) {
  if (site == 0) return fmt::format("topology epoch {}: no site is changing", topology.epoch);
  if (const kv::SiteState state = topology.get_site(site).state; state != kv::SiteState::active)
    return fmt::format("topology epoch {}: site {} is {}", topology.epoch, site,
                       kv::get_state_name(state));
  return fmt::format("topology epoch {}: site {} has {}", topology.epoch, site,
                     topology.get_site(site).describe_nodes());
}

}  // namespace interlock::sql
