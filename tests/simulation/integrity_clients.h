#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks the constraints that span sites. Clients insert, delete, move and re-key a few rows of
// `owners` and `parcels`, which have global keys and foreign keys, and of the replicated `tariffs`.
// Rows of `wagons` only move, and count their moves. Audits read all four. Throws Violation.
class IntegrityClients {
 public:
  IntegrityClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);
  // Requires a healthy cluster without other clients.
  Task<> check_final_state();

 private:
  static constexpr std::size_t wagon_count = 3;

  // Bounds on the number of committed moves of one wagon.
  struct MoveCounts {
    std::int64_t acknowledged = 0;
    std::int64_t not_aborted = 0;
  };

  Task<> run_client(SqlClient& client, TimePoint end_time);
  std::string draw_write();
  Task<> run_writes(SqlClient& client);
  Task<> move_wagon(SqlClient& client);
  // Returns false if the audit's transaction did not commit.
  Task<bool> run_audit(SqlClient& client);
  // Runs `statements` as one transaction. The response has the results of `statements` only.
  Task<Response> run_transaction(SqlClient& client, std::vector<std::string> statements);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  const bool references_site_;  // Otherwise parcels refer to the global key of owners.
  const std::string foreign_key_options_;
  std::deque<SqlClient> clients_;
  std::array<MoveCounts, wagon_count> move_counts_;
};

}  // namespace interlock::simulation
