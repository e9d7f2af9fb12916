#pragma once

#include <optional>
#include <set>

#include "base/ids.h"
#include "base/time.h"
#include "proto/tuner.pb.h"
#include "tuner/load_history.h"

// The statistics of a trial, as pure functions. A trial runs a candidate table without a break, and
// compares it with the time before, in which the table had reached its steady state. Alternating
// short windows would hide every effect that accumulates, such as a queue that grows.
namespace interlock::tuner {

inline constexpr Duration max_trial_duration = 20s;

// Returns the logarithm of the commits per second of in-flight time. That is the throughput of
// clients in a closed loop, and the inverse latency at a fixed offered rate.
double compute_score(const LoadTotals& totals);

// The load under the table, just before a trial.
struct Baseline {
  SiteLoads loads;
  // The variance of the commit counts, as a multiple of a Poisson process's. Commits on a saturated
  // row come in bursts, and so do those of a busy machine.
  double dispersion = 1;
  bool is_steady = false;  // Its two halves have about the same score.
  // By how much the score falls each second because the backlog grows. It is negative if that
  // shrinks.
  proto::Gain decline_rate;
  double tail_drift = 0;  // The tail's part of the score, as a gain of the second half.
};

// The dispersion and the steadiness are those of `only_site`, or of all sites together.
Baseline measure_baseline(const LoadHistory& history, TimePoint begin, TimePoint end,
                          std::optional<SiteId> only_site);

// Returns Baseline::decline_rate for an interval under one table.
proto::Gain measure_decline_rate(const LoadHistory& history, TimePoint begin, TimePoint end);

// Returns the time after the start of a trial in which transactions of the previous table end.
Duration compute_settle_duration(const Baseline& baseline);

// Returns whether a part of the transactions is queued on saturated rows.
bool has_backlog(const Baseline& baseline);
// Returns whether a part of the transactions waits for admission.
bool is_overloaded(const Baseline& baseline);
// Returns whether a trial against `baseline` would be precise enough to accept a step.
bool can_resolve_step(const Baseline& baseline);

struct Objective {
  std::set<SiteId> changed_sites;  // They run the candidate.
  // Among these, a site that is slower than the others weighs more.
  std::set<SiteId> balanced_sites;
};

struct Evidence {
  proto::Gain score_gain;      // The mean over the sites, weighted by their transactions in flight.
  proto::Gain commit_gain;     // Of their commits per second in all.
  double changed_share = 0;    // Of the weight.
  double tail_gain = 0;        // The part of `score_gain` that is due to the slowest transactions.
  bool has_backlog = false;    // Before the trial.
  bool is_overloaded = false;  // Before the trial or in it.
};

// The coordination bias: every site's throughput counts, whichever sites changed. Returns nullopt
// unless a changed site had transactions both before and in the trial.
std::optional<Evidence> compare_loads(const Baseline& baseline, const SiteLoads& tried,
                                      const Objective& objective);

// Without the bias. Selfish sites do not take turns, so `site` uses the others as a control group:
// it takes whatever happens to them for a change of the load, and not for its own effect.
std::optional<Evidence> compare_own_loads(const Baseline& baseline, SiteLoads tried, SiteId site);

// Makes `evidence` relative to where the backlog's trend would have led, `interval` after the
// middle of the baseline.
void correct_for_backlog(Evidence& evidence, const Baseline& baseline, const SiteLoads& tried,
                         Duration interval);

// A sequential test, after `elapsed` of a trial of `change`.
proto::Trial::Outcome decide_outcome(const Evidence& evidence, Duration elapsed,
                                     const proto::TableChange& change);

// As decide_outcome(), for a selfish site, which takes a gain as soon as one is likely.
proto::Trial::Outcome decide_own_outcome(const Evidence& evidence, Duration elapsed,
                                         const proto::TableChange& change);

// Returns whether `own` is clearly slower than `peers` and also needs more attempts. Longer
// timeouts do not help a site that is slow from distance or think time.
bool is_disadvantaged(const LoadTotals& own, const LoadTotals& peers);

}  // namespace interlock::tuner
