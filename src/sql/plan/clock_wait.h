#pragma once

#include "sql/execute/program_definition.h"
#include "sql/logical/node_builder.h"
#include "sql/operators/operator.h"

// An operation is deterministic, so a site has no real clock. Its clock_timestamp() is the time at
// which the gateway built the operation, plus a microsecond for each written row if the program has
// ProgramDefinition::advances_clock.
namespace interlock::sql {

// After the last row of `write`, which advances the clock, it waits until the gateway's clock has
// passed every value that the sites used. So no later statement reads an earlier time.
OperatorPointer add_clock_wait(OperatorPointer write);

// True if the program needs a preliminary round that takes its locks. Otherwise its filter would
// compare a time from before a lock wait with rows that were committed during that wait.
bool must_lock_before_clock(const ProgramDefinition& definition);

}  // namespace interlock::sql
