#pragma once

#include <string_view>

#include "simulation/cluster.h"
#include "sql/jobs/job.h"

// Checks of what jobs have left in the leaders' stores.
namespace interlock::simulation {

bool have_jobs_ended(Cluster& cluster);

// Requires that the replicas have converged. Throws Violation for a key that belongs to no table,
// and unless the indexes and global keys of `table_name` match its rows.
void check_stored_tables(Cluster& cluster, std::string_view table_name);

// Adds the finished jobs of `kind` to the statistics "`name` succeeded" and "`name` rolled back".
void count_finished_jobs(Context& context, Cluster& cluster, sql::JobKind kind,
                         std::string_view name);

}  // namespace interlock::simulation
