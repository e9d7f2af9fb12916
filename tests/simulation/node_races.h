#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs one of the races between a change of a site's nodes and a fault that random faults rarely
// produce. `seed` selects it.
SimulationResult run_node_race(std::uint64_t seed, TraceLevel trace_level);

}  // namespace interlock::simulation
