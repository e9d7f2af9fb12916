#pragma once

#include <memory>
#include <string>

#include "base/task.h"
#include "sql/catalog/catalog.h"
#include "sql/session/engine.h"

namespace interlock::sql {

// Returns a catalog with only the user `name`, if it exists, and the access to initial_database, as
// the home site has them now. It needs neither a worker nor the rest of the catalog. If a change to
// them stays open or in doubt, the result precedes that change. Throws Error.
Task<Catalog> read_login_rows(Engine& engine, std::string name);

}  // namespace interlock::sql
