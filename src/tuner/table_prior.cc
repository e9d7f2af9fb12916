#include "tuner/table_prior.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tuner/trial_score.h"

namespace interlock::tuner {
namespace {

constexpr TimeoutsMs congested_timeouts_ms = {300, 25, 25, 27, 30, 33, 37, 42, 48, 55};

// The shares of the in-flight time in retries between which the prior moves. Shorter timeouts
// raise the share themselves, so the first must be well above that of the main job at its peak, 2%.
constexpr double light_retry_share = 0.05;
constexpr double heavy_retry_share = 0.15;
// A few clients that conflict are no congestion.
constexpr double prior_in_flight_seconds = 30;

// The largest share of the distance to the prior that the table moves under a steady load.
constexpr double max_weight = 0.25;

}  // namespace

TablePrior::TablePrior(bool is_table_learned) {
  if (is_table_learned) return;
  congestion_ = 0;
  last_retry_share_ = 0;
}

TimeoutsMs TablePrior::update_table(const TimeoutsMs& table, const ReportTotals& totals,
                                    bool has_clear_gain, const SearchSpace& space) {
  const double share = totals.retry_seconds / (totals.in_flight_seconds + prior_in_flight_seconds);
  // A stall of one site fills one trial with retries too, so congestion must show in two.
  const double previous_share = std::exchange(last_retry_share_, share).value_or(share);
  const double retry_share =
      std::clamp(std::min(share, previous_share), light_retry_share, heavy_retry_share);
  const double congestion =
      std::log(retry_share / light_retry_share) / std::log(heavy_retry_share / light_retry_share);
  const double change = std::abs(congestion - congestion_.value_or(congestion));
  congestion_ = congestion;
  const TimeoutsMs prior =
      space.approach_median(default_timeouts_ms, {&congested_timeouts_ms, 1}, congestion);
  const bool is_light =
      congestion == 0 && totals.get_timeouts_per_commit() < light_timeouts_per_commit;
  // A gain is the difference of two windows, each with half of the counts.
  const double signal_share = compute_signal_share(2 * compute_window_score(totals).noise);
  const double weight = has_clear_gain ? 0 : max_weight * (is_light ? 1 : 1 - signal_share);
  return space.approach_median(table, {&prior, 1}, std::max(weight, change));
}

}  // namespace interlock::tuner
