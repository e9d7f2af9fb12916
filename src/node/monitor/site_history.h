#pragma once

#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "proto/operation.pb.h"

namespace interlock::node {

inline constexpr std::string_view sites_view = "interlock_sites";
inline constexpr std::string_view timeouts_view = "interlock_timeouts";

// Rates are per second, since the previous sample.
struct SiteSample {
  WallTime time;
  bool is_gap = false;  // The site did not answer, and the other fields are unset.
  double commit_rate = 0;
  double lock_timeout_rate = 0;
  double other_abort_rate = 0;
  std::optional<double> p50_ms;
  std::optional<double> p99_ms;
  double read_only_commit_rate = 0;
  std::optional<double> read_p50_ms;
  std::optional<double> read_p99_ms;
  std::vector<double> timeouts_ms;  // By count of locks held.
};

// One site's figures over the last half hour. Reads no clock. Not thread-safe.
class SiteHistory {
 public:
  // Takes the site's row of sites_view. Adds a sample, unless the row is too close to the previous
  // one or comes from another leader, whose counters are unrelated.
  void record_counters(const proto::TextRow& row, TimePoint now, WallTime wall_time);
  // The site has not answered. No rate is computed across that time.
  void record_gap(WallTime wall_time);
  // Takes the site's rows of timeouts_view, for the following samples.
  void record_timeouts(const proto::TextTable& table);

  // Oldest first.
  const std::deque<SiteSample>& get_samples() const { return samples_; }

 private:
  proto::TextRow previous_row_;
  std::optional<TimePoint> previous_time_;
  std::vector<double> timeouts_ms_;
  std::deque<SiteSample> samples_;
};

}  // namespace interlock::node
