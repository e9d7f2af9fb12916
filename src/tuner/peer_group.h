#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "base/ids.h"
#include "proto/tuner.pb.h"
#include "tuner/load_history.h"
#include "tuner/timeout_table.h"

namespace interlock::tuner {

// A site and its peers: the cooperating sites whose waits time out, and whose transactions take a
// similar number of rounds. They are likely to need the same table, and to be equally fast with it.
struct PeerGroup {
  std::set<SiteId> sites;  // Empty if the site's own waits do not time out.
  LoadTotals load;
  // The latest joint trial that any has applied, and the median table of those that have.
  std::uint64_t last_applied_trial = 0;
  TimeoutsMs table{};
};

// Other sites' contention says nothing about the table of a site for which this is false.
bool has_lock_timeouts(const SiteLoads& loads, SiteId site);

// `reports` has the last report of each site of `loads`, unless that site has been retired since.
PeerGroup find_peer_group(SiteId site, const SiteLoads& loads,
                          const std::map<SiteId, proto::TunerReport>& reports);

}  // namespace interlock::tuner
