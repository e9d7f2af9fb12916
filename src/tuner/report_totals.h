#pragma once

#include <cmath>
#include <map>

#include "base/ids.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

using TrialReports = std::map<SiteId, proto::TrialReport>;

// The sum of the counts of some windows.
struct ReportTotals {
  // What a transaction's work at its home site counts for, in rounds to other sites.
  static constexpr double home_round_count = 0.1;

  ReportTotals() = default;
  explicit ReportTotals(const proto::WindowCounts& window) { add_window(window); }
  explicit ReportTotals(const proto::TrialReport& report) { add_report(report); }

  void add_window(const proto::WindowCounts& window) {
    commits += static_cast<double>(window.commits());
    lock_timeouts += static_cast<double>(window.lock_timeouts());
    committed_rounds += static_cast<double>(window.committed_rounds()) +
                        home_round_count * static_cast<double>(window.commits());
    in_flight_seconds += window.in_flight_seconds();
    retry_seconds += window.retry_seconds();
    latency_seconds += window.latency_seconds();
    squared_latency_seconds += window.squared_latency_seconds();
  }

  // Adds the two measured windows.
  void add_report(const proto::TrialReport& report) {
    add_window(report.with_change());
    add_window(report.with_opposite());
  }

  // The divisors have a prior count, so that the results are finite without commits.
  double get_timeouts_per_commit() const { return lock_timeouts / (commits + 1); }
  double get_seconds_per_commit() const { return in_flight_seconds / (commits + 1); }
  double get_seconds_per_round() const { return in_flight_seconds / (committed_rounds + 2); }

  double commits = 0;
  double lock_timeouts = 0;
  double committed_rounds = 0;
  double in_flight_seconds = 0;
  double retry_seconds = 0;
  double latency_seconds = 0;
  double squared_latency_seconds = 0;
};

// Returns whether two sites with these rounds per commit are likely to need the same table, and to
// see the same latency under it. 0 is unknown, and similar to any value.
inline bool have_similar_transactions(double first_rounds, double second_rounds) {
  constexpr double max_ratio = 1.5;
  if (first_rounds == 0 || second_rounds == 0) return true;
  return std::abs(std::log(first_rounds / second_rounds)) < std::log(max_ratio);
}

}  // namespace interlock::tuner
