#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {

// A table of pg_catalog, with the OID and the columns that it has in PostgreSQL 15.
struct SystemTable : VirtualTable {
  Row default_row;  // NULL in the columns that allow it, and otherwise false, 0 or empty.
};

// Defined in table_layouts.cc.
std::span<const SystemTable> get_system_tables();

// Returns the rows of the table `oid`. One for a feature that Interlock lacks has none.
std::vector<Row> read_system_table(const CatalogSnapshot& snapshot, std::uint32_t oid);

}  // namespace interlock::sql
