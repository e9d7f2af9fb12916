#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks searches: frequent single statements with a join, ORDER BY and LIMIT, stale or current.
// Throws Violation.
//
// Each site has a seller, whose transactions raise the version of its row of `offers` at every
// site, and keep the rows of `offer_legs` for its last versions. So a version determines a search's
// whole result, and the acknowledged versions bound its age.
class SearchClients {
 public:
  SearchClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);

 private:
  struct Acknowledgement {
    TimePoint time;
    std::int64_t version;
  };

  Task<> run_seller(SqlClient& client, TimePoint end_time);
  Task<> run_searcher(SqlClient& client, TimePoint end_time);
  Task<> run_search(SqlClient& client, Duration staleness);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  std::deque<SqlClient> sellers_;
  std::deque<SqlClient> searchers_;
  std::vector<std::vector<Acknowledgement>> acknowledgements_;  // By seller, oldest first.
};

}  // namespace interlock::simulation
