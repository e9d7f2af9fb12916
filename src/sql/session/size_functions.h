#pragma once

#include <span>
#include <vector>

#include "sql/session/session_functions.h"
#include "sql/session/system_catalog.h"

// The estimated sizes of tables and indexes. A size counts one node of each site, and no mirror.
namespace interlock::sql {

// pg_table_size() and the like.
std::span<const SessionFunctionDefinition> get_size_functions();
// interlock_table_sizes.
std::vector<VirtualTableDefinition> define_size_views();

}  // namespace interlock::sql
