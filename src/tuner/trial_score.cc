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
// Sites with equal load differ by up to this factor from noise and from their round trips.
constexpr double tolerated_slowdown = 1.1;

bool is_similar(const proto::TrialReport& first, const proto::TrialReport& second) {
  return have_similar_transactions(first.rounds_per_commit(), second.rounds_per_commit());
}

// Only similar sites are compared. A round of a one-batch transaction carries all its lock waits,
// so equal time per round would favour it over a transaction with one row per round.
double compute_slowdown(const TrialReports& reports, const proto::TrialReport& report) {
  ReportTotals peers;
  for (const auto& [source, other] : reports) {
    if (is_similar(report, other)) peers.add_report(other);
  }
  if (peers.in_flight_seconds <= 0) return 1;
  return std::clamp(ReportTotals(report).get_seconds_per_round() / peers.get_seconds_per_round(),
                    1 / max_slowdown, max_slowdown);
}

Gain compute_gain(const proto::TrialReport& report) {
  const ReportTotals first(report.with_change());
  const ReportTotals second(report.with_opposite());
  if (first.in_flight_seconds <= 0 || second.in_flight_seconds <= 0) return {0, 1};
  const Gain first_score = compute_window_score(first);
  const Gain second_score = compute_window_score(second);
  return {first_score.value - second_score.value,
          std::hypot(first_score.noise, second_score.noise)};
}

// Commits on a saturated row come in bursts, so a gain can vary far more than its counts suggest.
// Returns how much more the gains of the sites that tried one change vary, and at least 1.
double compute_noise_factor(const TrialReports& reports) {
  double precision_sum = 0;
  double gain_sum = 0;
  double square_sum = 0;
  int site_count = 0;
  for (const auto& [source, report] : reports) {
    if (!report.is_joint()) continue;
    const Gain gain = compute_gain(report);
    const double precision = std::pow(gain.noise, -2);
    precision_sum += precision;
    gain_sum += precision * gain.value;
    square_sum += precision * gain.value * gain.value;
    ++site_count;
  }
  if (site_count < 2) return 1;
  const double chi_square = square_sum - gain_sum * gain_sum / precision_sum;
  return std::sqrt(std::max(chi_square / (site_count - 1), 1.0));
}

}  // namespace

Gain compute_window_score(const ReportTotals& totals) {
  if (totals.in_flight_seconds <= 0) return {0, 1};
  const double commit_count = totals.commits + prior_commit_count;
  const double backlog_growth =
      std::max(1 - totals.latency_seconds / totals.in_flight_seconds, -1.0);
  const double latency_variance = std::max(
      totals.squared_latency_seconds - std::pow(totals.latency_seconds, 2) / commit_count, 0.0);
  return {.value = std::log(commit_count / totals.in_flight_seconds) - backlog_growth,
          .noise = std::sqrt(1 / commit_count +
                             latency_variance / std::pow(totals.in_flight_seconds, 2))};
}

TrialScore compute_score(const TrialReports& reports, SiteId site) {
  ReportTotals all;
  for (const auto& [source, report] : reports) all.add_report(report);
  const proto::TrialReport& own_report = reports.at(site);
  TrialScore score{.own = compute_gain(own_report)};
  score.timeouts_per_commit = all.get_timeouts_per_commit();
  if (all.in_flight_seconds <= 0) return score;

  const double fairness_exponent =
      own_report.is_joint() ? joint_fairness_exponent : solo_fairness_exponent;
  double own_weight = 0;
  double changed_weight = 0;
  double weighted_gain = 0;
  double weighted_variance = 0;
  for (const auto& [source, report] : reports) {
    const double weight = ReportTotals(report).in_flight_seconds *
                          std::pow(compute_slowdown(reports, report), fairness_exponent);
    const Gain gain = compute_gain(report);
    weighted_gain += weight * gain.value;
    weighted_variance += std::pow(weight * gain.noise, 2);
    if (source == site) own_weight = weight;
    if (source == site || (own_report.is_joint() && report.is_joint())) changed_weight += weight;
  }
  if (!(changed_weight > 0)) return score;
  score.neighbour_gain = own_weight > 0 ? weighted_gain / own_weight - score.own.value : 0;
  score.total = {weighted_gain / changed_weight, std::sqrt(weighted_variance) / changed_weight};
  if (own_report.is_joint()) score.total.noise *= compute_noise_factor(reports);
  return score;
}

double compute_disadvantage(const TrialReports& reports, SiteId site) {
  const proto::TrialReport& own_report = reports.at(site);
  ReportTotals peers;
  for (const auto& [source, report] : reports) {
    // Matching a selfish or pinned site's timeouts would cost every site.
    if (!report.timeouts_ms().empty() && is_similar(own_report, report)) peers.add_report(report);
  }
  if (peers.in_flight_seconds <= 0) return 0;
  const ReportTotals own(own_report);
  const double slowdown =
      std::min(own.get_seconds_per_round() / peers.get_seconds_per_round(), max_slowdown);
  const double attempt_ratio =
      (1 + own.get_timeouts_per_commit()) / (1 + peers.get_timeouts_per_commit());
  return std::log(std::max(1.0, std::min(slowdown / tolerated_slowdown, attempt_ratio)));
}

std::string_view get_verdict(const TrialScore& score, Gain decisive_gain) {
  if (decisive_gain.value > 0) return score.own.value < 0 ? "accepted as helpful" : "accepted";
  return score.own.value > 0 ? "rejected as selfish" : "rejected";
}

}  // namespace interlock::tuner
