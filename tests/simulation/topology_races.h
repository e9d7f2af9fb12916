#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs one interleaving of a topology change and a fault that random faults rarely produce. `seed`
// selects it, and its timing.
SimulationResult run_topology_race(std::uint64_t seed, TraceLevel trace_level);

}  // namespace interlock::simulation
