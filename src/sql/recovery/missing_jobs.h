#pragma once

#include "sql/jobs/job_context.h"

namespace interlock::sql {

// Creates a job for each unfinished index and pending change of `catalog` that has none, because a
// site has lost it or was removed with it. It needs every site. Throws Error.
Task<> start_missing_schema_jobs(JobContext& context, const Catalog& catalog);

}  // namespace interlock::sql
