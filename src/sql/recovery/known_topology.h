#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "kv/topology.h"
#include "sql/jobs/job_context.h"

// The topology as the sites' leaders know it, which a site's own catalog may lack. The tasks throw
// Error.
namespace interlock::sql {

using SiteCaller = std::function<Task<proto::TextTable>(proto::SiteCall)>;

SiteCaller make_site_caller(LeaderJobContext& context);
proto::SiteCall make_site_call(SiteId site, std::string_view name);

// Returns the newest topology that the leader of `site` knows, which may be that of the cluster
// file.
Task<proto::Topology> read_known_topology(SiteCaller call_site, SiteId site);
// Returns the epoch of the catalog row `stored`, or nullopt if the row is from the source of a
// restored backup, whose epochs are unrelated to those of `known`.
std::optional<std::uint64_t> find_own_epoch(const proto::Topology& stored,
                                            const proto::Topology& known);

// Returns the sites that a step from `current` to `next` writes.
SiteSet list_step_sites(const kv::Topology& current, const kv::Topology& next);

}  // namespace interlock::sql
