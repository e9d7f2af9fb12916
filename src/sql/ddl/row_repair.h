#pragma once

#include <optional>

#include "sql/ddl/job_context.h"

// Repeats, for one site, what a schema change that it has lost did to rows. `catalog` is the
// repaired one. The tasks throw Error.
namespace interlock::sql {

// Returns a table with a new id and name that has the rows which `site` stores for `stale`.
Table make_recovered_table(const Catalog& catalog, const Table& stale, SiteId site,
                           Environment& environment);

// Converts the rows of `recovered`, a table of `catalog`, as the rewrites of `table` did. Omits
// those that the rewrites moved to other sites.
Task<> repeat_rewrites(JobTransaction& transaction, const Catalog& catalog, const Table& recovered,
                       Table table);

// Copies a replicated table and its indexes between two sites.
Task<> copy_replica(JobTransaction& transaction, const Table& table, SiteId source,
                    SiteId destination);

// Replaces all entries of the global key `index`.
Task<> refill_entry_table(JobTransaction& transaction, const Catalog& catalog, const Table& table,
                          const Index& index);

}  // namespace interlock::sql
