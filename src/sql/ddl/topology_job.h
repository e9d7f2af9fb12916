#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "kv/topology.h"
#include "sql/ddl/topology_context.h"

// The background job that takes a running change of the topology through its remaining steps. See
// journal/topology_job.md.
namespace interlock::sql {

// Returns the site whose leader runs the job, or 0 if no change is running. Every step needs every
// active site, so a driver at a second site would add only conflicts.
SiteId find_driver_site(const kv::Topology& topology);

// Returns once the home site is not the driver's site. Retries after every failure.
Task<> drive_topology_change(TopologyContext& context, std::uint64_t chunk_row_count,
                             std::function<void(std::string_view)> log_event);

// Returns what the running change of `topology` waits for. Throws Error.
Task<std::string> read_topology_status(JobContext& context, const kv::Topology& topology);

}  // namespace interlock::sql
