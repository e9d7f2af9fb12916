#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/site.pb.h"

namespace interlock::txn {

// Measures one leader's round trip to every other site, by echoing the times in heartbeats. The
// estimates affect only speed, and the margin of stale reads.
class RoundTripTimes {
 public:
  explicit RoundTripTimes(Term own_term) : own_term_(own_term), sites_(max_site_count + 1) {}

  void forget_site(SiteId site) { sites_[site] = {}; }

  void stamp_heartbeat(SiteId destination, TimePoint now, proto::Heartbeat& heartbeat) const;
  // `message` must have a heartbeat. It may have waited `own_queue_delay` for this thread.
  void record_heartbeat(SiteId source, TimePoint now, const proto::SiteMessage& message,
                        Duration own_queue_delay = {});

  // Returns 0 for the leader's own site, and for a site that has not been measured yet.
  Duration get_estimate(SiteId site) const { return sites_[site].estimate.value_or(Duration{}); }
  bool has_estimate(SiteId site) const { return sites_[site].estimate.has_value(); }
  // True while the round trip stays above 1 s. Transactions with such a site would hold their locks
  // and connections at the other sites for too long, so it counts as unreachable.
  bool is_too_slow(SiteId site) const { return sites_[site].is_too_slow; }
  // Returns the mean over the measured sites that are not too slow.
  std::optional<Duration> get_mean() const;

 private:
  struct Site {
    Term term = 0;            // Of the last heartbeat from the site.
    Duration clock_offset{};  // Its send time, on its clock, minus its arrival time, on this one.
    std::optional<Duration> estimate;
    bool is_too_slow = false;
    // Of the latest samples that were all well above the estimate.
    int high_sample_count = 0;
    Duration least_high_sample{};
    TimePoint first_high_sample_time;
  };

  static void follow_rise(Site& site, Duration sample, TimePoint now);

  Term own_term_;
  std::vector<Site> sites_;  // By SiteId.
};

}  // namespace interlock::txn
