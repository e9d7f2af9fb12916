#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "kv/topology.h"

namespace interlock::cli {

struct RoundTripRange {
  Duration minimum = 80ms;
  Duration maximum = 120ms;
  bool operator==(const RoundTripRange&) const = default;
};

// The text form is MIN:MAX in milliseconds, or one number for both.
RoundTripRange parse_round_trip_range(std::string_view text);
std::string format_round_trip_range(const RoundTripRange& range);

// Returns the round-trip time between two different regions. The times of all pairs are evenly
// spaced over `range`. They grow with the distance of the regions on a ring, so that no region is
// much nearer to the others than another.
Duration get_round_trip_time(const RoundTripRange& range, kv::RegionId region_count,
                             kv::RegionId first, kv::RegionId second);

// Returns the region of each node of a site with about `node_count` nodes. With voters they are in
// `home_region` and its two neighbours on the ring, and there may be more nodes than asked for.
// With standby, one more node is in the next region.
std::vector<kv::RegionId> choose_node_regions(kv::Survival survival, kv::RegionId home_region,
                                              SiteId site_count, std::size_t node_count);

// Returns the endpoints of N = `node_count` nodes on 127.0.0.1. The ports from `base_port` are N
// SQL ports, N HTTP ports and N peer ports. Throws if a port would be too high.
std::vector<kv::NodeEndpoints> make_local_endpoints(unsigned node_count, unsigned base_port,
                                                    unsigned proxy_port);
// Gives such endpoints to every node, removed ones included. The WAN proxy's port follows them.
void assign_local_endpoints(kv::Topology& topology, std::uint16_t base_port);
// Throws if a server could not listen on one of the ports of `node` now.
void check_node_ports(const kv::NodeEndpoints& node);

}  // namespace interlock::cli
