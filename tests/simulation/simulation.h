#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "simulation/context.h"

namespace interlock::simulation {

struct SimulationOptions {
  TraceLevel trace_level = TraceLevel::none;
  bool has_limit_clients = false;      // Adds LimitClients, which makes it a different run.
  bool has_progress_clients = false;   // Likewise for ProgressClients.
  bool has_column_clients = false;     // Likewise for ColumnClients.
  bool has_statement_clients = false;  // Likewise for StatementClients.
  bool has_search_clients = false;     // Likewise for SearchClients.
  bool has_catalog_clients = false;    // Likewise for CatalogClients.
  bool has_job_clients = false;        // Likewise for JobClients.
  bool has_online_changes = false;     // Likewise for OnlineChangeClients.
  bool has_load_clients = false;       // Likewise for LoadClients.
  bool has_sequence_clients = false;   // Likewise for SequenceClients.
  bool has_integrity_clients = false;  // Likewise for IntegrityClients.
  bool has_mirrors = false;            // So does mirroring the tables.
  bool has_upgrade = false;
  bool has_node_changes = false;
  bool has_site_changes = false;
  bool has_survival = false;
  bool has_standby = false;
  bool skips_invariants = false;  // Lets a defect reach the checks of the clients' history.
};

struct SimulationResult {
  std::optional<std::string> violation;
  Statistics statistics;
};

// Calls `run` with the context of `seed`, and returns the violation that it throws.
SimulationResult run_in_context(std::uint64_t seed, const SimulationOptions& options,
                                const std::function<void(Context&)>& run);

// Runs the cluster, clients and faults that `seed` determines, and checks every promise.
SimulationResult run_simulation(std::uint64_t seed, const SimulationOptions& options);

}  // namespace interlock::simulation
