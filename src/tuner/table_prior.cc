#include "tuner/table_prior.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace interlock::tuner {
namespace {

constexpr TimeoutsMs congested_timeouts_ms = {1000, 15, 15, 16, 18, 21, 25, 30, 37, 45};

// The shares of the in-flight time in retries between which the prior moves.
constexpr double light_retry_share = 0.03;
constexpr double heavy_retry_share = 0.12;
// A few clients that conflict are no congestion.
constexpr double prior_in_flight_seconds = 30;

// The share of the distance to the prior that the table moves after each trial.
constexpr double light_weight = 0.25;
constexpr double heavy_weight = 0.08;

}  // namespace

TablePrior::TablePrior(bool is_table_learned) {
  if (!is_table_learned) congestion_ = 0;
}

TimeoutsMs TablePrior::update_table(const TimeoutsMs& table, const ReportTotals& totals,
                                    const SearchSpace& space) {
  const double retry_share =
      std::clamp(totals.retry_seconds / (totals.in_flight_seconds + prior_in_flight_seconds),
                 light_retry_share, heavy_retry_share);
  const double congestion =
      std::log(retry_share / light_retry_share) / std::log(heavy_retry_share / light_retry_share);
  const double change = std::abs(congestion - congestion_.value_or(congestion));
  congestion_ = congestion;
  const TimeoutsMs prior =
      space.approach_median(default_timeouts_ms, {&congested_timeouts_ms, 1}, congestion);
  return space.approach_median(table, {&prior, 1},
                               std::max(std::lerp(light_weight, heavy_weight, congestion), change));
}

}  // namespace interlock::tuner
