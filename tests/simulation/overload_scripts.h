#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs bookings on saturated processors, or beside a slow site, and checks their goodput. `seed`
// selects the script.
SimulationResult run_overload_script(std::uint64_t seed);

}  // namespace interlock::simulation
