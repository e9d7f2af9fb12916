#include "cli/common/node_health.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "cli/common/parallel.h"

namespace interlock::cli {
namespace {

constexpr Duration request_timeout = 2s;

void fetch_node_health(const kv::NodeEndpoints& node, NodeHealth& health) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(request_timeout);
  stream.connect(node.host, std::to_string(node.http_port));
  stream << "GET /health HTTP/1.0\r\n\r\n" << std::flush;
  for (std::string line; std::getline(stream, line) && line != "\r";) {
  }
  const auto body = nlohmann::json::parse(stream, nullptr, /*allow_exceptions=*/false);
  if (!body.is_object()) return;
  health.role = body.value("role", health.role);
  health.is_serving = body.value("is_serving", false);
  health.state = body.value("state", health.state);
  health.epoch = body.value("epoch", health.epoch);
  health.problem = body.value("problem", "");
  health.recovery = body.value("recovery", "");
  health.is_protected = body.value("is_protected", false);
}

void print_protection(const kv::Topology& topology, const std::vector<NodeHealth>& nodes) {
  SiteSet unprotected_sites = topology.get_sites();
  for (const NodeHealth& health : nodes) {
    if (health.is_protected) unprotected_sites.erase(health.address.site);
  }
  if (unprotected_sites.empty())
    return fmt::print("Every site is protected against the loss of a region.\n");
  fmt::print("Unprotected against the loss of a region: site{} {}. {}.\n",
             unprotected_sites.size() > 1 ? "s" : "", fmt::join(unprotected_sites, ", "),
             topology.survival == kv::Survival::none ? "Survival is none"
                                                     : "See the view interlock_survival");
}

}  // namespace

std::vector<NodeHealth> fetch_health(const node::ClusterConfig& config,
                                     const std::vector<NodeAddress>& addresses) {
  std::vector<NodeHealth> results(addresses.size());
  run_in_parallel(addresses.size(), [&](std::size_t index) {
    results[index].address = addresses[index];
    results[index].state = kv::get_state_name(config.topology.find_node(addresses[index])->state);
    fetch_node_health(config.get_node(addresses[index]), results[index]);
  });
  return results;
}

std::uint64_t get_latest_epoch(const std::vector<NodeHealth>& nodes) {
  return std::ranges::max(nodes, {}, &NodeHealth::epoch).epoch;
}

std::string_view describe_survival(kv::Survival survival) {
  if (survival == kv::Survival::standby) {
    return "Survival is standby: the loss of any one region loses no transaction, and a region "
           "that is cut off stops.";
  }
  return survival == kv::Survival::voters
             ? "Survival is voters: the loss of any one region loses no transaction, and a region "
               "that is cut off stops."
             : "Survival is none: the loss of a region stops its sites, and can lose their "
               "transactions. See docs/survival.md.";
}

nlohmann::ordered_json convert_to_json(const node::ClusterConfig& config,
                                       const NodeHealth& health) {
  const kv::NodeEndpoints& node = config.get_node(health.address);
  return {{"site", health.address.site},
          {"node", health.address.node},
          {"region", config.topology.find_node(health.address)->region},
          {"state", health.state},
          {"role", health.role},
          {"is_serving", health.is_serving},
          {"host", node.host},
          {"sql_port", node.sql_port},
          {"http_port", node.http_port},
          {"problem", health.problem},
          {"recovery", health.recovery},
          {"is_protected", health.is_protected}};
}

void print_health_table(const node::ClusterConfig& config, const std::vector<NodeHealth>& nodes) {
  constexpr const char* row_format = "{:>4} {:>4}  {:<13} {:<7} {:>8} {:>9}  {}\n";
  fmt::print(row_format, "site", "node", "role", "serving", "sql_port", "http_port", "host");
  for (const NodeHealth& health : nodes) {
    const kv::NodeEndpoints& node = config.get_node(health.address);
    fmt::print(row_format, health.address.site, health.address.node, health.role,
               health.is_serving ? "yes" : "no", node.sql_port, node.http_port, node.host);
  }
  for (const NodeHealth& health : nodes) {
    if (health.state != "active")
      fmt::print("Site {} node {} is {}.\n", health.address.site, health.address.node,
                 health.state);
    if (health.is_leader() && !health.recovery.empty()) {
      fmt::print("Site {} is recovering from the loss of its log: {}.\n", health.address.site,
                 health.recovery);
    }
    if (health.problem.empty()) continue;
    fmt::print("Site {} node {}: {}.\n", health.address.site, health.address.node, health.problem);
  }
  print_protection(config.topology, nodes);
}

}  // namespace interlock::cli
