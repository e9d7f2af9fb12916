#include "tuner/table_prior.h"

#include <gtest/gtest.h>

namespace interlock::tuner {
namespace {

TEST(TablePriorTest, OnlyLastingCongestionShortensTheTable) {
  TablePrior prior(/*is_table_learned=*/false);
  TimeoutsMs table = default_timeouts_ms;
  const auto run_trial = [&](double retry_share) {
    ReportTotals totals;
    totals.commits = 10'000;
    totals.in_flight_seconds = 3000;
    totals.retry_seconds = retry_share * totals.in_flight_seconds;
    table = prior.update_table(table, totals, /*has_clear_gain=*/false, SearchSpace(100ms));
    return table[5];
  };
  for (const double retry_share : {0.5, 0.02, 0.04, 0.5}) {
    EXPECT_NEAR(run_trial(retry_share), default_timeouts_ms[5], 1e-6);
  }
  EXPECT_LT(run_trial(0.5), 50);
  EXPECT_NEAR(run_trial(0.01), default_timeouts_ms[5], 1e-6);
}

}  // namespace
}  // namespace interlock::tuner
