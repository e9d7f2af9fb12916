// The tuner's behaviour on whole simulated clusters. The bounds are looser than the targets in
// docs/tuning.md, because each test runs one seed with few clients for a short time.
#include <gtest/gtest.h>

#include <string>

#include "tuning/simulation.h"

namespace interlock::tuning {
namespace {

// The best static table for workload=contended.
const std::string best_table = "timeouts=1000,6,10,16,25,40,64,102,164,262";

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
  const SimulationResult result = simulate("initial_timeout_ms=5000 seconds=100 warmup=80");
  EXPECT_LT(result.get_commit_rate(2, 8), 0.2 * best_rate);
  EXPECT_GT(result.get_commit_rate(80, 100), 0.8 * best_rate);
}

TEST(TuningTest, LightLoadDoesNotLengthenTheTable) {
  const SimulationResult result = simulate("rate=50 seconds=300");
  for (const SiteSample& sample : result.samples.back()) EXPECT_LT(sample.timeouts_ms[5], 1000);
}

}  // namespace
}  // namespace interlock::tuning
