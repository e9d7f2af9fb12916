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
// Of the transactions in flight. Less growth of the backlog is no decline.
constexpr double min_backlog_growth = 0.01;
constexpr double max_backlog_share = 0.9;

constexpr double min_settle_seconds = 0.4;
constexpr double max_settle_seconds = 2;

// A smaller gain may be a drift of the load, however many commits show it.
constexpr double min_gain = 0.02;
// By how much a whole table must win, and a table must beat the candidate of a review.
constexpr double min_table_gain = 0.01;
// Only a larger difference keeps a table without the full duration of a trial.
constexpr double large_gain = 0.1;
// What a whole table may lose at the start of its trial.
constexpr double max_transient_loss = 0.2;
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

// Returns by how much the backlog lowers the score.
double compute_backlog_loss(const LoadTotals& totals) {
  return -std::log1p(
      -std::min(totals.backlog_seconds / totals.in_flight_seconds, max_backlog_share));
}

// Without the backlog: rank orders it whatever the tables are, and chance spreads it over the
// sites.
double compute_slowdown(const LoadTotals& own, const LoadTotals& peers) {
  const auto compute_round_time = [](const LoadTotals& totals) {
    return totals.in_flight_seconds * std::exp(-compute_backlog_loss(totals)) /
           (totals.committed_rounds + 1);
  };
  return compute_round_time(own) / compute_round_time(peers);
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
  return remaining_share * max_transient_loss + clear_strength * noise;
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

  double chi_square = 0;
  int bin_count = 0;
  for (; end - dispersion_bin_duration >= begin; end -= dispersion_bin_duration, ++bin_count) {
    // By each site's own rate, because a bin need not have equally many windows of every site.
    const SiteLoads bin = history.sum_windows(end - dispersion_bin_duration, end, only_site);
    double expected_count = 0;
    for (const auto& [site, totals] : bin) {
      expected_count += std::exp(compute_score(baseline.loads.at(site))) * totals.in_flight_seconds;
    }
    chi_square +=
        std::pow(sum_loads(bin).get_smoothed_commits() - expected_count, 2) / (expected_count + 1);
  }
  baseline.dispersion =
      (chi_square + prior_bin_count) / (std::max(bin_count - 1, 0) + prior_bin_count);
  return baseline;
}

double measure_decline_rate(const LoadHistory& history, TimePoint begin, TimePoint end) {
  const Duration half_duration = (end - begin) / 2;
  const SiteLoads first = history.sum_windows(begin, begin + half_duration);
  const SiteLoads second = history.sum_windows(begin + half_duration, end);
  if (first.empty() || second.empty()) return 0;
  const double growth =
      compute_backlog_loss(sum_loads(second)) - compute_backlog_loss(sum_loads(first));
  // The length of a stationary queue varies by about its square root.
  const double in_flight_count = count_in_flight(second);
  const double backlog_share = -std::expm1(-compute_backlog_loss(sum_loads(first)));
  const double noise = std::sqrt(backlog_share / in_flight_count) / (1 - backlog_share);
  return growth > min_backlog_growth + noise ? growth / (half_duration / 1.0s) : 0;
}

// A mean over the commits would ignore the slow sites, so each site counts by its clients.
Duration compute_settle_duration(const Baseline& baseline) {
  double latency_seconds = 0;
  const double in_flight_count = count_in_flight(baseline.loads);
  for (const auto& [site, totals] : baseline.loads) {
    const double weight = totals.in_flight_seconds / totals.seconds / in_flight_count;
    latency_seconds += weight * totals.in_flight_seconds / (totals.commits + 1);
  }
  return window_duration + from_milliseconds(1000 * std::clamp(latency_seconds, min_settle_seconds,
                                                               max_settle_seconds));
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

void correct_for_decline(Evidence& evidence, const Baseline& baseline, const SiteLoads& tried,
                         Duration interval) {
  // A backlog that is gone in the trial may have been a stall, which any table would have outlived.
  const double loss = std::min<double>(baseline.decline_rate * (interval / 1.0s),
                                       2 * compute_backlog_loss(sum_loads(tried)));
  for (proto::Gain* gain : {&evidence.score_gain, &evidence.commit_gain}) {
    gain->set_value(gain->value() + loss);
  }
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

Trial::Outcome decide_own_outcome(const Evidence& evidence, Duration elapsed,
                                  const proto::TableChange& change) {
  const Trial::Outcome outcome = decide_outcome(evidence, elapsed, change);
  if (outcome != Trial::RUNNING ||
      std::abs(evidence.score_gain.value()) < evidence.score_gain.noise())
    return outcome;
  return evidence.score_gain.value() > 0 ? Trial::ACCEPTED : Trial::REJECTED;
}

bool is_disadvantaged(const LoadTotals& own, const LoadTotals& peers) {
  return compute_slowdown(own, peers) > tolerated_slowdown + 1 / std::sqrt(own.commits + 1) &&
         own.get_timeouts_per_commit() > peers.get_timeouts_per_commit();
}

}  // namespace interlock::tuner
