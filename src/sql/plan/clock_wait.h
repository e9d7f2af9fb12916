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

// True if `condition` reads the clock and no column of `scan`, so only time can change its result.
bool is_clock_test(const logical::Scan& scan, const Expression& condition);
// True if `conditions` have such a test, which the gateway must make for several rows.
bool tests_clock_for_rows(const logical::Scan& scan, const Conditions& conditions);

}  // namespace interlock::sql
