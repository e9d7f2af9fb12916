#include "tuner/trial_score.h"

#include <algorithm>
#include <cmath>

#include "tuner/search_space.h"

// journal/tuner_trials.md has the measurements behind these constants.
namespace interlock::tuner {
namespace {

using proto::Trial;

constexpr Duration dispersion_bin_duration = 3 * window_duration;
constexpr double prior_bin_count = 2;  // With a dispersion of 1.
constexpr double max_baseline_drift = 0.1;

// A smaller gain may be a drift of the load, however many commits show it.
constexpr double min_gain = 0.02;
// By how much a whole table must win, and a table must beat the candidate of a review.
constexpr double min_table_gain = 0.01;
// Only a larger difference keeps a table without the full duration of a trial.
constexpr double large_gain = 0.1;
// In standard errors.
constexpr double clear_strength = 2;
constexpr double early_acceptance_strength = 3;
// From then on, a step that is behind at all has lost.
constexpr Duration futility_time = 12s;

// A balanced site's weight is its slowdown to this power: twice as much if it is 7% slower.
constexpr double fairness_exponent = 10;
constexpr double max_slowdown = 1.25;
// Sites with equal load differ by up to this factor from their round trips.
constexpr double tolerated_slowdown = 1.1;

double compute_slowdown(const LoadTotals& own, const LoadTotals& peers) {
  return own.in_flight_seconds / (own.committed_rounds + 1) /
         (peers.in_flight_seconds / (peers.committed_rounds + 1));
}

// Returns the variance of the logarithm of the ratio of two Poisson counts.
double compute_variance(const LoadTotals& first, const LoadTotals& second) {
  return 1 / first.get_smoothed_commits() + 1 / second.get_smoothed_commits();
}

proto::Gain make_gain(double value, double variance) {
  proto::Gain gain;
  gain.set_value(value);
  gain.set_noise(std::sqrt(variance));
  return gain;
}

double compute_fairness_weight(SiteId site, const SiteLoads& before, const SiteLoads& tried,
                               const std::set<SiteId>& balanced_sites) {
  if (!balanced_sites.contains(site)) return 1;
  // Both intervals count alike, so that a change and its reverse have the same weights.
  double product = 1;
  for (SiteLoads loads : {before, tried}) {
    std::erase_if(loads, [&](const auto& entry) { return !balanced_sites.contains(entry.first); });
    product *= compute_slowdown(loads.at(site), sum_loads(loads));
  }
  return std::pow(std::clamp(std::sqrt(product), 1.0, max_slowdown), fairness_exponent);
}

double compute_tolerated_loss(double noise, Duration elapsed, const proto::TableChange& change) {
  // The default table may need the whole trial to undo the harm that the table has done.
  if (is_review(change)) return large_gain + clear_strength * noise;
  const double remaining_share = std::max(1 - elapsed / (1.0 * futility_time), 0.0);
  if (is_search_step(change)) return remaining_share * clear_strength * noise;
  // A whole table, even a better one, loses at first while the queues adjust.
  return remaining_share * large_gain + clear_strength * noise;
}

}  // namespace

double compute_score(const LoadTotals& totals) {
  return std::log(totals.get_smoothed_commits() / totals.in_flight_seconds);
}

Baseline measure_baseline(const LoadHistory& history, TimePoint begin, TimePoint end,
                          std::optional<SiteId> only_site) {
  const auto sum_interval = [&](TimePoint first, TimePoint last) {
    return sum_loads(history.sum_windows(first, last, only_site));
  };
  Baseline baseline{history.sum_windows(begin, end)};
  const TimePoint middle = begin + (end - begin) / 2;
  const LoadTotals first_half = sum_interval(begin, middle);
  const LoadTotals second_half = sum_interval(middle, end);
  if (first_half.seconds == 0 || second_half.seconds == 0) return baseline;
  baseline.is_steady =
      std::abs(compute_score(first_half) - compute_score(second_half)) <
      max_baseline_drift + 2 * std::sqrt(compute_variance(first_half, second_half));

  const double commit_rate = std::exp(compute_score(sum_interval(begin, end)));
  double chi_square = 0;
  int bin_count = 0;
  for (; end - dispersion_bin_duration >= begin; end -= dispersion_bin_duration, ++bin_count) {
    const LoadTotals bin = sum_interval(end - dispersion_bin_duration, end);
    const double expected_count = commit_rate * bin.in_flight_seconds;
    chi_square += std::pow(bin.get_smoothed_commits() - expected_count, 2) / (expected_count + 1);
  }
  baseline.dispersion =
      (chi_square + prior_bin_count) / (std::max(bin_count - 1, 0) + prior_bin_count);
  return baseline;
}

std::optional<Evidence> compare_loads(const Baseline& baseline, const SiteLoads& tried,
                                      const Objective& objective) {
  double weight_sum = 0;
  double changed_weight = 0;
  double gain_sum = 0;
  double variance_sum = 0;
  double rate_before = 0;
  double rate_after = 0;
  LoadTotals all_before;
  LoadTotals all_after;
  for (const auto& [site, before] : baseline.loads) {
    if (!tried.contains(site)) continue;
    const LoadTotals& after = tried.at(site);
    const double weight =
        before.in_flight_seconds / before.seconds *
        compute_fairness_weight(site, baseline.loads, tried, objective.balanced_sites);
    weight_sum += weight;
    if (objective.changed_sites.contains(site)) changed_weight += weight;
    gain_sum += weight * (compute_score(after) - compute_score(before));
    variance_sum += weight * weight * compute_variance(before, after);
    rate_before += before.get_smoothed_commits() / before.seconds;
    rate_after += after.get_smoothed_commits() / after.seconds;
    all_before += before;
    all_after += after;
  }
  if (changed_weight == 0 || all_before.commits + all_after.commits == 0) return std::nullopt;
  return Evidence{
      make_gain(gain_sum / weight_sum,
                baseline.dispersion * variance_sum / (weight_sum * weight_sum)),
      // Arrivals at a fixed offered rate vary as a Poisson process, however steady the score is.
      make_gain(std::log(rate_after / rate_before),
                std::max(baseline.dispersion, 1.0) * compute_variance(all_before, all_after)),
      changed_weight / weight_sum};
}

std::optional<Evidence> compare_own_loads(const Baseline& baseline, SiteLoads tried, SiteId site) {
  SiteLoads own;
  own.insert(tried.extract(site));
  std::optional<Evidence> evidence = compare_loads(baseline, own, {{site}});
  if (!evidence || tried.empty()) return evidence;
  if (const auto control = compare_loads(baseline, tried, {{tried.begin()->first}})) {
    evidence->score_gain.set_value(evidence->score_gain.value() - control->score_gain.value());
  }
  return evidence;
}

Trial::Outcome decide_outcome(const Evidence& evidence, Duration elapsed,
                              const proto::TableChange& change) {
  // As if the whole effect fell on the sites that changed.
  const double gain = evidence.score_gain.value() / evidence.changed_share;
  const double noise = evidence.score_gain.noise() / evidence.changed_share;
  // The commits can contradict the score: the load may have changed, and the score rewards aborting
  // the slow transactions of clients that never retry.
  const proto::Gain& commit_gain = evidence.commit_gain;
  if (commit_gain.value() * gain < 0 &&
      std::abs(commit_gain.value()) > min_gain + clear_strength * commit_gain.noise()) {
    return is_review(change) && commit_gain.value() > 0 ? Trial::RESTORED : Trial::INCONCLUSIVE;
  }
  if (gain > large_gain + early_acceptance_strength * noise) return Trial::ACCEPTED;
  if (gain < -compute_tolerated_loss(noise, elapsed, change)) return Trial::REJECTED;
  if (elapsed < max_trial_duration) return Trial::RUNNING;

  // Steps that chance accepts would add up. Whole tables cannot, so there the estimate decides.
  if (gain >
      (is_search_step(change) ? std::max(min_gain, clear_strength * noise) : min_table_gain)) {
    return Trial::ACCEPTED;
  }
  if (is_review(change) && gain > -min_table_gain) return Trial::RESTORED;
  return gain < 0 ? Trial::REJECTED : Trial::INCONCLUSIVE;
}

bool is_disadvantaged(const LoadTotals& own, const LoadTotals& peers) {
  return compute_slowdown(own, peers) > tolerated_slowdown + 1 / std::sqrt(own.commits + 1) &&
         own.get_timeouts_per_commit() > peers.get_timeouts_per_commit();
}

}  // namespace interlock::tuner
