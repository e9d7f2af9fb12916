#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/jobs/job_context.h"

// Repairs the entry tables of global keys after a forced recovery. The tasks throw Error.
namespace interlock::sql {

// Makes `site` refuse every operation on the entry table `entries`, or ends that. Suspending needs
// cluster version 4. See kv::unrepaired_version_suffix.
Task<> set_entries_suspended(JobTransaction& transaction, const Table& entries, SiteId site,
                             bool is_suspended);
// Makes the catalog rows of one site comparable with those of another.
void remove_suspensions(std::vector<KeyValue>& catalog_rows);

// Makes the entries of the global key `index` match the rows, and ends their suspension at every
// site. It writes only the differences.
Task<> repair_entry_table(JobTransaction& transaction, const Catalog& catalog, const Table& table,
                          const Index& index);

// As repair_entry_table(), for the keys after `previous_key`, of which it takes about `key_count`
// from each site. Returns the last of them, or "" after the final one. Only then does it end a
// suspension, and only that of the home site. A key is a list of SQL literals, and "" precedes all.
Task<std::string> repair_entry_page(JobTransaction& transaction, const Catalog& catalog,
                                    const Table& table, const Index& index,
                                    std::string previous_key, std::uint32_t key_count);

// As repair_entry_table(), for the rows of `row_site` and their entries at `entry_sites`. It needs
// no other site, and omits the sites whose entries are suspended.
Task<> repair_entries_of_site(JobTransaction& transaction, const Catalog& catalog,
                              const Table& table, const Index& index, SiteId row_site,
                              const std::vector<SiteId>& entry_sites);

}  // namespace interlock::sql
