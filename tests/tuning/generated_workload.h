#pragma once

#include <cstdint>

#include "tuning/booking.h"

namespace interlock::tuning {

// Returns the workload whose shape `seed` selects: one to three kinds of transaction on the same
// rows, each with its own client style, lock order, range read and think time. Its description
// lists the choices. The number of popular rows is drawn to suit 200 clients a site.
Workload generate_workload(std::uint64_t seed, const WorkloadOptions& options);

}  // namespace interlock::tuning
