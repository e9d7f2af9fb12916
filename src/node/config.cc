#include "node/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "base/error.h"
#include "kv/topology_validation.h"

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

}  // namespace

const kv::NodeEndpoints& ClusterConfig::get_node(NodeAddress address) const {
  const kv::Topology::Node* node = topology.find_node(address);
  check_condition(node != nullptr,
                  fmt::format("the cluster has no site {} node {}", address.site, address.node));
  check_condition(
      node->state != kv::NodeState::removed,
      fmt::format("site {} node {} was removed from the cluster", address.site, address.node));
  return node->endpoints;
}

std::string ClusterConfig::get_listen_host(NodeAddress address) const {
  const auto entry = listen_hosts.find(address);
  return entry != listen_hosts.end() ? entry->second : get_node(address).host;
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
  kv::validate_topology(config.topology);
  validate_settings(config.settings, config.topology.sites.size());
}

}  // namespace interlock::node
