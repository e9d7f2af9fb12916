#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// As run_simulation(), but any site may retire or be destroyed, so only SiteClients run.
SimulationResult run_site_simulation(std::uint64_t seed, const SimulationOptions& options);

}  // namespace interlock::simulation
