#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "node/config.h"

namespace interlock::cli {

struct RoundTripRange {
  Duration minimum = 80ms;
  Duration maximum = 120ms;
  bool operator==(const RoundTripRange&) const = default;
};

// The text form is MIN:MAX in milliseconds, or one number for both.
RoundTripRange parse_round_trip_range(std::string_view text);
std::string format_round_trip_range(const RoundTripRange& range);

// Returns the round-trip time between two different sites. The times of all pairs are evenly
// spaced over `range`. They grow with the distance of the sites on a ring, so that no site is much
// nearer to its peers than another.
Duration get_round_trip_time(const RoundTripRange& range, SiteId site_count, SiteId first,
                             SiteId second);

// Places every node on 127.0.0.1. With N nodes in all, the ports from `base_port` are N SQL ports,
// N HTTP ports, N peer ports and the WAN proxy's port.
std::vector<node::SiteConfig> make_local_sites(SiteId site_count, NodeId nodes_per_site,
                                               std::uint16_t base_port);

}  // namespace interlock::cli
