#pragma once

#include <functional>

#include "base/ids.h"
#include "base/random.h"
#include "base/time.h"
#include "txn/logical_clock.h"
#include "txn/outbox.h"
#include "txn/round_trip_times.h"
#include "txn/site_directory.h"
#include "txn/site_log.h"
#include "txn/work_kind.h"

namespace interlock::txn {

// What the coordinator and the participant of one leader share during its term.
struct LeaderContext {
  const SiteId site;
  const Term term;
  SiteLog& log;
  const SiteDirectory& directory;
  // Runs `work` on a worker thread, then `on_done` on the replica thread unless the term has ended.
  std::function<void(WorkKind, std::function<void()> work, std::function<void()> on_done)>
      run_in_background;
  Random random;
  Outbox outbox;
  RoundTripTimes round_trip_times;
  TimePoint now;  // The start of the current event.
  LogicalClock clock;
  // The sites that have been silent for their suspicion timeout, but are still reachable.
  SiteMask suspected_sites = 0;

  bool is_version_active(ClusterVersion version) const {
    return log.get_cluster_version() >= version;
  }
  LogicalTime read_clock() const { return clock.read_time(now); }
  bool is_reachable(SiteId other_site) const { return directory.is_reachable(other_site, now); }
  bool is_suspected(SiteId other_site) const {
    return is_valid_site(other_site) && (suspected_sites & get_site_bit(other_site)) != 0;
  }
  bool is_valid_site(SiteId other_site) const {
    return other_site >= 1 && other_site <= directory.get_site_count();
  }
};

}  // namespace interlock::txn
