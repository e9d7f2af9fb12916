#pragma once

#include <cstdint>

#include "sql/jobs/job.h"

namespace interlock::sql {

// The job that follows the loss of a site's log. docs/recovery.md has the design.
//
// A site whose `recovery_term` is not its completed one refuses clients, and its leader runs this
// job. Each such site first changes its own epoch row, which stops any job that began before the
// loss. The lowest of them then gives all sites a new epoch, runs the phases of phases.h, and
// completes the recovery of all those sites in one transaction. The job needs every site, and
// retries every error.
//
// `context` must outlive the result. `recovery_term` is 0 if the home site has had no loss.
JobType make_recovery_job_type(LeaderJobContext& context, std::uint64_t recovery_term,
                               std::uint32_t step_row_count);

// Releases before 0.3.1 served a site that had lost a schema change, and recorded no loss. This
// type starts the same job, without a recovering site, if the sites' catalogs differ.
JobType make_catalog_comparison_type(LeaderJobContext& context);

}  // namespace interlock::sql
