#include "kv/survival.h"

#include <fmt/ranges.h>

#include <string>
#include <vector>

#include "base/error.h"

namespace interlock::kv {
namespace {

// For example "node 1 in region 1 and nodes 2, 3 in region 4".
std::string describe_layout(const Topology::Site& site, NodeSet nodes) {
  std::vector<std::string> groups;
  for (const RegionId region : get_regions(site, nodes)) {
    const NodeSet group = nodes & get_region_nodes(site, region);
    groups.push_back(fmt::format("node{} {} in region {}", group.size() > 1 ? "s" : "",
                                 fmt::join(group, ", "), region));
  }
  return fmt::format("{}", fmt::join(groups, " and "));
}

}  // namespace

std::string_view get_survival_name(Survival survival) {
  if (survival == Survival::standby) return "standby";
  return survival == Survival::voters ? "voters" : "none";
}

Survival parse_survival(std::string_view name) {
  for (const Survival survival : {Survival::none, Survival::voters, Survival::standby}) {
    if (name == get_survival_name(survival)) return survival;
  }
  throw_error(error_code::invalid_parameter_value,
              "unknown survival \"{}\", expected \"none\", \"voters\" or \"standby\"", name);
}

RegionSet get_regions(const Topology::Site& site, NodeSet nodes) {
  RegionSet regions;
  for (const NodeId node : nodes& NodeSet::from_count(site.nodes.size()))
    regions.insert(site.nodes[node - 1].region);
  return regions;
}

NodeSet get_region_nodes(const Topology::Site& site, RegionId region) {
  NodeSet nodes;
  for (const NodeId node : NodeSet::from_count(site.nodes.size())) {
    if (site.nodes[node - 1].region == region) nodes.insert(node);
  }
  return nodes;
}

RegionId get_home_region(const Topology::Site& site) {
  const RegionId chosen = site.home_region != 0 ? site.home_region : site.nodes.front().region;
  const NodeSet voters = site.get_target_voters();
  if (voters.empty() || get_regions(site, voters).contains(chosen)) return chosen;
  const NodeSet joining_nodes = site.get_nodes(NodeState::joining);
  return site.nodes[(joining_nodes.empty() ? voters.get_max() : joining_nodes.get_min()) - 1]
      .region;
}

void set_home_region(Topology::Site& site, RegionId region) {
  site.home_region = region == site.nodes.front().region ? RegionId{0} : region;
}

RegionId find_critical_region(const Topology::Site& site, NodeSet voters) {
  for (const RegionId region : get_regions(site, voters)) {
    if (2 * (voters & get_region_nodes(site, region)).size() >= voters.size()) return region;
  }
  return 0;
}

void check_standby_sites(const Topology& topology) {
  // Every other site is a witness, and a promise must itself be witnessed.
  if (topology.get_sites().size() < min_standby_site_count) {
    throw_error(
        error_code::feature_not_supported,
        "survival \"standby\" needs at least {} sites, but the cluster has {}: use \"voters\"",
        min_standby_site_count, topology.get_sites().size());
  }
  RegionSet regions;
  for (const SiteId site : topology.get_sites()) {
    const RegionId region = get_home_region(topology.get_site(site));
    if (regions.contains(region)) {
      throw_error(error_code::feature_not_supported,
                  "survival \"standby\" needs a region for each site, but site {} shares region {}",
                  site, region);
    }
    regions.insert(region);
  }
}

void validate_regions(const Topology& topology, SiteId id) {
  if (topology.survival == Survival::standby) {
    if (topology.epoch == 0) check_standby_sites(topology);
    return;
  }
  const Topology::Site& site = topology.get_site(id);
  const NodeSet voters = site.get_target_voters();
  const RegionId critical_region = find_critical_region(site, voters);
  if (critical_region == 0) return;
  if (topology.survival == Survival::voters) {
    throw_error(error_code::feature_not_supported,
                "site {} would not survive the loss of region {}: survival \"voters\" needs fewer "
                "than half of its nodes in each region, but it has {}",
                id, critical_region, describe_layout(site, voters));
  }
  if (get_regions(site, voters).size() == 1) return;
  throw_error(error_code::feature_not_supported,
              "the nodes of a site must be in one region, or in three or more with fewer than half "
              "in each, but site {} has {}",
              id, describe_layout(site, voters));
}

}  // namespace interlock::kv
