#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs one of the races around leases and snapshots that random faults rarely produce. `seed`
// chooses the race and its latencies. A read may be aborted, but must not be wrong.
SimulationResult run_scripted_race(std::uint64_t seed);

}  // namespace interlock::simulation
