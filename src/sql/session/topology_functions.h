#pragma once

#include <span>
#include <vector>

#include "sql/session/session_functions.h"
#include "sql/session/system_catalog.h"

// The SQL interface to the topology. A function commits only the first step of a change, and
// sql/topology/topology_job.h the others. See docs/topology.md.
namespace interlock::sql {

std::span<const SessionFunctionDefinition> get_topology_functions();
std::vector<VirtualTableDefinition> define_topology_views();

}  // namespace interlock::sql
