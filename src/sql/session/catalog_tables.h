#pragma once

#include <vector>

#include "sql/session/system_catalog.h"

namespace interlock::sql {

// Returns the tables of pg_catalog and information_schema, each with a subset of PostgreSQL's
// columns. Some have further columns at the end, on which client_queries.h relies.
std::vector<VirtualTableDefinition> define_catalog_tables();

}  // namespace interlock::sql
