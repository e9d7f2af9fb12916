#include "tuner/load_profile.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace interlock::tuner {
namespace {

constexpr double max_timeouts_per_commit = 20;
constexpr double last_used_entry_quantile = 0.85;

constexpr double min_settle_seconds = 0.4;
constexpr double max_settle_seconds = 2;
constexpr double commits_per_window = 2000;
constexpr double min_measure_seconds = 1;
constexpr double max_measure_seconds = 2;

std::uint64_t to_microseconds(double seconds) { return static_cast<std::uint64_t>(seconds * 1e6); }

}  // namespace

void LoadProfile::record_trial(const proto::TrialPlan& plan, const TrialReports& reports,
                               SiteId site) {
  const ReportTotals own(reports.at(site));
  if (own.commits > 0) rounds_per_commit_ = own.committed_rounds / own.commits;
  timeouts_per_commit_ = std::midpoint(
      timeouts_per_commit_, std::min(own.get_timeouts_per_commit(), max_timeouts_per_commit));
  for (double& count : timeout_counts_) count /= 2;

  ReportTotals all;
  double weighted_latency = 0;
  for (const auto& [source, report] : reports) {
    const ReportTotals totals(report);
    weighted_latency += totals.in_flight_seconds * totals.get_seconds_per_commit();
    all.add_report(report);
  }
  latency_seconds_ = all.in_flight_seconds > 0 ? weighted_latency / all.in_flight_seconds : 0;
  commit_rate_ = (all.commits + 1) / (2e-6 * static_cast<double>(plan.measure_us()));
}

void LoadProfile::record_lock_timeout(std::uint32_t lock_count) {
  ++timeout_counts_[std::clamp<std::size_t>(lock_count, 1, timeout_table_size) - 1];
}

std::uint32_t LoadProfile::get_last_used_entry() const {
  double remaining_count =
      last_used_entry_quantile * std::reduce(timeout_counts_.begin() + 1, timeout_counts_.end());
  if (remaining_count < 1) return timeout_table_size - 1;
  std::uint32_t index = 1;
  while (index + 1 < timeout_table_size && timeout_counts_[index] < remaining_count) {
    remaining_count -= timeout_counts_[index++];
  }
  return index;
}

bool LoadProfile::is_similar(double rounds_per_commit) const {
  return have_similar_transactions(rounds_per_commit, rounds_per_commit_);
}

Duration LoadProfile::get_retry_backoff(Duration round_trip_time) const {
  const Duration unit = std::max<Duration>(round_trip_time / 5, 2ms);
  return from_milliseconds(to_milliseconds(unit) * (1 + timeouts_per_commit_));
}

void LoadProfile::choose_windows(proto::TrialPlan& plan, double typical_timeout_ms,
                                 double length_factor) const {
  // A wait keeps the timeout that it started with, so a long table takes that long to drain.
  double drain_seconds = typical_timeout_ms / 1000;
  if (latency_seconds_) drain_seconds = std::min(drain_seconds, *latency_seconds_);
  const double settle_seconds =
      std::clamp(latency_seconds_.value_or(0), min_settle_seconds, max_settle_seconds);
  plan.set_settle_us(
      to_microseconds(std::sqrt(length_factor) * std::max(settle_seconds, drain_seconds)));
  plan.set_measure_us(
      to_microseconds(length_factor * std::clamp(commits_per_window / commit_rate_,
                                                 min_measure_seconds, max_measure_seconds)));
}

}  // namespace interlock::tuner
