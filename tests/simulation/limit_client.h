#pragma once

#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks that a scan with LIMIT misses no concurrent insert, update or delete. Each transaction
// that changes `entries` then appends its change to the site's row of `change_logs`. A transaction
// reads that row after its scan, so the scan must equal a replay of the row. Throws Violation.
class LimitClient {
 public:
  LimitClient(Context& context, const Scenario& scenario, Cluster& cluster, SiteId site,
              std::string name);

  static std::vector<std::string> get_setup_statements(SiteId site_count);

  Task<> run_transactions(TimePoint end_time);

 private:
  Task<> run_random_transaction();
  // Returns the result of each of `statements`, or fewer if the transaction failed.
  Task<std::vector<StatementResult>> execute_transaction(std::vector<std::string> statements);

  Context& context_;
  const Scenario& scenario_;
  SqlClient client_;
};

}  // namespace interlock::simulation
