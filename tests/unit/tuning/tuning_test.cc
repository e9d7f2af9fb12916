// The tuner's behaviour on whole simulated clusters. The bounds are looser than the targets in
// docs/tuning.md, because each test runs one seed with few clients for a short time.
#include <gtest/gtest.h>

#include <string>
#include <vector>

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

TEST(TuningTest, MirroredWorkloadsCommitWholeBookings) {
  for (const std::string name : {"statements", "upgrade", "trains", "sale", "corridor"}) {
    const std::string settings = "scale=0.02 seconds=3 workload=" + name;
    EXPECT_GT(simulate(settings + " mirrored=1").get_commit_rate(0, 3), 0) << name;
  }
}

TEST(TuningTest, RetriesUseUpTheCpu) {
  const std::string settings = "scale=0.05 cpu_scale=8 retry_backoff=0 timeouts=";
  EXPECT_LT(measure_static_rate(settings + "1"), 0.8 * measure_static_rate(settings + "100"));
}

TEST(TuningTest, RecoversFromLongTimeouts) {
  const double best_rate = measure_static_rate(best_table);
  const SimulationResult result = simulate("initial_timeout_ms=5000 seconds=100 warmup=80");
  const SimulationResult untuned = simulate("initial_timeout_ms=5000 seconds=8 warmup=2 mode=off");
  EXPECT_LT(untuned.get_commit_rate(2, 8), 0.2 * best_rate);
  EXPECT_GT(result.get_commit_rate(20, 100), 0.9 * best_rate);
  EXPECT_GT(result.get_commit_rate(80, 100), 0.9 * best_rate);
  EXPECT_LT(result.get_latency_ms(0.99), 2000);
}

void expect_recovery_from_storm(const std::string& options, double min_rate_ratio,
                                double max_abort_ratio) {
  const std::string settings = "workload=interactive initial_timeout_ms=1" + options;
  const SimulationResult storm =
      simulate(settings + " mode=off retry_backoff=0 seconds=14 warmup=4");
  const SimulationResult tuned = simulate(settings + " seconds=120 warmup=90");
  EXPECT_GT(tuned.get_commit_rate(90, 120), min_rate_ratio * storm.get_commit_rate(4, 14));
  EXPECT_LT(tuned.get_abort_rate(90, 120), max_abort_ratio * storm.get_abort_rate(4, 14));
}

// With priority the storm keeps over 90% of the best table's commits, so there is little to regain.
TEST(TuningTest, RecoversFromShortTimeouts) { expect_recovery_from_storm("", 0.95, 0.25); }

TEST(TuningTest, RecoversFromShortTimeoutsWithoutPriority) {
  expect_recovery_from_storm(without_priority, 1.1, 0.1);
}

TEST(TuningTest, ShortTimeoutsCollapseIfAllRowsShareOneTableUnlessRetriesHavePriority) {
  const auto measure_ratio = [](const std::string& settings) {
    return simulate(settings + " timeouts=1 retry_backoff=0 seconds=20").get_commit_rate(12, 20) /
           measure_static_rate(settings + " timeouts=150");
  };
  // A queue for the CPU would act as a backoff.
  EXPECT_LT(measure_ratio("workload=one_table cpu_scale=0" + without_priority), 0.5);
  EXPECT_GT(measure_ratio("workload=one_table"), 0.9);
}

TEST(TuningTest, BiasPreventsTheCollapseOfSelfishSites) {
  const std::string settings = "initial_timeout_ms=100 seconds=80";
  const double selfish_rate = simulate(settings + " mode=selfish").get_commit_rate(40, 80);
  EXPECT_LT(selfish_rate, 0.5 * simulate(settings).get_commit_rate(40, 80));
  EXPECT_LT(selfish_rate, 0.5 * simulate(settings + " joint_trials=0").get_commit_rate(40, 80));
}

TEST(TuningTest, SelfishSiteGainsAtItsNeighboursCost) {
  const SimulationResult result = simulate("site.1.mode=selfish seconds=80");
  EXPECT_GT(result.get_commit_rate(40, 80, 0), 1.3 * result.get_commit_rate(40, 80) / 8);
}

TEST(TuningTest, KeepsItsTableDuringAPartitionAndLearnsRightAfterIt) {
  const SimulationResult result =
      simulate("initial_timeout_ms=5000 seconds=130 @5:site.3.isolation_s=95 @60:site.5.restart=1");
  for (const SiteSample& sample : result.samples[102]) {
    EXPECT_EQ(sample.timeouts_ms, std::vector(10, 5000.0));
  }
  EXPECT_GT(result.get_commit_rate(115, 130), 0.85 * measure_static_rate(best_table));
  EXPECT_LT(result.samples.back()[2].timeouts_ms[5], 500);
}

TEST(TuningTest, LightLoadDoesNotLengthenTheTable) {
  const SimulationResult result = simulate("rate=50 seconds=900");
  for (const SiteSample& sample : result.samples.back()) EXPECT_LT(sample.timeouts_ms[5], 1000);
}

TEST(TuningTest, HotRowsKeepTheirThroughputWithoutStarvation) {
  const std::string settings = "workload=hot_rows scale=0.04 seconds=130 warmup=60";
  const SimulationResult tuned = simulate(settings);
  EXPECT_GT(tuned.get_commit_rate(60, 130),
            0.93 * simulate(settings + " mode=off").get_commit_rate(60, 130));
  EXPECT_LT(tuned.get_latency_ms(1), 30'000);
}

TEST(TuningTest, HubSiteKeepsItsShare) {
  const SimulationResult result = simulate("hub_share=0.4 seconds=100");
  EXPECT_GT(result.get_commit_rate(40, 100, 0), 0.8 * result.get_commit_rate(40, 100) / 8);
}

TEST(TuningTest, LightSitesKeepTheirRateBesideTwentyTimesTheLoad) {
  const std::string settings =
      "sites=4 scale=0.2 site.1-2.clients=20 site.3-4.clients=400 seconds=70";
  const SimulationResult tuned = simulate(settings);
  const SimulationResult fixed = simulate(settings + " mode=off");
  for (std::size_t index = 0; index < 4; ++index)
    EXPECT_GT(tuned.get_commit_rate(20, 70, index), 0.9 * fixed.get_commit_rate(20, 70, index))
        << index;
}

TEST(TuningTest, WoundWaitBreaksDeadlocksWithoutTimeouts) {
  const SimulationResult result = simulate("wound_wait=1 seconds=10 warmup=0");
  EXPECT_GT(result.get_commit_rate(5, 10), 1000);
  EXPECT_LT(result.get_latency_ms(1), 5000);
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
  const std::string settings = "workload=booking clients=300 mode=off seconds=6";
  EXPECT_GT(simulate(settings).get_commit_rate(2, 6),
            1.03 * simulate(settings + " home_delay=0").get_commit_rate(2, 6));
}

}  // namespace
}  // namespace interlock::tuning
