#pragma once

#include <map>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Does an operator's work on the machines: it starts the nodes that a topology change adds, and
// stops those that it removes. It also restarts removed nodes by mistake, with their current or an
// old disk, and checks that the cluster refuses them. Throws Violation.
class NodeProvisioner {
 public:
  NodeProvisioner(Context& context, const Scenario& scenario, Cluster& cluster);

  // Starts each added node after a random delay. It never finishes.
  Task<> start_added_nodes();
  // Stops and restarts removed nodes until `end_time`.
  Task<> restart_removed_nodes(TimePoint end_time);
  // Tries to commit through removed nodes until `end_time`.
  Task<> probe_removed_nodes(TimePoint end_time);
  // Restarts all removed nodes at once, probes them, and stops them. Call it after all faults.
  Task<> check_removed_nodes();

 private:
  std::vector<Node*> get_removed_nodes();
  Task<bool> has_probe_row();
  void restart_node(Node& node, bool uses_old_disk);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  SqlClient client_;
  SqlClient member_client_;
  std::map<NodeAddress, Disk> old_disks_;  // From before each node's removal.
  int probe_count_ = 0;
};

}  // namespace interlock::simulation
