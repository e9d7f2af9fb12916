#pragma once

#include <memory>
#include <string>

#include "base/task.h"
#include "sql/session/engine.h"

namespace interlock::sql {

// Returns the user `name` as the home site has it now, or null. It needs neither a worker nor the
// rest of the catalog. If a change to this user stays open or in doubt, the result precedes that
// change. Throws Error.
Task<std::shared_ptr<const User>> read_current_user(Engine& engine, std::string name);

}  // namespace interlock::sql
