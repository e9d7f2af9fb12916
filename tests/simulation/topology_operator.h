#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Returns the SQL literal for `node_count` nodes that `epoch` adds. The simulated network ignores
// their addresses.
std::string make_node_list(std::uint64_t epoch, std::size_t node_count);

// An administrator who changes the topology through SQL: it adds sites, moves rows, empties and
// retires sites, changes their nodes, and cancels changes. Throws Violation.
class TopologyOperator {
 public:
  TopologyOperator(Context& context, const Scenario& scenario, Cluster& cluster,
                   bool has_integrity_tables);

  // Gives the tables of Workload and GenerationClient in `setup_statements` the site column
  // `host`. Their column `site` then names a partition, which can move without changing a key.
  void add_host_columns(std::vector<std::string>& setup_statements);

  // Starts and cancels changes until `end_time`. The last one may still run afterwards.
  Task<> change_topology(TimePoint end_time);

 private:
  Task<> add_site();
  Task<> retire_site();
  Task<> change_nodes();
  // Waits for the end of the running change, or cancels it at a random state.
  Task<> supervise_change(TimePoint end_time);
  Task<> move_partitions();
  // Returns the statements that move or delete every row of `site`.
  std::vector<std::string> make_emptying_statements(SiteId site);
  // Calls `function` with the expected epoch and `arguments`. Returns true if it succeeded.
  Task<bool> call_function(std::string_view function, std::string arguments);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  const bool has_integrity_tables_;
  const double node_change_probability_;
  const double cancel_probability_;  // At each state.
  SqlClient client_;
  std::vector<std::string_view> created_tables_;  // Those with a column `host`.
};

}  // namespace interlock::simulation
