#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs generated transactions on mirrored tables of a healthy cluster, statement by statement, and
// compares every result with a serial run on a copy of the tables at one site. Odd seeds run one at
// a time, and also check the cost rule of docs/speculation.md. Even seeds run them concurrently.
SimulationResult run_generated_transactions(std::uint64_t seed, TraceLevel trace_level);

}  // namespace interlock::simulation
