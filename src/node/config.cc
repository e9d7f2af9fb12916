#include "node/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>

#include "base/error.h"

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
  std::map<std::pair<std::string, std::uint16_t>, std::string> port_owners;
  for (const NodeAddress address : config.list_nodes()) {
    const NodeConfig& node = config.get_node(address);
    const std::string name = fmt::format("site {} node {}", address.site, address.node);
    check_condition(
        consists_of_alphanumerics(node.host, ".-_:"),
        fmt::format("host \"{}\" of {} is not a DNS name or an IP address", node.host, name));
    for (const auto& [field, port] :
         {std::pair{"sql_port", node.sql_port}, std::pair{"peer_port", node.peer_port},
          std::pair{"http_port", node.http_port}}) {
      const std::string owner = fmt::format("{} of {}", field, name);
      check_condition(port != 0, owner + " must not be 0");
      const auto [entry, is_new] = port_owners.try_emplace({node.host, port}, owner);
      check_condition(
          is_new, fmt::format("{} and {} are both {}:{}", entry->second, owner, node.host, port));
    }
  }
}

}  // namespace

const NodeConfig& ClusterConfig::get_node(NodeAddress address) const {
  if (address.site < 1 || address.site > sites.size() || address.node < 1 ||
      address.node > sites[address.site - 1].nodes.size()) {
    throw_error(error_code::invalid_parameter_value, "the cluster has no site {} node {}",
                address.site, address.node);
  }
  return sites[address.site - 1].nodes[address.node - 1];
}

std::vector<NodeAddress> ClusterConfig::list_nodes() const {
  std::vector<NodeAddress> addresses;
  for (SiteId site = 1; site <= sites.size(); ++site) {
    for (NodeId node = 1; node <= sites[site - 1].nodes.size(); ++node) {
      addresses.push_back({site, node});
    }
  }
  return addresses;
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
  check_condition(!config.sites.empty() && config.sites.size() <= max_site_count,
                  fmt::format("the cluster has {} sites, expected 1 to {}", config.sites.size(),
                              max_site_count));
  for (SiteId site = 1; site <= config.sites.size(); ++site) {
    const std::size_t node_count = config.sites[site - 1].nodes.size();
    check_condition(node_count >= 1 && node_count <= max_nodes_per_site,
                    fmt::format("site {} has {} nodes, expected 1 to {}", site, node_count,
                                max_nodes_per_site));
  }
  validate_nodes(config);
  validate_settings(config.settings, static_cast<SiteId>(config.sites.size()));
}

}  // namespace interlock::node
