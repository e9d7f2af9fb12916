#include "kv/topology_validation.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.h"
#include "kv/survival.h"

namespace interlock::kv {
namespace {

constexpr std::size_t max_host_size = 253;

void validate_host(std::string_view field, std::string_view host, std::string_view node_name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view(".-_:").find(character) != std::string_view::npos;
  };
  if (host.empty() || host.size() > max_host_size || !std::ranges::all_of(host, is_allowed)) {
    throw_error(error_code::invalid_parameter_value,
                "{} \"{}\" of {} is not a DNS name or an IP address", field, host, node_name);
  }
}

void validate_endpoints(const Topology& topology) {
  std::map<std::pair<std::string, std::uint16_t>, std::string> port_owners;
  for (const NodeAddress address : topology.list_nodes()) {
    const NodeEndpoints& node = topology.find_node(address)->endpoints;
    const std::string name = fmt::format("site {} node {}", address.site, address.node);
    validate_host("host", node.host, name);
    if (node.wan_port != 0) validate_host("wan_host", node.wan_host, name);
    for (const auto& [field, port] :
         {std::pair{"sql_port", node.sql_port}, std::pair{"peer_port", node.peer_port},
          std::pair{"http_port", node.http_port}}) {
      const std::string owner = fmt::format("{} of {}", field, name);
      if (port == 0) throw_error(error_code::invalid_parameter_value, "{} must not be 0", owner);
      const auto [entry, is_new] = port_owners.try_emplace({node.host, port}, owner);
      if (!is_new) {
        throw_error(error_code::invalid_parameter_value, "{} and {} are both {}:{}", entry->second,
                    owner, node.host, port);
      }
    }
  }
}

void validate_site(const Topology::Site& site, SiteId id) {
  if (site.nodes.size() > max_node_id) {
    throw_error(error_code::program_limit_exceeded,
                "site {} has {} nodes including the removed ones, expected at most {}", id,
                site.nodes.size(), max_node_id);
  }
  const NodeSet nodes = site.get_connected_nodes();
  if (nodes.empty() || nodes.size() > max_nodes_per_site) {
    throw_error(error_code::invalid_parameter_value, "site {} has {} nodes, expected 1 to {}", id,
                nodes.size(), max_nodes_per_site);
  }
}

}  // namespace

void validate_topology(const Topology& topology) {
  if (topology.sites.empty() || topology.sites.size() > max_site_count) {
    throw_error(error_code::invalid_parameter_value, "the cluster has {} sites, expected 1 to {}",
                topology.sites.size(), max_site_count);
  }
  for (const SiteId site : topology.get_sites()) validate_site(topology.get_site(site), site);
  for (const SiteId site : topology.get_sites()) validate_regions(topology, site);
  validate_endpoints(topology);
}

}  // namespace interlock::kv
