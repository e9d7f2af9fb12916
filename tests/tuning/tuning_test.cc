// The tuner's behaviour on whole simulated clusters. The bounds are looser than the targets in
// docs/tuning.md, because each test runs one seed for a short time.
#include <gtest/gtest.h>

#include <string>

#include "tuning/simulation.h"

namespace interlock::tuning {
namespace {

// The best static table for workload=contended.
const std::string best_table = "timeout_ms=25 growth=1.6 first_timeout_ms=1000 backoff_ms=50";

SimulationResult simulate(const std::string& settings) {
  return run_simulation(parse_scenario(settings));
}

double measure_static_rate(const std::string& settings) {
  return simulate(settings + " seconds=15").get_commit_rate(5, 15);
}

TEST(TuningTest, SameSeedGivesTheSameRun) {
  EXPECT_EQ(simulate("seconds=6 warmup=0").latencies_ms,
            simulate("seconds=6 warmup=0").latencies_ms);
}

TEST(TuningTest, RecoversFromLongTimeouts) {
  const double best_rate = measure_static_rate(best_table);
  const SimulationResult result = simulate("initial_timeout_ms=5000 seconds=100 warmup=80");
  EXPECT_LT(result.get_commit_rate(2, 8), 0.2 * best_rate);
  EXPECT_GT(result.get_commit_rate(80, 100), 0.9 * best_rate);
  EXPECT_LT(result.get_latency_ms(0.99), 2000);
}

TEST(TuningTest, RecoversFromShortTimeouts) {
  const std::string settings = "workload=interactive initial_timeout_ms=1";
  const SimulationResult storm = simulate(settings + " mode=off retry_backoff=0 seconds=8");
  const SimulationResult tuned = simulate(settings + " seconds=120");
  EXPECT_GT(tuned.get_commit_rate(90, 120), 1.1 * storm.get_commit_rate(4, 8));
  EXPECT_LT(tuned.samples.back()[0].abort_count, storm.samples.back()[0].abort_count / 10);
}

TEST(TuningTest, BiasPreventsTheCollapseOfSelfishSites) {
  const std::string settings = "initial_timeout_ms=100 seconds=80 joint_trials=0";
  EXPECT_LT(simulate(settings + " mode=selfish").get_commit_rate(40, 80),
            0.5 * simulate(settings).get_commit_rate(40, 80));
}

TEST(TuningTest, SelfishSiteGainsAtItsNeighboursCost) {
  const SimulationResult result = simulate("site.1.mode=selfish seconds=80");
  EXPECT_GT(result.get_commit_rate(40, 80, 0), 1.3 * result.get_commit_rate(40, 80) / 8);
}

TEST(TuningTest, LearnsDuringAPartitionAndAfterARestart) {
  const SimulationResult result = simulate(
      "initial_timeout_ms=5000 seconds=130 @5:site.3.reachable=0 @60:site.5.restarts=1 "
      "@100:site.3.reachable=1");
  EXPECT_GT(result.get_commit_rate(115, 130), 0.85 * measure_static_rate(best_table));
  EXPECT_LT(result.samples.back()[2].timeouts[5], 500ms);
}

TEST(TuningTest, LightLoadDoesNotLengthenTheTable) {
  const SimulationResult result = simulate("rate=50 seconds=900");
  for (const SiteSample& sample : result.samples.back()) EXPECT_LT(sample.timeouts[5], 1s);
}

TEST(TuningTest, HotRowsKeepTheirThroughputWithoutStarvation) {
  const std::string settings = "workload=hot_rows seconds=130 warmup=60";
  const SimulationResult tuned = simulate(settings);
  EXPECT_GT(tuned.get_commit_rate(60, 130),
            0.93 * simulate(settings + " mode=off").get_commit_rate(60, 130));
  EXPECT_LT(tuned.get_latency_ms(1), 30'000);
}

TEST(TuningTest, HubSiteKeepsItsShare) {
  const SimulationResult result = simulate("hub_share=0.4 seconds=100");
  EXPECT_GT(result.get_commit_rate(40, 100, 0), 0.8 * result.get_commit_rate(40, 100) / 8);
}

TEST(TuningTest, ShortTimeoutsCollapseIfAllRowsShareOneTable) {
  const std::string settings = "workload=interactive common_pool=2000 timeout_ms=1";
  EXPECT_LT(measure_static_rate(settings + " backoff_ms=0"),
            0.5 * measure_static_rate(settings + " timeout_ms=150"));
}

TEST(TuningTest, LateHomePartRaisesBookingThroughput) {
  const std::string settings = "workload=booking clients=300 mode=off seconds=6";
  EXPECT_GT(simulate(settings).get_commit_rate(2, 6),
            1.03 * simulate(settings + " home_delay=0").get_commit_rate(2, 6));
}

}  // namespace
}  // namespace interlock::tuning
