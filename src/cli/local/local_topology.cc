#include "cli/local/local_topology.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <stdexcept>
#include <tuple>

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

Duration get_round_trip_time(const RoundTripRange& range, SiteId site_count, SiteId first,
                             SiteId second) {
  const auto make_sort_key = [&](SiteId low, SiteId high) {
    return std::tuple(std::min<std::uint32_t>(high - low, site_count - (high - low)), low, high);
  };
  const auto key = make_sort_key(std::min(first, second), std::max(first, second));
  int pair_count = 0;
  int rank = 0;
  for (SiteId low = 1; low <= site_count; ++low) {
    for (SiteId high = low + 1; high <= site_count; ++high) {
      ++pair_count;
      if (make_sort_key(low, high) < key) ++rank;
    }
  }
  if (pair_count <= 1) return (range.minimum + range.maximum) / 2;
  return range.minimum + (range.maximum - range.minimum) * rank / (pair_count - 1);
}

std::vector<node::SiteConfig> make_local_sites(SiteId site_count, NodeId nodes_per_site,
                                               std::uint16_t base_port) {
  const unsigned node_count = site_count * nodes_per_site;
  const unsigned proxy_port = base_port + 3 * node_count;
  if (proxy_port > std::numeric_limits<std::uint16_t>::max()) {
    throw std::invalid_argument(fmt::format("--base-port {} is too high: {} nodes need {} ports",
                                            base_port, node_count, 3 * node_count + 1));
  }
  std::vector<node::SiteConfig> sites(site_count);
  for (unsigned index = 0; index < node_count; ++index) {
    sites[index / nodes_per_site].nodes.push_back({
        .host = loopback_host,
        .sql_port = static_cast<std::uint16_t>(base_port + index),
        .peer_port = static_cast<std::uint16_t>(base_port + 2 * node_count + index),
        .http_port = static_cast<std::uint16_t>(base_port + node_count + index),
        .wan_address = net::Endpoint{loopback_host, static_cast<std::uint16_t>(proxy_port)},
    });
  }
  return sites;
}

}  // namespace interlock::cli
