#pragma once

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// The scan of a Modify's table locks its rows as FOR UPDATE does, so that two such statements queue
// instead of deadlocking when they write. This removes that lock from `write` if they would not
// conflict, for which it may move a join's conditions on counters into the Modify.
void relax_target_lock(LogicalNode& write);

}  // namespace interlock::sql
