#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "simulation/sql_client.h"

namespace interlock::simulation {

// Destroys, rolls back, pauses and isolates whole regions, one at a time. It starts a fault only
// while every site reports that it is protected. If the scenario has no other faults, it checks
// that the other regions write to every site, and change the schema, within the promised time.
class RegionFaultInjector {
 public:
  RegionFaultInjector(Context& context, const Scenario& scenario, Cluster& cluster);

  // Starts faults until `end_time`, and finishes when the last has ended.
  Task<> inject_faults(TimePoint end_time);

  // True if each site's leader is in its home region, and protected unless its layout cannot be.
  bool have_sites_returned();
  // Moves home the sites that a standby has taken over, until all are protected or `end_time`.
  Task<> fail_back(TimePoint end_time);

 private:
  enum class Kind { destroy, roll_back, crash, pause, isolate, cut_link };

  bool are_sites_protected();
  bool can_replace_disks();
  std::vector<Node*> list_nodes(kv::RegionId region, bool is_inside = true);
  void inject_fault(Kind kind, kv::RegionId region, Duration duration);
  void crash_node(Node& node, Duration duration);
  Task<> restart_other_nodes(kv::RegionId lost_region, TimePoint return_time);
  void cut_links(std::vector<Node*> first, std::vector<Node*> second, Duration duration);
  Task<> check_service(kv::RegionId lost_region, TimePoint end_time, Duration timeout);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  SqlClient client_;
  std::map<NodeAddress, Disk> old_disks_;
  std::set<NodeAddress> replaced_disk_nodes_;  // They have not caught up since.
  std::map<SiteId, TimePoint> next_move_times_;
  std::uint64_t probe_count_ = 0;
};

}  // namespace interlock::simulation
