#pragma once

#include <optional>

#include "tuner/report_totals.h"
#include "tuner/search_space.h"

namespace interlock::tuner {

// With fewer, most tables do equally well.
inline constexpr double light_timeouts_per_commit = 0.05;

// The table to use where trials give no evidence. Without it the search would drift, both when most
// tables do equally well and when a few saturated rows make every trial noise.
//
// While retries are rare it is the default table, whose waits usually end in a grant. As they take
// more of the clients' time it moves to short timeouts, which keep a blocked transaction from
// blocking others. journal/learner.md compares the two on many workloads.
class TablePrior {
 public:
  // If `is_table_learned`, the table already suits the load that the first trial will show.
  explicit TablePrior(bool is_table_learned);

  // Takes the counts of a trial, and returns `table` moved towards the prior: as far as the load
  // has changed since the last trial, and otherwise the further the noisier the trial was, unless
  // the trial had a clear gain.
  TimeoutsMs update_table(const TimeoutsMs& table, const ReportTotals& totals, bool has_clear_gain,
                          const SearchSpace& space);

 private:
  std::optional<double> congestion_;  // From 0, for the default table, to 1.
  std::optional<double> last_retry_share_;
};

}  // namespace interlock::tuner
