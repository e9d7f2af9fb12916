#pragma once

#include <functional>
#include <optional>

#include "sql/ddl/catalog_repair.h"

// Repeats, for one site, what a schema change that it has lost did to rows. `catalog` is the
// repaired one. The tasks throw Error.
namespace interlock::sql {

// Returns a table with a new id and name that has the rows which `site` stores for `stale`. For
// each enum that `catalog` lacks, it adds a type of that table's own to `change`.
Table make_recovered_table(const Catalog& catalog, const Table& stale, SiteId site,
                           Environment& environment, CatalogChange& change);
// Drops `recovered` and its own types.
void drop_recovered_table(const Catalog& catalog, const Table& recovered, CatalogChange& change);

// Copies the first rows of `range`, at the site of `recovered`, into that table, and removes them
// from `range`. Returns false if it has none.
Task<bool> copy_recovered_page(JobTransaction& transaction, kv::KeyRange& range,
                               const Table& recovered);

// Converts the rows of `recovered`, a table of `catalog`, as the rewrites of `table` did. Omits
// those that the rewrites moved to other sites.
Task<> repeat_rewrites(JobTransaction& transaction, const Catalog& catalog, const Table& recovered,
                       Table table);

// With `repaired`, a copy fails with 40001 if its source awaits the repair after a forced recovery.
// The source can be forced at any time, so each transaction checks that.
enum class SourceState { any, repaired };

// Makes the first rows of `range`, of a replicated table, at `destination` equal those at `source`,
// and removes them from `range`. Returns false if neither site has any.
Task<bool> copy_replica_page(JobTransaction& transaction, kv::KeyRange& range, SiteId source,
                             SiteId destination, SourceState source_state = SourceState::any);

// Calls `copy_page` until it returns false, in transactions of bounded size.
Task<> commit_pages(RepairContext& context, std::function<Task<bool>(JobTransaction&)> copy_page);

// As copy_replica_page(), for all of `table` and its indexes, in transactions of bounded size.
Task<> copy_replica(RepairContext& context, const Table& table, SiteId source, SiteId destination,
                    SourceState source_state = SourceState::any);

Task<bool> have_equal_replicas(RepairContext& context, const Table& table, SiteId site,
                               SiteId other_site);

}  // namespace interlock::sql
