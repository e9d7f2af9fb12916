#pragma once

#include "sql/execute/access_path.h"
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

// True if the program needs a preliminary round that takes its locks. Otherwise its filter, an
// assignment or its spans would compare a time from before a lock wait or a network delay with rows
// that were committed meanwhile.
bool must_lock_before_clock(const ProgramDefinition& definition, bool spans_read_clock = false);

// False for a value that only stores the time, such as `clock_timestamp() + duration`.
bool compares_clock_with_column(const Expression& value);

// True if the spans of `path` depend on clock_timestamp().
bool has_clock_in_spans(const AccessPath& path);

}  // namespace interlock::sql
