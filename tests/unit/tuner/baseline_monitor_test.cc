#include "tuner/baseline_monitor.h"

#include <gtest/gtest.h>

namespace interlock::tuner {
namespace {

using Change = proto::TableChange;

TimeoutsMs make_flat_table(double timeout_ms) {
  TimeoutsMs table;
  table.fill(timeout_ms);
  return table;
}

class BaselineMonitorTest : public ::testing::Test {
 protected:
  // Runs trials of 5 s around `table`, and returns the baseline that is then due.
  std::optional<BaselineMonitor::Baseline> run_trials(const TimeoutsMs& table,
                                                      std::uint64_t commit_count,
                                                      Duration duration) {
    proto::TrialReport report;
    report.mutable_with_change()->set_commits(commit_count);
    report.mutable_with_change()->set_in_flight_seconds(100);
    for (Duration time{}; time < duration; time += 5s) {
      monitor.record_trial({{1, report}}, 5s, table, space);
    }
    return monitor.find_due_baseline(table, space);
  }

  const TimeoutsMs short_table = make_flat_table(5);
  const TimeoutsMs long_table = make_flat_table(3000);
  const SearchSpace space{100ms};
  BaselineMonitor monitor;
};

TEST_F(BaselineMonitorTest, BetterTableIsRarelyComparedWithTheDefault) {
  EXPECT_EQ(run_trials(default_timeouts_ms, 1000, 15s), std::nullopt);
  EXPECT_EQ(run_trials(short_table, 1200, 300s), std::nullopt);
  EXPECT_EQ(run_trials(short_table, 1200, 400s), Change::DEFAULT_TABLE);
}

TEST_F(BaselineMonitorTest, WorseTableIsComparedWithTheDefaultOnce) {
  run_trials(default_timeouts_ms, 1000, 15s);
  EXPECT_EQ(run_trials(short_table, 970, 30s), Change::DEFAULT_TABLE);
  monitor.record_comparison(Change::DEFAULT_TABLE, -0.1);  // The load had changed.
  EXPECT_EQ(run_trials(short_table, 970, 120s), std::nullopt);
}

TEST_F(BaselineMonitorTest, DeclineIsComparedWithTheBestTable) {
  run_trials(default_timeouts_ms, 1000, 15s);
  run_trials(short_table, 1500, 30s);
  EXPECT_EQ(run_trials(long_table, 1200, 30s), Change::BEST_TABLE);
  EXPECT_NEAR(monitor.find_table(Change::BEST_TABLE).value_or(long_table)[5], 5, 1e-6);
}

}  // namespace
}  // namespace interlock::tuner
