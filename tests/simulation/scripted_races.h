#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs one of the races around leases and snapshots that random faults rarely produce. `seed`
// chooses the race and its latencies. A read must not be wrong, and only a fault may abort it.
SimulationResult run_scripted_race(std::uint64_t seed);

}  // namespace interlock::simulation
