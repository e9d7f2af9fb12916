#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/common/address_parser.h"
#include "cli/local/local_topology.h"
#include "cli/proxy/wan_proxy.h"

namespace interlock::cli {
namespace {

constexpr const char* route_syntax = "LISTEN_IP:PORT,TARGET_IP:PORT,RTT_MS";

ProxyListener parse_route(const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, ',');
  if (fields.size() != 3) {
    throw std::invalid_argument(
        fmt::format("invalid route \"{}\": expected {}", text, route_syntax));
  }
  ProxyRoute route{parse_endpoint(fields[1]), parse_round_trip_range(fields[2]).maximum};
  if (in_addr address{}; inet_pton(AF_INET, route.target.host.c_str(), &address) != 1) {
    throw std::invalid_argument(
        fmt::format("the target \"{}\" is not an IPv4 address", route.target.host));
  }
  return {parse_endpoint(fields[0]), 0, [route](std::string_view) { return route; }};
}

}  // namespace

void add_proxy_command(CLI::App& application) {
  const auto routes = std::make_shared<std::vector<std::string>>();
  CLI::App* command = application.add_subcommand("proxy", "Add WAN delay in front of TCP servers");
  command->add_option("routes", *routes, route_syntax)->required();
  command->callback([routes] {
    std::vector<ProxyListener> listeners;
    for (const std::string& route : *routes) listeners.push_back(parse_route(route));
    run_wan_proxy(listeners, {});
  });
}

}  // namespace interlock::cli
