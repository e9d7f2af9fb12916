#include "simulation/protection_checker.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "kv/survival.h"
#include "site/standby/standby_state.h"

namespace interlock::simulation {
namespace {

constexpr Duration protection_check_interval = 20ms;
constexpr Duration topology_report_delay = 300ms;
constexpr Duration lost_disk_report_delay = 3s;

}  // namespace

void ProtectionChecker::record_replaced_disk() {
  next_check_time_ = context_.get_time() + lost_disk_report_delay;
}

Task<> ProtectionChecker::check_sites(TimePoint end_time) {
  for (std::uint64_t epoch = 0; context_.get_time() < end_time;
       co_await context_.sleep_for(protection_check_interval)) {
    const kv::Topology& topology = cluster_.get_topology();
    if (std::exchange(epoch, topology.epoch) != topology.epoch)
      next_check_time_ = std::max(next_check_time_, context_.get_time() + topology_report_delay);
    if (context_.get_time() < next_check_time_) continue;
    for (const SiteId site : topology.get_sites()) {
      const Node* leader = cluster_.find_leader(site);
      if (leader == nullptr || leader->process->is_paused() ||
          leader->process->get_topology().epoch != epoch ||
          !leader->process->get_status().is_protected)
        continue;
      ++context_.statistics["protections checked"];
      topology.survival == kv::Survival::standby ? check_standby(*leader) : check_voters(*leader);
    }
  }
}

LogIndex ProtectionChecker::get_remote_index(SiteId site, kv::RegionId region) {
  const kv::Topology::Site& nodes = cluster_.get_topology().get_site(site);
  LogIndex index;
  for (const NodeId node : nodes.get_connected_nodes() - kv::get_region_nodes(nodes, region)) {
    const Disk& disk = cluster_.get_nodes().at({site, node}).machine.disk;
    index = std::max<LogIndex>(
        {index, disk.rows.checkpoint.index, disk.log.first_index + disk.log.entries.size() - 1});
  }
  return index;
}

void ProtectionChecker::check_voters(const Node& leader) {
  const SiteId site = leader.machine.address.site;
  const kv::Topology::Site& nodes = cluster_.get_topology().get_site(site);
  // A change that gives up the protection ends it at any moment, and the report is 100 ms old.
  if (kv::find_critical_region(nodes, nodes.get_target_voters()) != 0) return;
  const LogIndex commit_index = leader.process->get_status().raft.commit_index;
  for (const kv::RegionId region : kv::get_regions(nodes, nodes.get_connected_nodes())) {
    if (const LogIndex index = get_remote_index(site, region); index < commit_index) {
      throw Violation(
          "false protection: site {} has committed index={}, but without region {} only index={}",
          site, commit_index, region, index);
    }
  }
}

// The loss of any other region leaves the leader's own log.
void ProtectionChecker::check_standby(const Node& leader) {
  const SiteId site = leader.machine.address.site;
  const kv::Topology& topology = cluster_.get_topology();
  const kv::RegionId region = topology.find_node(leader.machine.address)->region;
  LogIndex witnessed_index;
  std::vector<std::pair<LogIndex, LogIndex>> ranges;
  for (const SiteId witness : topology.get_sites() - SiteSet{site}) {
    // Its disks have the tail, but only a running leader shows it.
    const Node* node = cluster_.find_leader(witness);
    if (node == nullptr || !node->process->get_status().is_serving) return;
    const auto& witnessed = node->process->get_standby_state().get_site(site);
    if (witnessed.summary.leader_term() != leader.process->get_status().raft.term) return;
    witnessed_index = std::max<LogIndex>(witnessed_index, witnessed.summary.position().index());
    for (const auto& segment : witnessed.tail)
      ranges.emplace_back(segment->previous().index(), segment->last().index());
  }
  std::ranges::sort(ranges);
  LogIndex index = get_remote_index(site, region);
  for (const auto& [previous_index, last_index] : ranges) {
    if (previous_index <= index) index = std::max(index, last_index);
  }
  if (index < witnessed_index) {
    throw Violation(
        "false protection: index={} of site {} is witnessed, but without region {} only index={} "
        "remains",
        witnessed_index, site, region, index);
  }
}

}  // namespace interlock::simulation
