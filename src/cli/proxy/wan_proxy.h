#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "cli/proxy/partition_set.h"
#include "net/endpoint.h"

namespace interlock::cli {

struct ProxyRoute {
  net::Endpoint target;        // The host is an IP address.
  Duration round_trip_time{};  // Half is added in each direction.
  LinkEnd source_node;         // Site 0 if the route is never partitioned.
  LinkEnd target_node;
};

struct ProxyListener {
  net::Endpoint address;  // The host is an IP address.
  std::size_t header_size = 0;
  // Receives the first `header_size` bytes of a connection, which are also forwarded. No result
  // closes the connection. Called on any thread.
  std::function<std::optional<ProxyRoute>(std::string_view header)> select_route;
};

// Forwards TCP streams with a delay until the process is terminated. Throws if it cannot listen.
//
// While a route is cut in the PartitionSet at `partition_file` (which may be empty),
// the route delivers nothing, not even a close. Its streams continue without a gap when the
// partition heals, as TCP's retransmissions would make them.
void run_wan_proxy(const std::vector<ProxyListener>& listeners,
                   const std::filesystem::path& partition_file);

// Throws if a server could not listen on `address` now.
void check_port_available(const net::Endpoint& address);

}  // namespace interlock::cli
