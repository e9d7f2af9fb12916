#include "cli/common/address_parser.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <limits>
#include <regex>
#include <stdexcept>

namespace interlock::cli {
namespace {

kv::RegionId parse_region(const std::string& text) {
  std::uint32_t region = 0;
  if (absl::SimpleAtoi(text, &region) && region >= 1 && region <= kv::max_region_id) return region;
  throw std::invalid_argument(fmt::format("invalid region \"{}\": expected a number from 1 to {}",
                                          text, kv::max_region_id));
}

}  // namespace

net::Endpoint parse_endpoint(const std::string& text, std::optional<std::uint16_t> default_port) {
  static const std::regex pattern(R"((?:([\w.-]+)|\[([\w:.]+)\])(?::(\d{1,5}))?)");
  if (std::smatch match; std::regex_match(text, match, pattern)) {
    const int port = match[3].matched ? std::stoi(match[3]) : default_port.value_or(0);
    if (port > 0 && port <= std::numeric_limits<std::uint16_t>::max()) {
      return {match[match[1].matched ? 1 : 2], static_cast<std::uint16_t>(port)};
    }
  }
  throw std::invalid_argument(fmt::format("invalid address \"{}\": expected HOST:PORT", text));
}

std::vector<kv::NewNode> parse_nodes(const std::string& text) {
  constexpr std::uint16_t default_sql_port = 6400;
  std::vector<kv::NewNode> nodes;
  for (const auto node : absl::StrSplit(text, ',')) {
    const std::vector<std::string> fields = absl::StrSplit(node, absl::MaxSplits('@', 1));
    const net::Endpoint endpoint = parse_endpoint(fields.front(), default_sql_port);
    if (endpoint.port > UINT16_MAX - 2) {
      throw std::invalid_argument(fmt::format(
          "port {} of host {} is too high: a node needs 3 ports", endpoint.port, endpoint.host));
    }
    nodes.push_back({{.host = endpoint.host,
                      .sql_port = endpoint.port,
                      .peer_port = static_cast<std::uint16_t>(endpoint.port + 2),
                      .http_port = static_cast<std::uint16_t>(endpoint.port + 1)}});
    if (fields.size() > 1) nodes.back().region = parse_region(fields.back());
  }
  return nodes;
}

}  // namespace interlock::cli
