#pragma once

#include <cstdint>

#include "simulation/simulation.h"

namespace interlock::simulation {

// Runs the clients of recovery_client.h beside losses of sites' logs and the usual faults, and
// checks the state that the recoveries leave.
SimulationResult run_recovery_simulation(std::uint64_t seed, const SimulationOptions& options);

}  // namespace interlock::simulation
