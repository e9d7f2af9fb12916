#pragma once

#include "base/task.h"
#include "simulation/cluster.h"

namespace interlock::simulation {

// Checks that the disks outside each region have every acknowledged entry of each site that reports
// that it is protected. Throws Violation.
class ProtectionChecker {
 public:
  ProtectionChecker(Context& context, Cluster& cluster) : context_(context), cluster_(cluster) {}

  Task<> check_sites(TimePoint end_time);
  // The leaders report an outdated protection until they notice that a disk is gone.
  void record_replaced_disk();

 private:
  // Returns the highest durable index of the nodes of `site` outside `region`.
  LogIndex get_remote_index(SiteId site, kv::RegionId region);
  void check_voters(const Node& leader);
  void check_standby(const Node& leader);

  Context& context_;
  Cluster& cluster_;
  TimePoint next_check_time_;
};

}  // namespace interlock::simulation
