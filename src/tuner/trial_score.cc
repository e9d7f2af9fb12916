#include "tuner/trial_score.h"

#include <algorithm>
#include <cmath>

namespace interlock::tuner {
namespace {

// Added to each count, so that a window without commits has a finite logarithm.
constexpr double prior_commit_count = 2;
// A site's weight is its slowdown to this power. Solo trials balance the sites, so there a site
// that is 12% slower weighs twice as much. In joint trials such uneven weights would only add
// noise.
constexpr double solo_fairness_exponent = 6;
constexpr double joint_fairness_exponent = 2;
constexpr double max_slowdown = 1.5;

double get_in_flight_seconds(const proto::TrialReport& report) {
  return report.with_change().in_flight_seconds() + report.with_opposite().in_flight_seconds();
}

double get_round_count(const proto::TrialReport& report) {
  return static_cast<double>(report.with_change().committed_rounds() +
                             report.with_opposite().committed_rounds()) +
         prior_commit_count;
}

Gain compute_gain(const proto::TrialReport& report) {
  const proto::WindowCounts& first = report.with_change();
  const proto::WindowCounts& second = report.with_opposite();
  if (first.in_flight_seconds() <= 0 || second.in_flight_seconds() <= 0) return {0, 1};
  const double first_count = static_cast<double>(first.commits()) + prior_commit_count;
  const double second_count = static_cast<double>(second.commits()) + prior_commit_count;
  return {.value = std::log(first_count / first.in_flight_seconds()) -
                   std::log(second_count / second.in_flight_seconds()),
          .noise = std::sqrt(1 / first_count + 1 / second_count)};
}

}  // namespace

TrialScore compute_score(const TrialReports& reports, SiteId site) {
  double in_flight_seconds = 0;
  double round_count = 0;
  double commit_count = 0;
  double timeout_count = 0;
  for (const auto& [source, report] : reports) {
    in_flight_seconds += get_in_flight_seconds(report);
    round_count += get_round_count(report);
    for (const proto::WindowCounts* window : {&report.with_change(), &report.with_opposite()}) {
      commit_count += static_cast<double>(window->commits());
      timeout_count += static_cast<double>(window->lock_timeouts());
    }
  }
  const proto::TrialReport& own_report = reports.at(site);
  TrialScore score{.own = compute_gain(own_report)};
  score.timeouts_per_commit = timeout_count / (commit_count + 1);
  if (in_flight_seconds <= 0) return score;

  const double fairness_exponent =
      own_report.is_joint() ? joint_fairness_exponent : solo_fairness_exponent;
  double own_weight = 0;
  double changed_weight = 0;
  double weighted_gain = 0;
  double weighted_variance = 0;
  for (const auto& [source, report] : reports) {
    const double seconds = get_in_flight_seconds(report);
    const double slowdown = seconds / get_round_count(report) / (in_flight_seconds / round_count);
    const double weight =
        seconds * std::pow(std::clamp(slowdown, 1 / max_slowdown, max_slowdown), fairness_exponent);
    const Gain gain = compute_gain(report);
    weighted_gain += weight * gain.value;
    weighted_variance += std::pow(weight * gain.noise, 2);
    if (source == site) own_weight = weight;
    if (source == site || (own_report.is_joint() && report.is_joint())) changed_weight += weight;
  }
  if (!(changed_weight > 0)) return score;
  score.neighbour_gain = own_weight > 0 ? weighted_gain / own_weight - score.own.value : 0;
  score.total = {weighted_gain / changed_weight, std::sqrt(weighted_variance) / changed_weight};
  return score;
}

std::string_view get_verdict(const TrialScore& score, Gain decisive_gain) {
  if (decisive_gain.value > 0) return score.own.value < 0 ? "accepted as helpful" : "accepted";
  return score.own.value > 0 ? "rejected as selfish" : "rejected";
}

}  // namespace interlock::tuner
