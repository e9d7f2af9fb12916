#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Under load and faults, one or two sites lose the end of their logs, and are restored alone or
// forced to recover. Checks the fence, the outcomes of in-doubt transactions, the list of losses
// and the mirrors.
SimulationResult run_site_loss(std::uint64_t seed, const SimulationOptions& options);

}  // namespace interlock::simulation
