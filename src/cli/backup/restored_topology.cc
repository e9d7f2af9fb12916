#include "cli/backup/restored_topology.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/topology_change.h"
#include "kv/write_batch.h"
#include "proto/records.pb.h"

namespace interlock::cli {
namespace {

// No other site needs a decision of a site that this omits: a new one has coordinated nothing, and
// a site is closed only after all its commits are acknowledged.
kv::Topology end_site_change(const kv::Topology& source) {
  const SiteId site = (source.get_connected_sites() - source.get_active_sites()).get_min();
  if (site == 0) return source;
  return source.get_site(site).state == kv::SiteState::closed ? kv::advance_change(source)
                                                              : kv::cancel_change(source);
}

std::string describe_sites(const kv::Topology& topology) {
  std::string text = fmt::format("founding_site_count={}", topology.founding_site_count);
  for (SiteId id = 1; id <= topology.sites.size(); ++id) {
    const kv::Topology::Site& site = topology.get_site(id);
    text += fmt::format(", site {} {}", id, kv::get_state_name(site.state));
    if (site.successor != 0) text += fmt::format(" with successor={}", site.successor);
  }
  return text;
}

[[noreturn]] void throw_mismatch(const std::string& message) {
  Error error(error_code::invalid_parameter_value, message);
  error.hint =
      "Create the cluster file with `interlock init`, and give it the same --backup, --archive and "
      "--to-time.";
  throw error;
}

}  // namespace

SiteSet get_restored_sites(const kv::Topology& source) {
  return end_site_change(source).get_active_sites();
}

kv::Topology make_restored_topology(const kv::Topology& source,
                                    std::span<const kv::Topology::Site> sites) {
  kv::Topology topology = end_site_change(source);
  const SiteSet restored_sites = topology.get_active_sites();
  if (restored_sites.size() != sites.size()) {
    throw_error(error_code::invalid_parameter_value,
                "the backup has {} sites, but the cluster has {}: the restore needs sites {}",
                restored_sites.size(), sites.size(), fmt::join(restored_sites, ", "));
  }
  for (std::size_t index = 0; kv::Topology::Site & site : topology.sites) {
    site.nodes.clear();
    if (site.state == kv::SiteState::active) site.nodes = sites[index++].nodes;
    site.founding_node_count = site.nodes.size();
  }
  return topology;
}

kv::Topology make_stored_topology(const kv::Topology& source, const kv::Topology& configured) {
  std::vector<kv::Topology::Site> sites;
  for (const SiteId id : configured.get_connected_sites()) {
    const kv::Topology::Site& site = configured.get_site(id);
    if (site.nodes.size() != site.founding_node_count ||
        site.get_nodes(kv::NodeState::active, kv::NodeState::active).size() != site.nodes.size()) {
      throw_mismatch(fmt::format("the cluster file has added or removed nodes at site {}", id));
    }
    // Every node must store the same row, and their files may have different addresses.
    sites.push_back({.nodes = std::vector<kv::Topology::Node>(site.nodes.size())});
  }
  kv::Topology topology = make_restored_topology(source, sites);
  if (describe_sites(configured) != describe_sites(topology) || configured.epoch > topology.epoch) {
    throw_mismatch(fmt::format(
        "the restored state has epoch={}, {}; but the cluster file has epoch={}, {}",
        topology.epoch, describe_sites(topology), configured.epoch, describe_sites(configured)));
  }
  return topology;
}

void store_topology(const kv::Topology& topology, kv::RowStore& rows, kv::Checkpoint& checkpoint) {
  if (std::string previous_row; rows.read_row(kv::topology_key, previous_row)) {
    const kv::Topology previous = kv::parse_topology_row(previous_row);
    if (previous.epoch > topology.epoch && describe_sites(previous) != describe_sites(topology)) {
      throw Error(error_code::feature_not_supported,
                  "the backup or archive was written by an interlock program that is too old for a "
                  "cluster whose sites have changed");
    }
  }
  const std::string row = serialize_message(kv::encode_topology(topology));
  const kv::Write replacement = topology.epoch == 0
                                    ? kv::Write{kv::WriteKind::erase, kv::topology_key}
                                    : kv::Write{kv::WriteKind::put, kv::topology_key, row};
  std::string batch;
  kv::append_write(batch, replacement);
  rows.apply_writes(std::move(batch));

  // A step that is in doubt here may commit. Its other writes must take effect then, as they have
  // at other sites, but its row would bring back the old nodes.
  proto::SiteState state;
  if (!parse_message(checkpoint.state, state))
    throw Error(error_code::data_corrupted, "the backup's checkpoint is malformed");
  for (proto::PrepareRecord& prepare : *state.mutable_prepared()) {
    std::string writes;
    kv::visit_writes(prepare.writes(), [&](const kv::Write& write) {
      kv::append_write(writes, write.key == kv::topology_key ? replacement : write);
    });
    prepare.set_writes(std::move(writes));
  }
  checkpoint.state = serialize_message(state);
}

}  // namespace interlock::cli
