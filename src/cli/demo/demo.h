#pragma once

#include <cstdint>
#include <optional>

#include "cli/local/local_cluster.h"

namespace interlock::cli {

// An absent value is chosen to suit this machine.
struct DemoOptions {
  LocalClusterOptions cluster;
  std::optional<unsigned> clients_per_site;
  std::optional<unsigned> duration_seconds;
  std::optional<std::uint32_t> destroyed_region;
};

// Starts a temporary local cluster, loads it, and books while it prints figures each second. When
// the time is up or a termination signal arrives, checks the data and removes the cluster.
void run_demo(const DemoOptions& options);

}  // namespace interlock::cli
