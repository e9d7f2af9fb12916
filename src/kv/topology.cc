#include "kv/topology.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"

namespace interlock::kv {
namespace {

constexpr std::uint32_t topology_format_version = 1;

void check_topology_field(bool is_valid, std::string_view field_name) {
  if (!is_valid)
    throw_error(error_code::data_corrupted, "a topology has an invalid {}", field_name);
}

std::uint16_t decode_port(std::uint32_t port) {
  check_topology_field(std::in_range<std::uint16_t>(port), "port");
  return static_cast<std::uint16_t>(port);
}

Topology::Node decode_node(const proto::TopologyNode& node) {
  check_topology_field(
      node.state() >= 1 && node.state() <= static_cast<std::uint32_t>(NodeState::removed), "state");
  check_topology_field(node.region() >= 1 && node.region() <= max_region_id, "region");
  const proto::NodeEndpoints& endpoints = node.endpoints();
  return {static_cast<NodeState>(node.state()),
          node.region(),
          {endpoints.host(), decode_port(endpoints.sql_port()), decode_port(endpoints.peer_port()),
           decode_port(endpoints.http_port()), endpoints.wan_host(),
           decode_port(endpoints.wan_port())}};
}

void encode_node(const Topology::Node& node, proto::TopologyNode& encoded) {
  encoded.set_state(static_cast<std::uint32_t>(node.state));
  encoded.set_region(node.region);
  proto::NodeEndpoints& endpoints = *encoded.mutable_endpoints();
  endpoints.set_host(node.endpoints.host);
  endpoints.set_sql_port(node.endpoints.sql_port);
  endpoints.set_peer_port(node.endpoints.peer_port);
  endpoints.set_http_port(node.endpoints.http_port);
  endpoints.set_wan_host(node.endpoints.wan_host);
  endpoints.set_wan_port(node.endpoints.wan_port);
}

}  // namespace

std::string_view get_state_name(SiteState state) {
  constexpr std::array names = {"joining", "copying", "active", "draining", "closed", "retired"};
  return names.at(static_cast<std::size_t>(state) - 1);
}

std::string_view get_state_name(NodeState state) {
  constexpr std::array names = {"joining", "active", "leaving", "removed"};
  return names.at(static_cast<std::size_t>(state) - 1);
}

NodeSet Topology::Site::get_nodes(NodeState first, NodeState last) const {
  NodeSet result;
  for (NodeId node = 1; node <= nodes.size(); ++node) {
    if (nodes[node - 1].state >= first && nodes[node - 1].state <= last) result.insert(node);
  }
  return result;
}

std::string Topology::Site::describe_nodes() const {
  std::vector<std::string> groups;
  for (const NodeState state : {NodeState::active, NodeState::joining, NodeState::leaving}) {
    const NodeSet group = get_nodes(state);
    if (group.empty()) continue;
    groups.push_back(fmt::format("{} node{} {}", get_state_name(state), group.size() > 1 ? "s" : "",
                                 fmt::join(group, ", ")));
  }
  return fmt::format("{}", fmt::join(groups, " and "));
}

Topology Topology::make_founding(std::span<const NodeId> node_counts) {
  Topology topology;
  for (const NodeId node_count : node_counts) {
    const Node node{.region = topology.sites.size() + 1};
    topology.sites.push_back({std::vector<Node>(node_count, node), node_count});
  }
  return topology;
}

const Topology::Node* Topology::find_node(NodeAddress address) const {
  if (address.site < 1 || address.site > sites.size()) return nullptr;
  const std::vector<Node>& nodes = sites[address.site - 1].nodes;
  return address.node >= 1 && address.node <= nodes.size() ? &nodes[address.node - 1] : nullptr;
}

const Topology::Site& Topology::get_site(SiteId site) const {
  if (site >= 1 && site <= sites.size()) return sites[site - 1];
  throw_error(error_code::invalid_parameter_value, "site {} does not exist", site);
}

Topology::Site& Topology::get_site(SiteId site) {
  std::as_const(*this).get_site(site);
  return sites[site - 1];
}

SiteSet Topology::get_sites(SiteState first, SiteState last) const {
  SiteSet result;
  for (SiteId site = 1; site <= sites.size(); ++site) {
    if (sites[site - 1].state >= first && sites[site - 1].state <= last) result.insert(site);
  }
  return result;
}

SiteSet Topology::get_sites() const {
  SiteSet result;
  for (const SiteId site : get_sites(SiteState::joining, SiteState::closed)) {
    if (!get_site(site).is_lost()) result.insert(site);
  }
  return result;
}

SiteId Topology::get_founding_site_count() const {
  return std::ranges::count(sites, false, &Site::is_added);
}

std::vector<NodeAddress> Topology::list_nodes(NodeState first, NodeState last) const {
  std::vector<NodeAddress> addresses;
  for (const SiteId site : get_sites(SiteState::joining, SiteState::retired)) {
    for (const NodeId node : get_site(site).get_nodes(first, last))
      addresses.push_back({site, node});
  }
  return addresses;
}

std::string_view Topology::describe_state(NodeAddress address) const {
  const SiteState site_state = get_site(address.site).state;
  const NodeState node_state = find_node(address)->state;
  return site_state != SiteState::active && node_state != NodeState::removed
             ? get_state_name(site_state)
             : get_state_name(node_state);
}

bool Topology::is_removed(NodeAddress address) const {
  const Node* node = find_node(address);
  return node != nullptr && node->state == NodeState::removed;
}

bool Topology::is_connected(NodeAddress address) const {
  const Node* node = find_node(address);
  return node != nullptr && node->state != NodeState::removed;
}

bool Topology::are_in_different_regions(NodeAddress first, NodeAddress second) const {
  const Node* first_node = find_node(first);
  const Node* second_node = find_node(second);
  return first_node != nullptr && second_node != nullptr &&
         first_node->region != second_node->region;
}

SiteId Topology::find_changing_site() const {
  const SiteSet lost_sites = get_sites(SiteState::draining, SiteState::draining) - get_sites();
  if (!lost_sites.empty()) return lost_sites.get_min();
  for (const SiteId id : get_sites()) {
    const Site& site = get_site(id);
    if (site.state != SiteState::active ||
        site.get_connected_nodes() != site.get_nodes(NodeState::active))
      return id;
  }
  return 0;
}

Topology merge_endpoints(Topology later, const Topology& configured) {
  for (const NodeAddress address : later.list_nodes(NodeState::joining, NodeState::removed)) {
    if (const Topology::Node* node = configured.find_node(address))
      later.get_site(address.site).nodes[address.node - 1].endpoints = node->endpoints;
  }
  return later;
}

proto::Topology encode_topology(const Topology& topology, std::uint64_t origin) {
  proto::Topology encoded;
  encoded.set_format_version(topology_format_version);
  encoded.set_epoch(topology.epoch);
  encoded.set_origin(origin);
  encoded.set_survival(static_cast<std::uint32_t>(topology.survival));
  for (const Topology::Site& site : topology.sites) {
    proto::TopologySite& encoded_site = *encoded.add_sites();
    encoded_site.set_home_region(site.home_region);
    encoded_site.set_move_epoch(site.move_epoch);
    encoded_site.set_founding_node_count(site.founding_node_count);
    if (site.state != SiteState::active)
      encoded_site.set_state(static_cast<std::uint32_t>(site.state));
    encoded_site.set_is_added(site.is_added);
    encoded_site.set_successor(site.successor);
    encoded_site.set_removal_mode(static_cast<std::uint32_t>(site.removal_mode));
    for (const Topology::Node& node : site.nodes) encode_node(node, *encoded_site.add_nodes());
  }
  return encoded;
}

Topology decode_topology(const proto::Topology& encoded) {
  if (encoded.format_version() != topology_format_version) {
    throw_error(error_code::data_corrupted,
                "a topology has format_version={}, but this build reads only {}",
                encoded.format_version(), topology_format_version);
  }
  check_topology_field(encoded.survival() <= static_cast<std::uint32_t>(Survival::standby),
                       "survival");
  Topology topology{.epoch = encoded.epoch(),
                    .survival = static_cast<Survival>(encoded.survival())};
  for (const proto::TopologySite& encoded_site : encoded.sites()) {
    check_topology_field(encoded_site.home_region() <= max_region_id, "home_region");
    Topology::Site& site = topology.sites.emplace_back();
    site.home_region = encoded_site.home_region();
    site.move_epoch = encoded_site.move_epoch();
    site.founding_node_count = encoded_site.founding_node_count();
    check_topology_field(
        encoded_site.state() <= static_cast<std::uint32_t>(SiteState::retired) &&
            encoded_site.removal_mode() <= static_cast<std::uint32_t>(RemovalMode::discard_rows),
        "site state");
    check_topology_field(std::cmp_less_equal(encoded_site.successor(), encoded.sites_size()),
                         "successor");
    if (encoded_site.state() != 0) site.state = static_cast<SiteState>(encoded_site.state());
    site.is_added = encoded_site.is_added();
    site.successor = encoded_site.successor();
    site.removal_mode = static_cast<RemovalMode>(encoded_site.removal_mode());
    for (const proto::TopologyNode& node : encoded_site.nodes())
      site.nodes.push_back(decode_node(node));
    check_topology_field(site.nodes.size() <= max_node_id && site.founding_node_count >= 1 &&
                             site.founding_node_count <= site.nodes.size() &&
                             site.get_target_voters().empty() ==
                                 (site.state == SiteState::retired || site.is_lost()),
                         "node count");
  }
  check_topology_field(!topology.sites.empty() && topology.sites.size() <= max_site_count,
                       "site count");
  return topology;
}

proto::Topology parse_topology(std::string_view bytes) {
  proto::Topology encoded;
  check_topology_field(parse_message(bytes, encoded), "encoding");
  return encoded;
}

}  // namespace interlock::kv
