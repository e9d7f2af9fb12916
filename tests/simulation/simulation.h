#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulation/context.h"

namespace interlock::simulation {

struct SimulationResult {
  std::optional<std::string> violation;
  Statistics statistics;
};

// Runs the cluster, clients and faults that `seed` determines, and checks every promise.
// `has_limit_clients` adds LimitClients, which makes it a different run.
SimulationResult run_simulation(std::uint64_t seed, TraceLevel trace_level, bool has_limit_clients);

}  // namespace interlock::simulation
