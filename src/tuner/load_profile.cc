#include "tuner/load_profile.h"

#include <algorithm>
#include <cmath>

namespace interlock::tuner {
namespace {

constexpr double max_similar_ratio = 1.5;
constexpr double max_timeouts_per_commit = 20;
constexpr double ageing_rate = 0.4;
constexpr double max_ageing_exponent = 10;

constexpr double min_settle_seconds = 0.4;
constexpr double max_settle_seconds = 2;
constexpr double commits_per_window = 2000;
constexpr double min_measure_seconds = 1;
constexpr double max_measure_seconds = 2;

struct Totals {
  void add_report(const proto::TrialReport& report) {
    for (const proto::WindowCounts* window : {&report.with_change(), &report.with_opposite()}) {
      commits += static_cast<double>(window->commits());
      lock_timeouts += static_cast<double>(window->lock_timeouts());
      committed_rounds += static_cast<double>(window->committed_rounds());
      in_flight_seconds += window->in_flight_seconds();
    }
  }

  double commits = 0;
  double lock_timeouts = 0;
  double committed_rounds = 0;
  double in_flight_seconds = 0;
};

std::uint64_t to_microseconds(double seconds) { return static_cast<std::uint64_t>(seconds * 1e6); }

}  // namespace

void LoadProfile::record_trial(const proto::TrialPlan& plan, const TrialReports& reports,
                               SiteId site) {
  Totals own;
  own.add_report(reports.at(site));
  if (own.commits > 0) rounds_per_commit_ = own.committed_rounds / own.commits;

  Totals all;
  for (const auto& [source, report] : reports) all.add_report(report);
  const double timeouts_per_commit =
      std::min(own.lock_timeouts / (own.commits + 1), max_timeouts_per_commit);
  timeouts_per_commit_ = (timeouts_per_commit_ + timeouts_per_commit) / 2;
  latency_seconds_ = all.in_flight_seconds / (all.commits + 1);
  commit_rate_ = (all.commits + 1) / (2e-6 * static_cast<double>(plan.measure_us()));
}

bool LoadProfile::is_similar(double rounds_per_commit) const {
  if (rounds_per_commit == 0 || rounds_per_commit_ == 0) return true;
  return std::abs(std::log(rounds_per_commit / rounds_per_commit_)) < std::log(max_similar_ratio);
}

Duration LoadProfile::get_retry_backoff(Duration round_trip_time) const {
  const Duration unit = std::max<Duration>(round_trip_time / 5, 2ms);
  return from_milliseconds(to_milliseconds(unit) * (1 + timeouts_per_commit_));
}

double LoadProfile::get_ageing_factor(std::uint32_t retry_count) const {
  const double age = retry_count / (1 + timeouts_per_commit_);
  return std::exp(std::clamp(ageing_rate * (age - 1), 0.0, max_ageing_exponent));
}

void LoadProfile::choose_windows(proto::TrialPlan& plan, double typical_timeout_ms) const {
  // A wait keeps the timeout that it started with, so a long table takes that long to drain.
  double drain_seconds = typical_timeout_ms / 1000;
  if (latency_seconds_) drain_seconds = std::min(drain_seconds, *latency_seconds_);
  const double settle_seconds =
      std::clamp(latency_seconds_.value_or(0), min_settle_seconds, max_settle_seconds);
  plan.set_settle_us(to_microseconds(std::max(settle_seconds, drain_seconds)));
  plan.set_measure_us(to_microseconds(
      std::clamp(commits_per_window / commit_rate_, min_measure_seconds, max_measure_seconds)));
}

}  // namespace interlock::tuner
