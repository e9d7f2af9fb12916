#pragma once

#include "sql/catalog/site_map.h"
#include "sql/execute/program.h"
#include "sql/plan/execution.h"

// The sites to which a gateway sends the rows that it writes.
namespace interlock::sql {

// Returns the site of a row of `table` whose first key column is `value`. Throws Error if that is
// not an active site.
SiteId get_row_site(Execution& execution, const Table& table, const Value& value);

// If `program` writes the entries of a global key, repeats those of its `operations` that are for a
// draining site at that site's successor.
void add_drain_copies(const SiteMap& sites, const Program& program, SiteOperations& operations);

}  // namespace interlock::sql
