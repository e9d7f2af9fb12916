#pragma once

#include <string>

#include "sql/ddl/job_context.h"

namespace interlock::sql {

// Makes the catalogs of all sites equal to the newest one. Every schema change is one transaction
// at all sites, so they differ only after a forced recovery has lost one. No later change can
// commit then, so each catalog is an ancestor of the newest.
//
// An index whose entries a site may lack goes back to the state `building`, without a job.
//
// `site_ids` are the catalog sites of the newest topology that any node has reported: the home
// site's own catalog may have lost a step. Fails with stale_catalog if the newest catalog has other
// sites. Returns what was repaired, or an empty string. Needs all of `site_ids`. Throws Error.
Task<std::string> repair_catalogs(JobContext& context, SiteSet site_ids);

}  // namespace interlock::sql
