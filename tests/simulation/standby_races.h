#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs one race around a provisional commit, under survival "standby". `seed` chooses the race and
// its latencies. No client may get a result that depends on a commit which a takeover then loses.
SimulationResult run_standby_race(std::uint64_t seed, TraceLevel trace_level);

}  // namespace interlock::simulation
