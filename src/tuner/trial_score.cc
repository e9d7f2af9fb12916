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
constexpr double max_backlog_share = 0.9;
// From these shares of the time in flight, a load has a backlog, or is overloaded.
constexpr double min_backlog_share = 0.03;
constexpr double min_queued_share = 0.1;
// Halving the mean age of the running transactions counts as much as 3.5% more commits. That age is
// the ratio of the latency's first two moments, so the slowest transactions dominate it.
constexpr double tail_weight = 0.05;
// A tail that is 1.5 times as long, in units of the score.
constexpr double clear_tail_loss = 0.4 * tail_weight;
// With a larger standard error at the end of a trial, only chance could accept a step.
constexpr double max_step_noise = 0.04;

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

bool has_admission_queue(const LoadTotals& totals) {
  return totals.queued_seconds > min_queued_share * totals.in_flight_seconds;
}

// It is 0 for sites of cluster version 4, which report no ages.
double compute_tail_gain(const LoadTotals& before, const LoadTotals& after) {
  if (before.age_seconds == 0 || after.age_seconds == 0) return 0;
  const auto compute_mean_age = [](const LoadTotals& totals) {
    return totals.age_seconds / std::max(totals.in_flight_seconds - totals.queued_seconds, 1e-3);
  };
  return tail_weight * std::log(compute_mean_age(before) / compute_mean_age(after));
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

double compute_tolerated_loss(const Evidence& evidence, double noise, Duration elapsed,
                              const proto::TableChange& change) {
  // Admission keeps the queues short, so nothing adjusts slowly, and every lost commit is missed.
  if (evidence.is_overloaded) return min_gain + noise;
  // The default table may need the whole trial to undo the harm that the table has done, but a
  // tail that grows is harm of its own, which would outlast the trial.
  if (is_review(change))
    return (evidence.tail_gain < -clear_tail_loss ? 0 : large_gain) + clear_strength * noise;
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

  baseline.tail_drift = compute_tail_gain(first_half, second_half);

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

// No threshold applies, because the trends that passed one by chance would be overstated.
proto::Gain measure_decline_rate(const LoadHistory& history, TimePoint begin, TimePoint end) {
  const Duration half_duration = (end - begin) / 2;
  const SiteLoads first = history.sum_windows(begin, begin + half_duration);
  const SiteLoads second = history.sum_windows(begin + half_duration, end);
  if (first.empty() || second.empty()) return {};
  const double growth =
      compute_backlog_loss(sum_loads(second)) - compute_backlog_loss(sum_loads(first));
  // The length of a stationary queue varies by about its square root.
  const double in_flight_count = count_in_flight(second);
  const double backlog_share = -std::expm1(-compute_backlog_loss(sum_loads(first)));
  const double seconds = half_duration / 1.0s;
  return make_gain(growth / seconds,
                   backlog_share / in_flight_count / std::pow((1 - backlog_share) * seconds, 2));
}

bool has_backlog(const Baseline& baseline) {
  const LoadTotals totals = sum_loads(baseline.loads);
  return totals.backlog_seconds > min_backlog_share * totals.in_flight_seconds;
}

bool is_overloaded(const Baseline& baseline) {
  return has_admission_queue(sum_loads(baseline.loads));
}

bool can_resolve_step(const Baseline& baseline) {
  const LoadTotals totals = sum_loads(baseline.loads);
  return baseline.dispersion * compute_variance(totals, totals) < max_step_noise * max_step_noise;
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
  // A backlog is the tail, and the score has its effect already.
  const double tail_gain = has_backlog(baseline) ? 0 : compute_tail_gain(all_before, all_after);
  Evidence evidence{
      .score_gain = make_gain(gain_sum / weight_sum + tail_gain,
                              baseline.dispersion * variance_sum / (weight_sum * weight_sum) +
                                  baseline.tail_drift * baseline.tail_drift / 2),
      // Arrivals at a fixed offered rate vary as a Poisson process, however steady the score is.
      .commit_gain =
          make_gain(std::log(rate_after / rate_before),
                    std::max(baseline.dispersion, 1.0) * compute_variance(all_before, all_after)),
      .changed_share = changed_weight / weight_sum,
      .tail_gain = tail_gain,
      .has_backlog = has_backlog(baseline),
      .is_overloaded = has_admission_queue(all_before) || has_admission_queue(all_after)};
  // The length of the admission queue follows the offered load. Only its rate shows the table.
  if (evidence.is_overloaded) evidence.score_gain = evidence.commit_gain;
  return evidence;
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

void correct_for_backlog(Evidence& evidence, const Baseline& baseline, const SiteLoads& tried,
                         Duration interval) {
  const double seconds = interval / 1.0s;
  // A backlog that is gone in the trial may have been a stall, which any table would have outlived.
  // One that shrinks cannot gain more than it had cost.
  const double loss = std::clamp(baseline.decline_rate.value() * seconds,
                                 -compute_backlog_loss(sum_loads(baseline.loads)),
                                 2 * compute_backlog_loss(sum_loads(tried)));
  const double variance = std::pow(baseline.decline_rate.noise() * seconds, 2);
  for (proto::Gain* gain : {&evidence.score_gain, &evidence.commit_gain})
    *gain = make_gain(gain->value() + loss, gain->noise() * gain->noise() + variance);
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
  if (gain < -compute_tolerated_loss(evidence, noise, elapsed, change)) return Trial::REJECTED;
  if (elapsed < max_trial_duration) return Trial::RUNNING;

  // The queue of a saturated row moves the score by more than any table does. In that state the
  // short table was never measurably worse than the default one, so it wins in case of doubt.
  if (evidence.has_backlog && change.shape() == proto::TableChange::SHORT_TABLE && gain > -noise)
    return Trial::ACCEPTED;
  if (evidence.has_backlog && change.shape() == proto::TableChange::DEFAULT_TABLE && gain < noise)
    return gain < 0 ? Trial::REJECTED : Trial::INCONCLUSIVE;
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
