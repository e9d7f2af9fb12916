#pragma once

#include "tuning/booking.h"

namespace interlock::tuning {

// Returns the workload `options.name`. docs/tuning.md describes them. Throws std::invalid_argument
// if the name is unknown.
Workload make_reference_workload(const WorkloadOptions& options);

}  // namespace interlock::tuning
