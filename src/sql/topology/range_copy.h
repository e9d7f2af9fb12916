#pragma once

#include "sql/topology/site_step.h"

// Copies rows as bytes between sites. Each function commits one batch and returns true, or returns
// false if nothing is left in the step's catalog. The tasks throw Error.
namespace interlock::sql {

// Gives the `copying` site the older rows of the replicated tables, and the catalog's history.
//
// Every write since the site became `copying` reaches it as whole rows. So a range that was made
// equal once, under a lock at both sites, stays equal. TRUNCATE and rewrites draw new key spaces,
// which are copied in their turn.
Task<bool> copy_replicated_rows(SiteStep& step, SiteId site);

// Likewise, gives the successor of `site` the entries of global keys. See SiteRole::own_keys.
Task<bool> copy_key_entries(SiteStep& step, SiteId site);

// Returns the definition of `table`, which has no site column, at `site`. Unless it is replicated,
// its finished indexes get new key spaces, because `site` may have other rows in the old ones:
// those of a table `recovered_*`. Its implicit sequences get rows in the change of `step`.
Table relocate_table(SiteStep& step, Table table, SiteId site);

// Moves one table without a site column from `site` to its successor, in one transaction.
Task<bool> move_fixed_table(SiteStep& step, SiteId site);

// Throws Error (0A000) if move_fixed_table() could not move `table`.
Task<> check_fixed_table_size(JobTransaction& transaction, const Table& table);

}  // namespace interlock::sql
