#pragma once

#include <vector>

#include "sql/session/system_catalog.h"

namespace interlock::sql {

// pg_settings.
std::vector<VirtualTableDefinition> define_settings_views();

}  // namespace interlock::sql
