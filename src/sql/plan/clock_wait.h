#pragma once

#include "sql/logical/node_builder.h"
#include "sql/operators/operator.h"

// An operation is deterministic, so a site has no real clock. Its clock_timestamp() is the time at
// which the gateway built the operation, plus a microsecond for each written row if the program has
// ProgramDefinition::advances_clock.
namespace interlock::sql {

// After the last row of `write`, which advances the clock, it waits until the gateway's clock has
// passed every value that the sites used. So no later statement reads an earlier time.
OperatorPointer add_clock_wait(OperatorPointer write);

}  // namespace interlock::sql
