#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "kv/row_store.h"

namespace interlock::sql {

// Returns the descriptor and version keys of each table in `rows` that the write batch `writes`
// changes only in ways that a statement on the old version cannot violate:
//  - it appends columns that have a valid value in rows without them;
//  - it adds indexes that a later transaction backfills, or publishes such indexes.
// Returns nothing unless `writes` has the standalone marker. A statement on the old version is
// serialized before the change, which is wrong if the change's transaction also read or wrote rows.
std::vector<std::string> list_additive_table_keys(std::string_view writes,
                                                  const kv::RowReader& rows);

}  // namespace interlock::sql
