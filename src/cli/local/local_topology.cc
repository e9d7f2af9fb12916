#include "cli/local/local_topology.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <stdexcept>
#include <tuple>

#include "cli/proxy/wan_proxy.h"

namespace interlock::cli {
namespace {

constexpr const char* loopback_host = "127.0.0.1";
constexpr double max_round_trip_ms = 10'000;

}  // namespace

RoundTripRange parse_round_trip_range(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ':');
  double minimum_ms = 0;
  double maximum_ms = 0;
  const bool is_valid = fields.size() <= 2 && absl::SimpleAtod(fields.front(), &minimum_ms) &&
                        absl::SimpleAtod(fields.back(), &maximum_ms) && 0 <= minimum_ms &&
                        minimum_ms <= maximum_ms && maximum_ms <= max_round_trip_ms;
  if (!is_valid) {
    throw std::invalid_argument(
        fmt::format("invalid round-trip time \"{}\": expected MIN:MAX with 0 <= MIN <= MAX <= {}",
                    text, max_round_trip_ms));
  }
  return {from_milliseconds(minimum_ms), from_milliseconds(maximum_ms)};
}

std::string format_round_trip_range(const RoundTripRange& range) {
  return fmt::format("{}:{}", to_milliseconds(range.minimum), to_milliseconds(range.maximum));
}

Duration get_round_trip_time(const RoundTripRange& range, kv::RegionId region_count,
                             kv::RegionId first, kv::RegionId second) {
  const auto make_sort_key = [&](kv::RegionId low, kv::RegionId high) {
    return std::tuple(std::min<std::uint32_t>(high - low, region_count - (high - low)), low, high);
  };
  const auto key = make_sort_key(std::min(first, second), std::max(first, second));
  int pair_count = 0;
  int rank = 0;
  for (kv::RegionId low = 1; low <= region_count; ++low) {
    for (kv::RegionId high = low + 1; high <= region_count; ++high) {
      ++pair_count;
      if (make_sort_key(low, high) < key) ++rank;
    }
  }
  if (pair_count <= 1) return (range.minimum + range.maximum) / 2;
  return range.minimum + (range.maximum - range.minimum) * rank / (pair_count - 1);
}

std::vector<kv::RegionId> choose_node_regions(kv::Survival survival, kv::RegionId home_region,
                                              SiteId site_count, std::size_t node_count) {
  if (survival == kv::Survival::none) return std::vector(node_count, home_region);
  if (survival == kv::Survival::standby) {
    std::vector regions(node_count, home_region);
    regions.emplace_back(home_region % std::max<std::uint32_t>(site_count, 2) + 1);
    return regions;
  }
  constexpr std::uint32_t voter_region_count = 3;
  const auto ring_size = std::max<std::uint32_t>({voter_region_count, site_count, home_region});
  // Of 4 nodes in three regions, one region would have half.
  node_count = node_count == 4 ? 5 : std::max<std::size_t>(node_count, voter_region_count);
  std::vector<kv::RegionId> regions;
  for (std::size_t index = 0; const std::uint32_t offset : {0U, 1U, ring_size - 1}) {
    const std::size_t count = (node_count + voter_region_count - 1 - index++) / voter_region_count;
    regions.insert(regions.end(), count, (home_region - 1 + offset) % ring_size + 1);
  }
  return regions;
}

std::vector<kv::NodeEndpoints> make_local_endpoints(unsigned node_count, unsigned base_port,
                                                    unsigned proxy_port) {
  const unsigned last_port = std::max(base_port + 3 * node_count - 1, proxy_port);
  if (last_port > std::numeric_limits<std::uint16_t>::max()) {
    throw std::invalid_argument(fmt::format("--base-port {} is too high: {} nodes need {} ports",
                                            base_port, node_count, last_port - base_port + 1));
  }
  std::vector<kv::NodeEndpoints> nodes;
  for (unsigned port = base_port; port < base_port + node_count; ++port) {
    nodes.push_back({.host = loopback_host,
                     .sql_port = static_cast<std::uint16_t>(port),
                     .peer_port = static_cast<std::uint16_t>(port + 2 * node_count),
                     .http_port = static_cast<std::uint16_t>(port + node_count),
                     .wan_host = loopback_host,
                     .wan_port = static_cast<std::uint16_t>(proxy_port)});
  }
  return nodes;
}

void assign_local_endpoints(kv::Topology& topology, std::uint16_t base_port) {
  const std::vector<NodeAddress> addresses =
      topology.list_nodes(kv::NodeState::joining, kv::NodeState::removed);
  const std::vector<kv::NodeEndpoints> endpoints =
      make_local_endpoints(addresses.size(), base_port, base_port + 3 * addresses.size());
  for (std::size_t index = 0; const auto [site, node] : addresses)
    topology.get_site(site).nodes[node - 1].endpoints = endpoints[index++];
}

void check_node_ports(const kv::NodeEndpoints& node) {
  for (const std::uint16_t port : {node.sql_port, node.http_port, node.peer_port})
    check_port_available({node.host, port});
}

}  // namespace interlock::cli
