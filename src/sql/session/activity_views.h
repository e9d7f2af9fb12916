#pragma once

#include <span>
#include <vector>

#include "sql/session/session_functions.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

// pg_stat_activity, pg_locks and pg_stat_statements, each of the whole cluster.
std::vector<VirtualTableDefinition> define_activity_views();

// pg_blocking_pids(), pg_cancel_backend() and the like. In activity_functions.cc.
std::span<const SessionFunctionDefinition> get_activity_functions();

}  // namespace interlock::sql
