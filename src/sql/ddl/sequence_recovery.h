#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/jobs/job_context.h"

namespace interlock::sql {

enum class SkippedCounters : std::uint8_t { all, with_new_origin };

// After a forced recovery, a counter may be behind values that it has handed out, and no site knows
// by how much. This advances the counters of `sequences` at `site` by millions of values, and
// suspends those that have too few. It first repeats the furthest of the last setval() calls of
// `witnesses`, which may include `site`. Returns the names of the suspended sequences. Throws
// Error.
Task<std::vector<std::string>> skip_lost_values(JobTransaction& transaction,
                                                std::vector<Sequence> sequences, SiteId site,
                                                std::vector<SiteId> witnesses,
                                                SkippedCounters skipped);

// For the repair of a lost rewrite, which needs new values from a counter that may be intact.
// Advances it by a share of its remaining values, however few. Throws Error.
Task<> skip_share_of_values(JobTransaction& transaction, const Sequence& sequence, SiteId site);

}  // namespace interlock::sql
