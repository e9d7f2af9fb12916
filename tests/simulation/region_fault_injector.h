#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "simulation/protection_checker.h"
#include "simulation/sql_client.h"

namespace interlock::simulation {

// Destroys, rolls back, stalls, pauses and isolates whole regions, one at a time. It starts a fault
// only while every site reports that it is protected. If the scenario has no other faults, it
// checks that the other regions write to every site, and change the schema, within the promised
// time.
class RegionFaultInjector {
 public:
  RegionFaultInjector(Context& context, const Scenario& scenario, Cluster& cluster);

  // They start faults until `end_time`, and finish when the last has ended.
  std::vector<Task<>> create_tasks(TimePoint end_time);

  // True if each site's leader is in its home region, and protected unless its layout cannot be.
  bool have_sites_returned();
  // Moves home the sites that a standby has taken over, until all are protected or `end_time`.
  Task<> fail_back(TimePoint end_time);

 private:
  // With `mix_disks`, each node keeps running, or restarts with its own current, empty or old disk.
  enum class Kind { destroy, roll_back, mix_disks, crash, stall_disks, pause, isolate, cut_link };
  using Snapshot = std::map<NodeAddress, Disk>;

  Task<> inject_faults(TimePoint end_time);
  Kind draw_kind();
  Task<> lose_last_messages(kv::RegionId region);
  Task<> take_snapshots(TimePoint end_time);
  void take_snapshot();
  const Snapshot& draw_snapshot();
  void replace_disk(Node& node, const Snapshot& snapshot);
  bool are_sites_protected();
  bool can_replace_disks();
  std::vector<Node*> list_nodes(kv::RegionId region, bool is_inside = true);
  void inject_fault(Kind kind, kv::RegionId region, Duration duration);
  void crash_node(Node& node, Duration duration);
  void restart_other_nodes(kv::RegionId lost_region, bool restarts_voters);
  void cut_links(std::vector<Node*> first, std::vector<Node*> second, Duration duration);
  Task<> check_service(kv::RegionId lost_region, TimePoint end_time, Duration timeout);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  SqlClient client_;
  ProtectionChecker protection_checker_{context_, cluster_};
  std::vector<Snapshot> snapshots_;            // From the oldest.
  std::set<NodeAddress> replaced_disk_nodes_;  // They have not caught up since.
  std::map<SiteId, TimePoint> next_move_times_;
  std::uint64_t probe_count_ = 0;
};

}  // namespace interlock::simulation
