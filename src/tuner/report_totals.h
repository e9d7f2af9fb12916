#pragma once

#include <cmath>
#include <map>

#include "base/ids.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

using TrialReports = std::map<SiteId, proto::TrialReport>;

// The counts of both windows of one or more reports.
struct ReportTotals {
  ReportTotals() = default;
  explicit ReportTotals(const proto::TrialReport& report) { add_report(report); }

  void add_report(const proto::TrialReport& report) {
    for (const proto::WindowCounts* window : {&report.with_change(), &report.with_opposite()}) {
      commits += static_cast<double>(window->commits());
      lock_timeouts += static_cast<double>(window->lock_timeouts());
      committed_rounds += static_cast<double>(window->committed_rounds());
      in_flight_seconds += window->in_flight_seconds();
    }
  }

  // The divisors have a prior count, so that the results are finite without commits.
  double get_timeouts_per_commit() const { return lock_timeouts / (commits + 1); }
  double get_seconds_per_commit() const { return in_flight_seconds / (commits + 1); }
  double get_seconds_per_round() const { return in_flight_seconds / (committed_rounds + 2); }

  double commits = 0;
  double lock_timeouts = 0;
  double committed_rounds = 0;
  double in_flight_seconds = 0;
};

// Returns whether two sites with these rounds per commit are likely to need the same table, and to
// see the same latency under it. 0 is unknown, and similar to any value.
inline bool have_similar_transactions(double first_rounds, double second_rounds) {
  constexpr double max_ratio = 1.5;
  if (first_rounds == 0 || second_rounds == 0) return true;
  return std::abs(std::log(first_rounds / second_rounds)) < std::log(max_ratio);
}

}  // namespace interlock::tuner
