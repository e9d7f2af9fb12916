#pragma once

#include <string>

#include "sql/ddl/job_context.h"

namespace interlock::sql {

// Makes the catalogs of all sites equal to the newest one. Every schema change is one transaction
// at all sites, so they differ only after a forced recovery has lost one. No later change can
// commit then, so each catalog is an ancestor of the newest.
//
// An index whose entries a site may lack goes back to the state `building`, without a job.
// Returns what was repaired, or an empty string. Needs every site. Throws Error.
Task<std::string> repair_catalogs(JobContext& context);

}  // namespace interlock::sql
