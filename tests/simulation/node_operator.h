#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Returns the SQL literal for `node_count` new nodes of a change that starts at `epoch`.
std::string format_node_list(std::uint64_t epoch, std::size_t node_count,
                             std::span<const kv::RegionId> regions = {});

// Does an operator's work: it resizes and moves sites, cancels changes, and starts the added nodes.
// It also restarts removed nodes by mistake, and checks that they exit. Throws Violation.
class NodeOperator {
 public:
  NodeOperator(Context& context, const Scenario& scenario, Cluster& cluster);

  // The tasks end after `end_time`, once every added node has started.
  std::vector<Task<>> create_tasks(TimePoint end_time);
  // Restarts all removed nodes at once, usually with disks from before their removal. Call it after
  // all faults and changes.
  Task<> check_removed_nodes();

 private:
  Task<> change_topology(TimePoint end_time);
  Task<> change_nodes();
  // Also moves sites, and turns survival off and on.
  Task<> change_regions();
  Task<> change_standby();
  Task<> supervise_change(TimePoint end_time);
  // Calls `function` with the current epoch, and then `arguments`. Returns true if it succeeded.
  Task<bool> call_function(std::string_view function, std::string arguments);

  Task<> start_added_nodes();
  Task<> restart_removed_nodes(TimePoint end_time);
  std::vector<Node*> list_removed_nodes();
  // True if `node` has the address of a current node of another site.
  bool knows_other_site(const Node& node) const;

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  const double cancel_probability_;
  SqlClient client_;
  std::map<NodeAddress, Disk> old_disks_;  // From before each node's removal.
  bool is_ending_standby_ = false;
  bool is_changing_topology_ = true;
};

}  // namespace interlock::simulation
