#pragma once

#include "sql/catalog/catalog.h"

namespace interlock::sql {

// Throws Error (0A000) if a table or routine of `catalog` has a type, function or value that a node
// of cluster version 1 cannot decode. Such a node would fail to load the whole catalog.
void check_readable_at_first_version(const Catalog& catalog);

}  // namespace interlock::sql
