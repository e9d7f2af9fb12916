#pragma once

#include <optional>

#include "sql/catalog/catalog.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {

// Checks that the stored rows keep their meaning when `change` is applied to `catalog`:
//  - Only the job `job_id` alters a table with a pending change, and only its own. Otherwise this
//    throws make_busy_table_error().
//  - A retained key space keeps the encoding of its keys, and the entries of a global key keep
//    their modulus.
//  - No two tables come to share a key space at one site.
// A violation of the last two is a defect of the caller, and throws Error (XX000).
void validate_catalog_change(const Catalog& catalog, const CatalogChange& change,
                             std::optional<JobId> job_id = std::nullopt);
// Checks only the last two. It is for a recovery or a change of the sites, which alters a table
// with a pending change only under a new recovery epoch, so that its job rolls back.
void validate_key_spaces(const Catalog& catalog, const CatalogChange& change);

}  // namespace interlock::sql
