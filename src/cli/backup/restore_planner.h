#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/backup/cluster_logs.h"
#include "cli/backup/loss_report.h"
#include "cli/backup/restore.h"
#include "node/config.h"

namespace interlock::cli {

// Checks that some sites can be restored while the others run, and fences them. Failures are thrown
// as Error.
class RestorePlanner {
 public:
  // Reads all of `sources` that the restore needs, and changes nothing. `config` and `endpoints`
  // must outlive this object.
  RestorePlanner(const node::ClusterConfig& config, const ClusterEndpoints& endpoints,
                 RestoreSources sources, absl::btree_set<SiteId> lost_sites);

  // From its first call to a surviving site, the lost sites can only be restored.
  const proto::RestorePlan& fence_sites();
  // Returns the prepares that are undecided at the end of the restored logs.
  const PreparedWrites& get_prepared_writes() const { return prepared_writes_; }

 private:
  void check_sites_are_down();
  void check_config_epoch() const;
  void check_backup_origin(SiteId site, const proto::SiteLineage& lineage) const;
  void plan_site(SiteId site);
  void find_known_commits();

  const node::ClusterConfig& config_;
  const ClusterEndpoints& endpoints_;
  const RestoreSources sources_;
  const absl::btree_set<SiteId> lost_sites_;
  const SiteSet sites_;
  std::vector<std::optional<proto::SiteHistory>> histories_;  // Of the surviving sites.
  absl::btree_map<SiteId, std::uint64_t> site_ids_;           // Of the lost sites.
  PreparedWrites prepared_writes_;
  proto::RestorePlan plan_;
  // It keeps the survivors' logs for the report, however long the restore takes.
  std::optional<ClusterLogs> logs_;
};

}  // namespace interlock::cli
