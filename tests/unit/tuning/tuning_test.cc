// The tuner's behaviour on whole simulated clusters. The bounds are looser than the targets in
// docs/tuning.md, because each test runs one seed with few clients for a short time.
#include <gtest/gtest.h>

#include <string>

#include "tuning/simulation.h"

namespace interlock::tuning {
namespace {

// The best static table for workload=contended.
const std::string best_table = "timeouts=1000,20,20,20,20,40,50,55,60,80";

const std::string without_priority = " priority=0 remembered_locks=0";

SimulationResult simulate(const std::string& settings) {
  return run_simulation(parse_scenario("scale=0.1 " + settings));
}

double measure_static_rate(const std::string& settings) {
  return simulate(settings + " seconds=15").get_commit_rate(5, 15);
}

TEST(TuningTest, SameSeedGivesTheSameRun) {
  EXPECT_EQ(simulate("seconds=3 warmup=0").latencies_ms,
            simulate("seconds=3 warmup=0").latencies_ms);
}

// run_simulation() throws if the stored bookings differ from the acknowledged ones.
TEST(TuningTest, EveryWorkloadCommitsWholeBookings) {
  for (const std::string name :
       {"booking", "statements", "two_round", "orm", "upgrade", "trains", "sale", "corridor",
        "hot_rows", "shape:1", "shape:2", "shape:3", "shape:4", "shape:5", "shape:6"}) {
    EXPECT_GT(simulate("scale=0.02 seconds=3 workload=" + name).get_commit_rate(0, 3), 0) << name;
  }
}

TEST(TuningTest, RecoversFromLongTimeouts) {
  const double best_rate = measure_static_rate(best_table);
  const SimulationResult result = simulate("initial_timeout_ms=5000 seconds=60 warmup=40");
  EXPECT_LT(result.get_commit_rate(2, 8), 0.2 * best_rate);
  EXPECT_GT(result.get_commit_rate(40, 60), 0.9 * best_rate);
  EXPECT_LT(result.get_latency_ms(0.99), 2000);
}

TEST(TuningTest, RecoversFromShortTimeouts) {
  const std::string settings = "workload=interactive initial_timeout_ms=1" + without_priority;
  const SimulationResult storm =
      simulate(settings + " mode=off retry_backoff=0 seconds=6 warmup=3");
  const SimulationResult tuned = simulate(settings + " seconds=40 warmup=37");
  EXPECT_GT(tuned.get_commit_rate(20, 40), 1.1 * storm.get_commit_rate(3, 6));
  EXPECT_LT(tuned.abort_counts.at("40P01"), storm.abort_counts.at("40P01") / 10);
}

TEST(TuningTest, ShortTimeoutsCollapseIfAllRowsShareOneTable) {
  const std::string settings = "workload=one_table" + without_priority;
  EXPECT_LT(simulate(settings + " timeouts=1 retry_backoff=0 seconds=20").get_commit_rate(12, 20),
            0.5 * measure_static_rate(settings + " timeouts=150"));
}

// With priority, selfish sites need minutes to collapse, because a longer timeout gains them less.
TEST(TuningTest, BiasPreventsTheCollapseOfSelfishSites) {
  const std::string settings =
      "initial_timeout_ms=100 seconds=80 joint_trials=0" + without_priority;
  EXPECT_LT(simulate(settings + " mode=selfish").get_commit_rate(50, 80),
            0.7 * simulate(settings).get_commit_rate(50, 80));
}

TEST(TuningTest, SelfishSiteGainsAtItsNeighboursCost) {
  const SimulationResult result = simulate("site.1.mode=selfish seconds=40" + without_priority);
  EXPECT_GT(result.get_commit_rate(20, 40, 0), 1.3 * result.get_commit_rate(20, 40) / 8);
}

TEST(TuningTest, LearnsAfterAPartitionAndARestart) {
  const SimulationResult result =
      simulate("initial_timeout_ms=5000 seconds=80 @5:site.3.isolation_s=20 @15:site.5.restart=1");
  EXPECT_GT(result.get_commit_rate(68, 80), 0.85 * measure_static_rate(best_table));
  EXPECT_LT(result.samples.back()[2].timeouts_ms[5], 500);
}

TEST(TuningTest, LightLoadDoesNotLengthenTheTable) {
  const SimulationResult result = simulate("rate=50 seconds=300");
  for (const SiteSample& sample : result.samples.back()) EXPECT_LT(sample.timeouts_ms[5], 1000);
}

TEST(TuningTest, HotRowsKeepTheirThroughputWithoutStarvation) {
  const std::string settings = "workload=hot_rows scale=0.04 seconds=50 warmup=20";
  const SimulationResult tuned = simulate(settings);
  EXPECT_GT(tuned.get_commit_rate(20, 50),
            0.93 * simulate(settings + " mode=off").get_commit_rate(20, 50));
  EXPECT_LT(tuned.get_latency_ms(1), 30'000);
}

TEST(TuningTest, HubSiteKeepsItsShare) {
  const SimulationResult result = simulate("hub_share=0.4 seconds=60");
  EXPECT_GT(result.get_commit_rate(20, 60, 0), 0.8 * result.get_commit_rate(20, 60) / 8);
}

TEST(TuningTest, LocalContentionLeavesTheOtherSitesTables) {
  const SimulationResult result = simulate(
      "workload=two_round scale=0.05 clients=100 site.8.clients=600 site.8.remote_share=0 "
      "site.8.workload=upgrade site.8.pool_scale=0.01 seconds=30");
  for (std::size_t index = 0; index < 7; ++index) {
    EXPECT_GT(result.samples.back()[index].timeouts_ms[5], 100) << index;
  }
}

// A batch that locks its home rows at once holds them for a whole round trip instead of half.
TEST(TuningTest, LateHomePartRaisesBookingThroughput) {
  EXPECT_GT(simulate("workload=booking clients=300 mode=off seconds=6").get_commit_rate(2, 6),
            18'200);
}

}  // namespace
}  // namespace interlock::tuning
