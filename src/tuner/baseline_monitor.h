#pragma once

#include <optional>

#include "base/time.h"
#include "proto/tuner.pb.h"
#include "tuner/report_totals.h"
#include "tuner/search_space.h"

namespace interlock::tuner {

// Guards against harm that no single trial shows. It scores the table over periods of several
// trials, and remembers the scores of two baselines: the default table and the best one seen.
// Scores from different times may differ because the load did, so they only decide when a baseline
// is worth a direct comparison. That keeps comparisons rare while the table is clearly better,
// which is when they cost most.
class BaselineMonitor {
 public:
  using Baseline = proto::TableChange::Shape;  // DEFAULT_TABLE or BEST_TABLE.

  // Takes a valid trial around `table`, which lasted `duration`.
  void record_trial(const TrialReports& reports, Duration duration, const TimeoutsMs& table,
                    const SearchSpace& space);
  // Takes a comparison in which the baseline's score exceeded the table's by `advantage`.
  void record_comparison(Baseline baseline, double advantage);

  // Returns the baseline with which `table` is due to be compared, if any.
  std::optional<Baseline> find_due_baseline(const TimeoutsMs& table,
                                            const SearchSpace& space) const;
  // Returns nullopt if no period has ended since the last comparison with the best table.
  std::optional<TimeoutsMs> find_table(Baseline baseline) const;

 private:
  struct ScoredTable {
    TimeoutsMs table;
    double score;
  };

  struct Period {
    ReportTotals totals;
    Duration duration{};
    TimeoutsMs first_table{};
  };

  Period period_;
  std::optional<double> last_score_;  // Of the last period since the last comparison.
  std::optional<ScoredTable> best_;
  // Either the default table's own score, or until the next period ends, its advantage.
  std::optional<double> default_score_;
  std::optional<double> default_advantage_;
  Duration default_score_age_{};
  Duration time_since_comparison_{};
  int lost_comparison_count_ = 0;  // In a row.
};

}  // namespace interlock::tuner
