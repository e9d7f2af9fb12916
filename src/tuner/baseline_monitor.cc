#include "tuner/baseline_monitor.h"

#include <algorithm>
#include <utility>

#include "tuner/trial_score.h"

namespace interlock::tuner {
namespace {

using Change = proto::TableChange;

constexpr Duration period_duration = 15s;
// Nearer tables differ by less than the two windows of an ordinary trial.
constexpr double min_baseline_distance = 0.3;
// The best of many periods owes a few percent to chance.
constexpr double tolerated_loss_to_best = 0.06;
// The score also falls while a queue builds or the load rises. So after each comparison that the
// baseline loses, the next one is twice as long away.
constexpr Duration first_interval = 30s;
// If the default table commits a third less, a comparison at this interval costs 0.4%.
constexpr Duration max_interval = 600s;

}  // namespace

void BaselineMonitor::record_trial(const TrialReports& reports, Duration duration,
                                   const TimeoutsMs& table, const SearchSpace& space) {
  ReportTotals trial;
  for (const auto& [site, report] : reports) {
    for (ReportTotals* totals : {&trial, &period_.totals}) {
      totals->add_report(report);
      totals->add_window(report.while_settling());
    }
  }
  default_score_age_ += duration;
  time_since_comparison_ += duration;
  if (space.compute_distance(table, default_timeouts_ms) < min_baseline_distance) {
    default_score_ = compute_window_score(trial).value;
    default_advantage_.reset();
    default_score_age_ = {};
  }

  if (period_.duration == 0s) period_.first_table = table;
  period_.duration += duration;
  if (period_.duration < period_duration) return;
  const Period period = std::exchange(period_, {});
  last_score_ = compute_window_score(period.totals).value;
  if (default_advantage_) default_score_ = *last_score_ + *std::exchange(default_advantage_, {});
  if (!best_ || *last_score_ > best_->score ||
      space.compute_distance(table, best_->table) < min_baseline_distance / 2) {
    best_ = {space.approach_median(period.first_table, {&table, 1}, 0.5), *last_score_};
  }
}

void BaselineMonitor::record_comparison(Baseline baseline, double advantage) {
  period_ = {};
  last_score_.reset();
  time_since_comparison_ = {};
  lost_comparison_count_ = advantage < 0 ? std::min(lost_comparison_count_ + 1, 8) : 0;
  if (baseline == Change::BEST_TABLE) {
    best_.reset();
    return;
  }
  default_advantage_ = advantage;
  default_score_age_ = {};
}

std::optional<BaselineMonitor::Baseline> BaselineMonitor::find_due_baseline(
    const TimeoutsMs& table, const SearchSpace& space) const {
  const auto is_distant = [&](const TimeoutsMs& baseline) {
    return space.compute_distance(table, baseline) >= min_baseline_distance;
  };
  const bool is_interval_over =
      time_since_comparison_ >=
      std::min(first_interval * (1 << lost_comparison_count_), max_interval);
  if (!default_advantage_ && is_distant(default_timeouts_ms)) {
    const bool may_be_better = is_interval_over && last_score_ && default_score_ > last_score_;
    if (!default_score_ || may_be_better || default_score_age_ >= max_interval) {
      return Change::DEFAULT_TABLE;
    }
  }
  if (is_interval_over && best_ && last_score_ &&
      best_->score > *last_score_ + tolerated_loss_to_best && is_distant(best_->table)) {
    return Change::BEST_TABLE;
  }
  return std::nullopt;
}

std::optional<TimeoutsMs> BaselineMonitor::find_table(Baseline baseline) const {
  if (baseline == Change::DEFAULT_TABLE) return default_timeouts_ms;
  return best_ ? std::optional(best_->table) : std::nullopt;
}

}  // namespace interlock::tuner
