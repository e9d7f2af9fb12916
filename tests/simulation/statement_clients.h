#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks that a cursor, or a query beside a write of its statement, sees its transaction's earlier
// writes and no later one. Each client changes its own rows of `parcels`, so that a model predicts
// every result. All clients also swap the rows of `tokens`, where such a read must lock the column
// that its statement has assigned. The tasks throw Violation.
class StatementClients {
 public:
  StatementClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);

 private:
  Task<> run_transactions(std::size_t owner, TimePoint end_time);
  Task<> run_model_transaction(std::size_t owner);
  Task<> swap_token(SqlClient& client);
  // Returns the result of each of `statements`, or fewer if the transaction failed.
  Task<std::vector<StatementResult>> execute_batch(SqlClient& client,
                                                   std::vector<std::string> statements);

  Context& context_;
  const Scenario& scenario_;
  std::deque<SqlClient> clients_;
  std::uint64_t last_token_ = 0;
  // The token that has replaced each, by site and replaced token.
  std::map<std::pair<SiteId, std::string>, std::uint64_t> successors_;
};

}  // namespace interlock::simulation
