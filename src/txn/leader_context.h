#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/memory_budget.h"
#include "base/random.h"
#include "base/time.h"
#include "kv/leader_time.h"
#include "kv/recovery_status.h"
#include "mirror/mirror_set.h"
#include "txn/contention_options.h"
#include "txn/failure_detector.h"
#include "txn/logical_clock.h"
#include "txn/outbox.h"
#include "txn/round_trip_times.h"
#include "txn/site_catalog_version.h"
#include "txn/site_log.h"
#include "txn/work_kind.h"

namespace interlock::txn {

// What the coordinator and the participant of one leader share during its term.
struct LeaderContext {
  const SiteId site;
  const Term term;
  SiteLog& log;
  const FailureDetector& failure_detector;
  // Runs `work` on a worker thread, then `on_done` on the replica thread unless the term has ended.
  std::function<void(WorkKind, std::function<void()> work, std::function<void()> on_done)>
      run_in_background;
  // More operations than this would only queue for the worker threads.
  std::size_t max_worker_operation_count = 16;
  // True while large messages for the clients of `home_site` wait for the network.
  std::function<bool(SiteId home_site)> is_congested = [](SiteId) { return false; };
  // Returns the size of the large replies that the gateways of `node` have yet to take.
  std::function<std::size_t(NodeId node)> get_reply_backlog_bytes = [](NodeId) { return 0; };
  // The results of finished rounds, until they are sent. Its limit covers that backlog too.
  MemoryBudget reply_memory = MemoryBudget();
  std::function<kv::RecoveryStatus()> get_recovery_status = [] { return kv::RecoveryStatus(); };
  // Runs before the prepare of a change of the catalog is proposed.
  std::function<void()> on_catalog_prepare = [] {};
  ContentionOptions contention;
  const mirror::MirrorSet* mirrors = nullptr;  // Null if this node can keep none.
  Random random;
  Outbox outbox;
  RoundTripTimes round_trip_times;
  TimePoint now;             // The start of the current event.
  Duration tick_interval{};  // The thread wakes at its multiples while cross-site work is frequent.
  LogicalClock clock;
  std::vector<LogicalTime> vote_times;  // As in proto::ReadPosition.
  SiteCatalogVersion catalog;
  const TimePoint term_start_time = now;
  bool may_have_lost_leases = false;  // As in kv::LeaderTime.
  // When any site last named a read whose timestamp precedes this site's last write.
  std::optional<TimePoint> outdated_read_time;
  MemoryBudget waiting_result_memory{std::size_t{1} << 30};  // See WaitingResults.

  bool is_recovering() const { return get_recovery_status().state != kv::RecoveryState::complete; }

  void record_vote(SiteId voting_site, LogicalTime vote_time) {
    vote_times[voting_site - 1] = std::max(vote_times[voting_site - 1], vote_time);
  }
  bool is_version_active(ClusterVersion version) const {
    return log.get_cluster_version() >= version;
  }
  LogicalTime read_clock() const { return clock.read_time(now); }
  kv::LeaderTime get_leader_time() const {
    // The term alone would not identify the clock, because a restored site may repeat it.
    const auto start_time_us =
        static_cast<std::uint64_t>(term_start_time.time_since_epoch().count());
    return {(start_time_us << 16U) ^ term, now - term_start_time, may_have_lost_leases};
  }
  SiteSet get_sites() const { return failure_detector.get_all_sites(); }
  // `max_site` is the highest number that a site has ever had.
  void follow_sites(SiteId max_site) {
    outbox.reserve_sites(max_site);
    if (vote_times.size() < max_site) vote_times.resize(max_site, log.get_clock_bound());
  }
  bool is_reachable(SiteId other_site) const {
    return failure_detector.get_health(other_site) != SiteHealth::unreachable;
  }
  bool is_suspected(SiteId other_site) const {
    return is_valid_site(other_site) &&
           failure_detector.get_health(other_site) == SiteHealth::suspected;
  }
  bool has_site(SiteHealth health) const { return failure_detector.get_sites(health) != 0; }
  bool is_valid_site(SiteId other_site) const { return get_sites().contains(other_site); }
};

}  // namespace interlock::txn
