#pragma once

#include <vector>

#include "sql/ddl/job_context.h"

namespace interlock::sql {

// After a forced recovery, a counter may be behind values that it has handed out, and no site knows
// by how much. This advances the counters of `sequences` at `site` by a share of their remaining
// values. It first repeats any setval() that only `other_site` has. Throws Error.
Task<> skip_lost_values(JobTransaction& transaction, std::vector<Sequence> sequences, SiteId site,
                        SiteId other_site);

// Advances the counter of `sequence` at `site` past the values in the columns that it fills, unless
// skip_lost_values() skips millions. Reads every site. Throws Error.
Task<> skip_stored_values(JobTransaction& transaction, const Catalog& catalog,
                          const Sequence& sequence, SiteId site, SiteId other_site);

}  // namespace interlock::sql
