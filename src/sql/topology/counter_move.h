#pragma once

#include "sql/topology/site_step.h"

namespace interlock::sql {

// Gives some sequences new counters at the sites that accept rows, which continue after every value
// of the old ones. It then commits the step, and returns true. Returns false if every sequence has
// the counters that it should. Throws Error.
//
// The position of a lost site's counter is unknown, so the sequence skips as many values as after a
// forced recovery, or else is suspended until setval().
Task<bool> move_counters(SiteStep& step);

}  // namespace interlock::sql
