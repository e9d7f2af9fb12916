#pragma once

#include <string>
#include <vector>

#include "simulation/history.h"
#include "simulation/sql_client.h"

namespace interlock::simulation {

// Changes the schema while the workload runs, and checks that all sites agree on each change.
// Throws Violation.
class SchemaClient {
 public:
  SchemaClient(Context& context, const Scenario& scenario, Cluster& cluster);

  Task<> change_schema(TimePoint end_time);
  // Call it after all faults.
  Task<> check_schema();

 private:
  // A table or column that a change may have created.
  struct SchemaObject {
    std::string query;  // Succeeds only if the object exists.
    Outcome outcome;    // `committed` if it must exist, `aborted` if it must not.
  };

  Task<Outcome> execute_change(std::string statement);
  Task<bool> query_existence(SqlClient& client, std::string query);

  Context& context_;
  const Scenario& scenario_;
  std::vector<std::unique_ptr<SqlClient>> clients_;  // One for each site.
  std::vector<SchemaObject> objects_;
};

}  // namespace interlock::simulation
