#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "kv/topology.h"
#include "mirror/mirror_service.h"
#include "mvcc/version_store.h"
#include "raft/options.h"
#include "sql/session/schema_maintenance.h"
#include "tuner/tuner_options.h"
#include "txn/contention_options.h"

namespace interlock::simulation {

enum class FaultKind {
  crash_node,
  crash_site,
  crash_cluster,
  stop_node_gracefully,
  restore_old_disk,
  erase_disk,
  pause_node,
  pause_site,
  isolate_node,
  cut_node_link,
  isolate_site,
  cut_site_link,
  degrade_site_network,
  degrade_wide_area_network,
  slow_disk,
  jump_clock,
  skew_clock,
  isolate_new_leaders,
  hide_lock_loss,
  cut_node_from_other_sites,
  cut_leader_link,
  lose_node_packets,
  throttle_disk,
};
inline constexpr std::size_t fault_kind_count = 23;

// The shape of one run. Each seed enables only some faults and statements, which finds more defects
// than mixing all of them in every run.
struct Scenario {
  std::vector<NodeId> node_counts;  // For each site.
  // For each site, the regions of its nodes. If it is empty, site N is in region N.
  std::vector<std::vector<kv::RegionId>> node_regions;
  kv::RegionId region_count = 0;  // With `node_regions`.
  Duration min_round_trip{};
  Duration max_round_trip{};
  Duration max_disk_latency{};
  double slow_worker_probability = 0.05;  // The chance that background work takes up to 300 ms.
  raft::Options raft;
  txn::ContentionOptions contention;
  mvcc::VersionStoreOptions versions;
  std::size_t retained_decision_count = 4;
  tuner::TunerOptions tuner;
  std::map<SiteId, tuner::TunerOptions> site_tuners;  // They replace `tuner` at some sites.
  bool checks_invariants = true;  // After each turn. Experiments under load save that time.

  Duration load_duration{};
  std::size_t clients_per_site = 0;
  Duration mean_think_time{};
  int rows_per_site = 0;  // In each table.
  std::size_t max_statement_count = 0;
  double remote_probability = 0;
  double counter_probability = 0;
  double read_probability = 0;
  double scan_probability = 0;
  // The chance that a transaction only reads, or only writes, the same item at several sites.
  double multisite_probability = 0;
  double idle_probability = 0;  // Between two batches of a transaction.
  // The number of sites, from site 1, with a row that one client writes and one client audits.
  // Unlike the others, these two are rarely blocked, so they stay active during a fault.
  SiteId audited_site_count = 0;
  bool has_schema_changes = false;
  double survey_loss_probability = 0;  // That a node is not told of a changed catalog.
  bool has_job_runner = false;         // Each leader runs sql::SchemaMaintenance.
  sql::SchemaMaintenance::TypeFactory list_other_job_types;
  std::uint32_t recovery_step_row_count = sql::max_step_row_count;
  bool has_node_changes = false;
  bool has_upgrade = false;  // The nodes start at `initial_version`.
  ClusterVersion initial_version = latest_cluster_version;
  // draw_mirror_scenario() sets these.
  bool has_mirrors = false;  // Tables are created with mirrored = true.
  bool has_mirrors_on_followers = false;
  std::size_t min_unversioned_bytes_per_second = 0;
  mirror::MirrorOptions mirror;

  std::vector<FaultKind> fault_kinds;  // May be empty.
  Duration mean_fault_interval{};
  Duration max_fault_duration{};

  bool has_standby = false;  // The first node of each site is in its primary's region.
  bool has_survival() const { return !node_regions.empty(); }
  SiteId get_site_count() const { return node_counts.size(); }
  const tuner::TunerOptions& get_tuner_options(SiteId site) const {
    return site_tuners.contains(site) ? site_tuners.at(site) : tuner;
  }
};

Scenario draw_scenario(Random& random);
Scenario draw_mirror_scenario(Random& random);
// Returns the regions of 3 or 5 voters that survive the loss of any one.
std::vector<kv::RegionId> draw_voter_regions(Random& random, kv::RegionId region_count);
// Spreads each site's voters over three regions.
void add_survival(Random& random, Scenario& scenario);
void add_standby(Random& random, Scenario& scenario);
std::string format_scenario(const Scenario& scenario);

}  // namespace interlock::simulation
