#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/task.h"
#include "simulation/cluster.h"

namespace interlock::simulation {

// Makes sites lose the ends of their logs, and forces their recovery. One node of such a site gets
// an earlier copy of its disk, which may have been used before, and the others get empty disks.
class LogLossInjector {
 public:
  // It calls `on_loss` when a site's disks are replaced.
  LogLossInjector(Context& context, const Scenario& scenario, Cluster& cluster,
                  std::function<void(SiteId)> on_loss);

  // A site that loses nothing in this run, if there is one.
  std::optional<SiteId> get_intact_site() const { return intact_site_; }

  // Causes losses until `end_time`: of one site or several at once, and often during a recovery.
  // Finishes when each of them has a leader again.
  Task<> inject_losses(TimePoint end_time);

 private:
  struct DiskCopy {
    Node* node = nullptr;
    Disk disk;
  };

  void copy_disks();
  void lose_log(SiteId site);
  // Withdraws the option of each node whose site has recovered its nodes. Returns true if none is
  // left.
  bool end_forced_elections();

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  const std::function<void(SiteId)> on_loss_;
  std::optional<SiteId> intact_site_;
  std::map<SiteId, std::vector<DiskCopy>> copies_;  // Oldest first.
  std::map<SiteId, Node*> forced_nodes_;
};

}  // namespace interlock::simulation
