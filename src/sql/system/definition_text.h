#pragma once

#include <string>

#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {

// The SQL that defines an object, as PostgreSQL's pg_get_* functions return it. A name has its
// schema unless the snapshot's search path finds it.

std::string format_index(const CatalogSnapshot& snapshot, const Table& table, const Index& index,
                         bool is_pretty);
// `position` counts the index's keys and then its included columns.
std::string format_index_column(const CatalogSnapshot& snapshot, const Table& table,
                                const Index& index, std::size_t position, bool is_pretty);
// `object` is a constraint of any kind.
std::string format_constraint(const CatalogSnapshot& snapshot, const CatalogObject& object,
                              bool is_pretty);
// `object` is a CHECK constraint of a table or a domain.
std::string format_check_condition(const CatalogSnapshot& snapshot, const CatalogObject& object,
                                   bool is_pretty);
std::string format_trigger(const CatalogSnapshot& snapshot, const Table& table,
                           const Trigger& trigger, bool is_pretty);

}  // namespace interlock::sql
