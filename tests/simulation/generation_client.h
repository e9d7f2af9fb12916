#pragma once

#include <deque>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks snapshots across TRUNCATE, joins, large results and long pauses. One writer replaces every
// row of `pages` by those of the next generation, and records its number in `generations` at each
// site. Every reader must find one whole generation, and none older than the last that was
// acknowledged before it began. Throws Violation.
class GenerationClient {
 public:
  GenerationClient(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  Task<> replace_rows(TimePoint end_time);
  Task<> read_rows(SiteId site, TimePoint end_time);

 private:
  std::string make_insert(int generation) const;
  // Returns the generation of each row of `query`, which must have `row_count` rows, or none if it
  // is aborted.
  Task<std::vector<int>> fetch_generations(SqlClient& client, std::string query,
                                           std::size_t row_count);

  Context& context_;
  const Scenario& scenario_;
  const bool is_enabled_;
  SqlClient writer_;
  std::deque<SqlClient> readers_;  // By site, from 0.
  int acknowledged_generation_ = 0;
};

}  // namespace interlock::simulation
