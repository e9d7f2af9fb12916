#pragma once

#include <string>

#include "kv/topology.h"
#include "sql/jobs/job.h"

// The job that ends a running change of the topology, once its site has done its part.
namespace interlock::sql {

// Returns the operation that creates the job of the change that runs in `topology`. It replaces the
// rows of an earlier change's job, and so fences its driver. Throws Error.
Task<SiteOperation> prepare_topology_job(JobContext& context, const kv::Topology& topology,
                                         std::string user_name);

JobType make_topology_job_type(LeaderJobContext& context);

// Returns what the job that adds or removes a site does or waits for, or nothing. Throws Error.
Task<std::string> read_site_change_status(JobContext& context, const kv::Topology& topology);

}  // namespace interlock::sql
