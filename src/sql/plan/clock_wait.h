#pragma once

#include "sql/operators/operator.h"

// A program that compares clock_timestamp() with its rows reads the clock of their site, after it
// has its locks (must_sample_clock()). Any other has the time at which the gateway built its
// operation, so that a mirror can predict it. With ProgramDefinition::advances_clock, either time
// grows by at least a microsecond for each written row.
namespace interlock::sql {

// After the last row of `write`, which advances the clock, it waits until the gateway's clock has
// passed every value that the sites used. So no other session reads a time that is yet to come.
OperatorPointer add_clock_wait(OperatorPointer write);

// For a `statement` with TreeSummary::observes_clock. Its time follows the lock waits of the
// earlier statements, and those of the rows that it has received.
OperatorPointer add_lock_wait(OperatorPointer statement);

}  // namespace interlock::sql
