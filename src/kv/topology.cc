#include "kv/topology.h"

#include <array>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"

namespace interlock::kv {
namespace {

constexpr std::uint32_t format_version = 1;

void check_encoding(bool is_valid, std::string_view field_name) {
  if (!is_valid)
    throw_error(error_code::data_corrupted, "a topology has an invalid {}", field_name);
}

template <typename State>
State decode_state(std::uint32_t value, State last) {
  check_encoding(value >= 1 && value <= static_cast<std::uint32_t>(last), "state");
  return static_cast<State>(value);
}

std::uint16_t decode_port(std::uint32_t port) {
  check_encoding(std::in_range<std::uint16_t>(port), "port");
  return static_cast<std::uint16_t>(port);
}

Topology::Site decode_site(const proto::TopologySite& encoded) {
  Topology::Site site{.state = decode_state(encoded.state(), SiteState::retired),
                      .founding_node_count = encoded.founding_node_count(),
                      .successor = encoded.successor()};
  for (const proto::TopologyNode& node : encoded.nodes()) {
    const proto::NodeEndpoints& endpoints = node.endpoints();
    site.nodes.push_back({decode_state(node.state(), NodeState::removed),
                          {endpoints.host(), decode_port(endpoints.sql_port()),
                           decode_port(endpoints.peer_port()), decode_port(endpoints.http_port()),
                           endpoints.wan_host(), decode_port(endpoints.wan_port())}});
  }
  check_encoding(site.nodes.size() <= max_node_id && site.founding_node_count <= site.nodes.size(),
                 "node count");
  check_encoding(site.state == SiteState::retired ||
                     (site.founding_node_count != 0 && !site.get_target_voters().empty()),
                 "node count");
  return site;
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

Topology Topology::make_founding(std::span<const NodeId> node_counts) {
  Topology topology{.founding_site_count = node_counts.size()};
  for (const NodeId node_count : node_counts) {
    topology.sites.push_back(
        {.nodes = std::vector<Node>(node_count), .founding_node_count = node_count});
  }
  return topology;
}

const Topology::Site* Topology::find_site(SiteId site) const {
  return site >= 1 && site <= sites.size() ? &sites[site - 1] : nullptr;
}

const Topology::Node* Topology::find_node(NodeAddress address) const {
  const Site* site = find_site(address.site);
  if (site == nullptr || address.node < 1 || address.node > site->nodes.size()) return nullptr;
  return &site->nodes[address.node - 1];
}

const Topology::Site& Topology::get_site(SiteId site) const {
  if (const Site* found = find_site(site)) return *found;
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

bool Topology::is_removed(NodeAddress address) const {
  const Node* node = find_node(address);
  return node != nullptr &&
         (node->state == NodeState::removed || get_site(address.site).state == SiteState::retired);
}

bool Topology::is_connected(NodeAddress address) const {
  return find_node(address) != nullptr && !is_removed(address);
}

SiteId Topology::get_serving_site(SiteId site) const {
  while (get_site(site).state >= SiteState::closed) site = get_site(site).successor;
  return site;
}

SiteId Topology::find_changing_site() const {
  for (const SiteId id : get_connected_sites()) {
    const Site& site = get_site(id);
    if (site.state != SiteState::active ||
        site.get_connected_nodes() != site.get_nodes(NodeState::active, NodeState::active)) {
      return id;
    }
  }
  return 0;
}

proto::Topology encode_topology(const Topology& topology) {
  proto::Topology encoded;
  encoded.set_format_version(format_version);
  encoded.set_epoch(topology.epoch);
  encoded.set_founding_site_count(topology.founding_site_count);
  for (const Topology::Site& site : topology.sites) {
    proto::TopologySite& encoded_site = *encoded.add_sites();
    encoded_site.set_state(static_cast<std::uint32_t>(site.state));
    encoded_site.set_founding_node_count(site.founding_node_count);
    encoded_site.set_successor(site.successor);
    for (const auto& [state, endpoints] : site.nodes) {
      proto::TopologyNode& encoded_node = *encoded_site.add_nodes();
      encoded_node.set_state(static_cast<std::uint32_t>(state));
      proto::NodeEndpoints& encoded_endpoints = *encoded_node.mutable_endpoints();
      encoded_endpoints.set_host(endpoints.host);
      encoded_endpoints.set_sql_port(endpoints.sql_port);
      encoded_endpoints.set_peer_port(endpoints.peer_port);
      encoded_endpoints.set_http_port(endpoints.http_port);
      encoded_endpoints.set_wan_host(endpoints.wan_host);
      encoded_endpoints.set_wan_port(endpoints.wan_port);
    }
  }
  return encoded;
}

Topology decode_topology(const proto::Topology& encoded) {
  if (encoded.format_version() != format_version) {
    throw_error(error_code::data_corrupted,
                "a topology has format_version={}, but this build reads only {}",
                encoded.format_version(), format_version);
  }
  Topology topology{.epoch = encoded.epoch(), .founding_site_count = encoded.founding_site_count()};
  for (const proto::TopologySite& site : encoded.sites())
    topology.sites.push_back(decode_site(site));
  check_encoding(topology.sites.size() <= max_site_count && topology.founding_site_count != 0 &&
                     topology.founding_site_count <= topology.sites.size(),
                 "site count");
  // Every chain of successors must end, for get_serving_site().
  for (const Topology::Site& first : topology.sites) {
    const Topology::Site* site = &first;
    for (std::size_t length = 0; site->state >= SiteState::draining; ++length) {
      site = topology.find_site(site->successor);
      check_encoding(site != nullptr && length < topology.sites.size(), "successor");
    }
  }
  return topology;
}

Topology parse_topology_row(std::string_view row) {
  proto::Topology encoded;
  check_encoding(parse_message(row, encoded), "encoding");
  return decode_topology(encoded);
}

}  // namespace interlock::kv
