#include "tuner/trial_score.h"

#include <gtest/gtest.h>

#include <cstdint>

#include "tuner/load_profile.h"

namespace interlock::tuner {
namespace {

// Returns the report of a cooperating site with 100 clients and two equal windows of 1 s.
proto::TrialReport make_report(std::uint64_t commit_count, std::uint64_t timeout_count,
                               std::uint64_t rounds_per_commit = 1) {
  proto::TrialReport report;
  proto::WindowCounts& window = *report.mutable_with_change();
  window.set_commits(commit_count);
  window.set_lock_timeouts(timeout_count);
  window.set_committed_rounds(commit_count * rounds_per_commit);
  window.set_in_flight_seconds(100);
  *report.mutable_with_opposite() = window;
  report.set_rounds_per_commit(static_cast<double>(rounds_per_commit));
  report.add_timeouts_ms(100);
  return report;
}

double compute_disadvantage_beside(const proto::TrialReport& own, const proto::TrialReport& peer) {
  return compute_disadvantage({{1, own}, {2, peer}, {3, peer}, {4, peer}}, 1);
}

TEST(DisadvantageTest, NeedsBothSlowdownAndMoreTimeouts) {
  const proto::TrialReport peer = make_report(500, 500);
  EXPECT_GT(compute_disadvantage_beside(make_report(300, 900), peer), 0.2);
  EXPECT_EQ(compute_disadvantage_beside(make_report(300, 200), peer), 0);
  EXPECT_EQ(compute_disadvantage_beside(make_report(480, 1500), peer), 0);
}

TEST(DisadvantageTest, IgnoresDissimilarAndNonCooperatingSites) {
  const proto::TrialReport own = make_report(300, 900);
  EXPECT_EQ(compute_disadvantage_beside(own, make_report(500, 500, 4)), 0);
  proto::TrialReport selfish_peer = make_report(500, 500);
  selfish_peer.clear_timeouts_ms();
  EXPECT_EQ(compute_disadvantage_beside(own, selfish_peer), 0);
}

TEST(DisadvantageTest, IdleSiteHasNone) {
  proto::TrialReport idle;
  idle.add_timeouts_ms(100);
  EXPECT_EQ(compute_disadvantage_beside(idle, make_report(500, 500)), 0);
  EXPECT_EQ(compute_disadvantage_beside(idle, idle), 0);
}

TEST(TrialScoreTest, SlowerSiteWeighsMoreOnlyAmongSimilarSites) {
  const auto get_neighbour_weight = [](const proto::TrialReport& own) {
    proto::TrialReport neighbour = make_report(300, 0);
    neighbour.mutable_with_change()->set_commits(330);
    const TrialReports reports = {{1, own}, {2, neighbour}};
    return compute_score(reports, 1).neighbour_gain / compute_score(reports, 2).own.value;
  };
  EXPECT_GT(get_neighbour_weight(make_report(400, 0)), 4);
  EXPECT_NEAR(get_neighbour_weight(make_report(100, 0, 4)), 1, 1e-9);
}

TEST(TrialScoreTest, WindowInWhichUnfinishedTransactionsAgeScoresLess) {
  proto::TrialReport report = make_report(500, 100);
  report.mutable_with_opposite()->set_latency_seconds(100);
  // The same commits, but 20 of the 100 clients spent the window on one transaction each.
  report.mutable_with_change()->set_latency_seconds(80);
  EXPECT_NEAR(compute_score({{1, report}}, 1).total.value, -0.2, 1e-9);
}

TEST(LoadProfileTest, SettlingTimeCountsSlowSitesByTheirClients) {
  proto::TrialPlan plan;
  plan.set_measure_us(1'000'000);
  LoadProfile profile;
  profile.record_trial(plan, {{1, make_report(500, 0)}, {2, make_report(50, 0, 4)}}, 1);
  profile.choose_windows(plan, 100, 1);
  EXPECT_NEAR(static_cast<double>(plan.settle_us()), 1.1e6, 0.05e6);  // Between 0.2 s and 2 s.
}

}  // namespace
}  // namespace interlock::tuner
