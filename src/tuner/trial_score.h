#pragma once

#include <string_view>

#include "base/ids.h"
#include "proto/tuner.pb.h"
#include "tuner/local_search.h"
#include "tuner/report_totals.h"

namespace interlock::tuner {

// Returns the logarithm of the commits per second of in-flight time, less the growth of the
// backlog.
//
// The first term is the throughput of clients in a closed loop, and the inverse latency at a fixed
// offered rate. Alone it is blind to slow harm: while clients join a queue or a livelock one by
// one, the others commit as before. So each second by which the unfinished transactions have aged
// in all counts as one more second in flight, because on average a transaction has as long to go as
// it has run. That growth is the in-flight time less the latencies of the commits, and 0 in a
// steady state.
Gain compute_window_score(const ReportTotals& totals);

// A site's gain is the difference of the scores of a trial's two windows.
struct TrialScore {
  Gain own;
  // The sum of the other sites' gains, each times its weight relative to this site's.
  double neighbour_gain = 0;
  // The weighted mean of all gains, per unit of weight of the sites that made the same change. Its
  // noise is 0 if those sites ran no transactions.
  Gain total;
  double timeouts_per_commit = 0;  // Of all sites.
};

// Scores a trial for `site`, whose report must be among `reports`. A site weighs in proportion to
// its transactions in flight, and more if they are slower per round than similar sites'.
TrialScore compute_score(const TrialReports& reports, SiteId site);

// Returns how far `site` is behind the similar cooperating sites because of lock timeouts, as a
// difference of logarithms. It is 0 unless the site is clearly slower and also needs more attempts
// per commit: longer timeouts do not help a site that is slow from distance or think time.
double compute_disadvantage(const TrialReports& reports, SiteId site);

// Returns "accepted", "accepted as helpful", "rejected" or "rejected as selfish". `decisive_gain`
// is the gain on which the site acts.
std::string_view get_verdict(const TrialScore& score, Gain decisive_gain);

}  // namespace interlock::tuner
