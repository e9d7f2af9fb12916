#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/recovery/recovery_step.h"

// The tables `recovered_*`, which keep each row that a recovery removes or overwrites.
namespace interlock::sql {

// Returns a table with a new id and name that has the rows which `site` stores for `original`. For
// each enum that `cluster_catalog` lacks, it adds a type of that table's own to `change`.
Table make_recovered_table(const Catalog& cluster_catalog, const Table& original, SiteId site,
                           Environment& environment, CatalogChange& change);
std::string format_recovered_name(const Catalog& catalog, const Table& recovered);

// Returns what the step's cursor records for `site`, which it adds if necessary.
proto::RecoveryCursor::SiteChanges& get_site_changes(RecoveryStep& step, SiteId site);

// Copies `rows`, which `site` stores for `original`, into the recovered table of the step's cursor.
// The first rows create that table.
void save_rows(RecoveryStep& step, const Table& original, SiteId site, std::vector<KeyValue> rows);

// Returns the qualified name of the table in which save_rows() has saved the rows of `site`, or "".
std::string find_recovered_table_name(RecoveryStep& step, SiteId site);

}  // namespace interlock::sql
