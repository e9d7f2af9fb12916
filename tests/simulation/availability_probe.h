#pragma once

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks that work limited to reachable sites continues. Until `end_time`, it inserts rows that no
// other client locks, at the site of `client` and one other. Throws Violation if that fails
// although no fault has recently affected those two sites or their link.
Task<> probe_availability(Context& context, const Scenario& scenario, Cluster& cluster,
                          SqlClient& client, TimePoint end_time);

}  // namespace interlock::simulation
