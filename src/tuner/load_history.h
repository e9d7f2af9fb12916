#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

// Each site reports its counts this often.
inline constexpr Duration window_duration = 500ms;

inline constexpr Duration max_window_age = 20s;

// The sum of the counts of some windows.
struct LoadTotals {
  LoadTotals& operator+=(const LoadTotals& other);

  // Includes a small prior rate, so that ratios and logarithms are finite without commits.
  double get_smoothed_commits() const { return commits + 0.5 * seconds; }
  double get_timeouts_per_commit() const { return lock_timeouts / (commits + 1); }

  double seconds = 0;
  double commits = 0;
  double lock_timeouts = 0;
  double committed_rounds = 0;
  double in_flight_seconds = 0;
  // Both are parts of in_flight_seconds.
  double backlog_seconds = 0;
  double queued_seconds = 0;
  double age_seconds = 0;  // As in WindowCounts.
};

// What each site did in one interval. It has only sites with transactions.
using SiteLoads = std::map<SiteId, LoadTotals>;

LoadTotals sum_loads(const SiteLoads& loads);
// Returns the mean number of transactions in flight at all sites together.
double count_in_flight(const SiteLoads& loads);

// The recent windows of all sites, by the local time at which each was received. Sites need no
// common clock, and a lost window only shortens the sample.
class LoadHistory {
 public:
  void add_window(TimePoint now, SiteId site, const proto::WindowCounts& counts);
  // Sums the windows that ended in (begin, end], of `only_site` or of all sites.
  SiteLoads sum_windows(TimePoint begin, TimePoint end, std::optional<SiteId> only_site = {}) const;

 private:
  struct Window {
    TimePoint end_time;
    SiteId site;
    LoadTotals totals;
  };

  std::deque<Window> windows_;
};

}  // namespace interlock::tuner
