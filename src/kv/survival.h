#pragma once

#include <string_view>

#include "kv/topology.h"

// The regions of a site's nodes, and the losses that they survive. See docs/survival.md.
namespace interlock::kv {

using RegionSet = IdSet<RegionId>;

std::string_view get_survival_name(Survival survival);
// Throws Error unless `name` is that of an available mode.
Survival parse_survival(std::string_view name);

RegionSet get_regions(const Topology::Site& site, NodeSet nodes);
NodeSet get_region_nodes(const Topology::Site& site, RegionId region);  // Removed ones too.

// Returns the region that the site's leader should be in. If the chosen one has no target voter
// left, it is that of the first joining node, or else of the newest target voter.
RegionId get_home_region(const Topology::Site& site);
void set_home_region(Topology::Site& site, RegionId region);

// Returns a region outside which `voters` have no majority, or 0.
RegionId find_critical_region(const Topology::Site& site, NodeSet voters);

inline constexpr std::size_t min_standby_site_count = 3;
// It follows "site N" while that site has no region lease.
inline constexpr std::string_view no_witness_condition = "is not witnessed by any other site";
// It begins the problem of a site that waits for another one to accept its disks.
inline constexpr std::string_view no_acceptance_condition = "no other site has accepted the data";

// Throws Error if there are too few sites for survival standby, or two have one home region.
void check_standby_sites(const Topology& topology);

// Throws Error unless the target voters of `site` survive the loss of any region or, without
// survival, are all in one. Any other layout would pay for the WAN and gain nothing.
void validate_regions(const Topology& topology, SiteId site);

}  // namespace interlock::kv
