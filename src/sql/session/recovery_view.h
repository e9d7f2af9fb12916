#pragma once

#include <vector>

#include "sql/session/system_catalog.h"

namespace interlock::sql {

// interlock_recovery_report.
std::vector<VirtualTableDefinition> define_recovery_views();

}  // namespace interlock::sql
