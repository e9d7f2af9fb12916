#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/site.pb.h"

namespace interlock::txn {

// Measures one leader's round trip to every other site, by echoing the times in heartbeats. The
// estimates affect only speed, never correctness.
class RoundTripTimes {
 public:
  explicit RoundTripTimes(Term own_term) : own_term_(own_term), sites_(max_site_count + 1) {}

  void forget_site(SiteId site) { sites_[site] = {}; }

  void stamp_heartbeat(SiteId destination, TimePoint now, proto::Heartbeat& heartbeat) const;
  // `message` must have a heartbeat.
  void record_heartbeat(SiteId source, TimePoint now, const proto::SiteMessage& message);

  // Returns 0 for the leader's own site, and for a site that has not been measured yet.
  Duration get_estimate(SiteId site) const { return sites_[site].estimate.value_or(Duration{}); }
  // Returns the mean over the measured sites.
  std::optional<Duration> get_mean() const;

 private:
  struct Site {
    Term term = 0;            // Of the last heartbeat from the site.
    Duration clock_offset{};  // Its send time, on its clock, minus its arrival time, on this one.
    std::optional<Duration> estimate;
  };

  Term own_term_;
  std::vector<Site> sites_;  // By SiteId.
};

}  // namespace interlock::txn
