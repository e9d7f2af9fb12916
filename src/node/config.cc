#include "node/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <utility>

#include "base/error.h"
#include "kv/endpoint_validation.h"

namespace interlock::node {
namespace {

constexpr std::size_t max_cluster_id_size = 40;  // A certificate's common name has 64 bytes.

void check_condition(bool condition, const std::string& message) {
  if (!condition) throw Error(error_code::invalid_parameter_value, message);
}

bool consists_of_alphanumerics(std::string_view text, std::string_view other_characters) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char character) {
    return std::isalnum(character) != 0 ||
           other_characters.find(static_cast<char>(character)) != std::string_view::npos;
  });
}

void validate_nodes(const ClusterConfig& config) {
  for (const NodeAddress address : config.list_nodes()) {
    check_condition(config.get_node(address) != kv::NodeEndpoints(),
                    fmt::format("site {} node {} has no host", address.site, address.node));
  }
  kv::validate_endpoints(config.topology);
}

}  // namespace

const kv::NodeEndpoints& ClusterConfig::get_node(NodeAddress address) const {
  const kv::Topology::Node* node = topology.find_node(address);
  if (node == nullptr) {
    throw_error(error_code::invalid_parameter_value, "the cluster has no site {} node {}",
                address.site, address.node);
  }
  if (topology.is_removed(address))
    throw Error(error_code::invalid_parameter_value, describe_removal(topology, address));
  return node->endpoints;
}

std::string ClusterConfig::get_listen_host(NodeAddress address) const {
  const auto entry = listen_hosts.find(address);
  return entry != listen_hosts.end() ? entry->second : get_node(address).host;
}

std::vector<NodeAddress> list_nodes(const kv::Topology& topology) {
  std::vector<NodeAddress> addresses;
  for (const SiteId site : topology.get_connected_sites()) {
    for (const NodeId node : topology.get_site(site).get_connected_nodes())
      addresses.push_back({site, node});
  }
  return addresses;
}

std::vector<NodeAddress> list_joining_nodes(const kv::Topology& topology) {
  std::vector<NodeAddress> addresses = list_nodes(topology);
  std::erase_if(addresses, [&](NodeAddress address) {
    return topology.get_site(address.site).state != kv::SiteState::joining &&
           topology.find_node(address)->state != kv::NodeState::joining;
  });
  return addresses;
}

kv::Topology merge_endpoints(kv::Topology later, const kv::Topology& configured) {
  for (SiteId site = 1; site <= later.sites.size(); ++site) {
    std::vector<kv::Topology::Node>& nodes = later.get_site(site).nodes;
    for (NodeId node = 1; node <= nodes.size(); ++node) {
      if (const kv::Topology::Node* known = configured.find_node({site, node}))
        nodes[node - 1].endpoints = known->endpoints;
    }
  }
  return later;
}

std::string describe_removal(const kv::Topology& topology, NodeAddress address) {
  if (topology.get_site(address.site).state == kv::SiteState::retired)
    return fmt::format("site {} is retired", address.site);
  return fmt::format("site {} node {} was removed from the cluster", address.site, address.node);
}

void validate_config(const ClusterConfig& config) {
  check_condition(consists_of_alphanumerics(config.cluster_id, "-_") &&
                      config.cluster_id.size() <= max_cluster_id_size,
                  fmt::format("cluster_id \"{}\" must be 1 to {} letters, digits, '-' or '_'",
                              config.cluster_id, max_cluster_id_size));
  check_condition(!config.database.empty(), "database must not be empty");
  check_condition(!config.administrator_name.empty(), "administrator.name must not be empty");
  check_condition(config.administrator_verifier.starts_with("SCRAM-SHA-256$"),
                  "administrator.verifier must be a SCRAM-SHA-256 verifier, not a password");
  const std::size_t site_count = config.topology.sites.size();
  check_condition(
      site_count >= 1 && site_count <= max_site_count,
      fmt::format("the cluster has {} sites, expected 1 to {}", site_count, max_site_count));
  for (const SiteId site : config.topology.get_connected_sites()) {
    const auto node_count = std::ranges::count_if(
        config.topology.get_site(site).nodes,
        [](const auto& node) { return node.state != kv::NodeState::removed; });
    check_condition(node_count >= 1 && std::cmp_less_equal(node_count, kv::max_nodes_per_site),
                    fmt::format("site {} has {} nodes, expected 1 to {}", site, node_count,
                                kv::max_nodes_per_site));
  }
  validate_nodes(config);
  validate_settings(config.settings, site_count);
}

}  // namespace interlock::node
