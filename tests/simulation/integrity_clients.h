#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/integrity_statements.h"

namespace interlock::simulation {

// Checks foreign keys, global keys, row moves, triggers and replicated tables in combination,
// beside schema changes. integrity_statements.h describes the tables. Throws Violation.
class IntegrityClients {
 public:
  IntegrityClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> draw_setup_statements();
  std::vector<Task<>> create_tasks(TimePoint end_time);
  // Requires a healthy cluster without other clients.
  Task<> check_final_state();

 private:
  // Bounds on the number of committed moves of one wagon.
  struct MoveCounts {
    std::int64_t acknowledged = 0;
    std::int64_t not_aborted = 0;
  };

  using ErrorCodes = std::vector<std::string_view>;

  Task<> run_client(SqlClient& client, TimePoint end_time);
  Task<> change_schema(SqlClient& client, TimePoint end_time);
  Task<> run_writes(SqlClient& client);
  // Runs `statements` as one transaction, which sometimes audits its own result before it commits.
  Task<Response> run_changes(SqlClient& client, std::vector<Statement> statements,
                             ErrorCodes expected_errors);
  Task<> move_wagon(SqlClient& client);
  // Returns the results of an IntegrityAudit of `keys`, unless its transaction did not commit.
  Task<std::optional<std::vector<StatementResult>>> run_audit(SqlClient& client,
                                                              std::vector<std::uint64_t> keys);
  // Runs `statements` as one transaction, which starts with `begin_statement`. If that is empty,
  // they are one batch without a block. The response has the results of `statements` only. Aborts,
  // unknown outcomes and `expected_errors` are the only errors that are not a violation.
  Task<Response> run_transaction(SqlClient& client, std::string begin_statement,
                                 std::vector<Statement> statements, ErrorCodes expected_errors);

  Context& context_;
  const Scenario& scenario_;
  const Duration mean_think_time_;
  std::deque<SqlClient> clients_;
  std::deque<SqlClient> schema_clients_;  // One for each site.
  std::array<MoveCounts, integrity_wagon_count> move_counts_;
};

}  // namespace interlock::simulation
