#pragma once

#include "sql/recovery/orphaned_transactions.h"
#include "sql/topology/site_step.h"

// The work for a site whose messages are refused. The tasks throw Error.
namespace interlock::sql {

// Makes `step`, which retires the lost `site`, also repair what depended on its rows: its tables
// become empty ones of its successor, and jobs rebuild the global keys and check the foreign keys.
Task<> discard_site_rows(SiteStep& step, SiteId site);

// True if the home site grants no advisory lock until end_lost_leases().
Task<bool> has_lost_leases_row(JobContext& context);

// Lets the successors of retired sites grant advisory locks again, once no lease that those sites
// have lost can be in use. Returns false until then. `time_since_loss` is a lower bound, for the
// last loss.
Task<bool> end_lost_leases(SiteStep& step, Duration time_since_loss);

}  // namespace interlock::sql
