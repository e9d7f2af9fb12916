#include "tuner/trial_score.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>

namespace interlock::tuner {
namespace {

using proto::Trial;

// Of a site with `client_count` transactions in flight for 10 s.
LoadTotals make_load(double commit_count, double timeout_count = 0, double client_count = 100) {
  return {.seconds = 10,
          .commits = commit_count,
          .lock_timeouts = timeout_count,
          .committed_rounds = commit_count,
          .in_flight_seconds = 10 * client_count};
}

Trial::Outcome decide_trial(const SiteLoads& before, const SiteLoads& tried, Duration elapsed,
                            bool is_review = false, const Objective& objective = {{1}}) {
  const std::optional<Evidence> evidence = compare_loads({before}, tried, objective);
  proto::TableChange change;
  if (is_review) change.set_shape(proto::TableChange::DEFAULT_TABLE);
  return evidence ? decide_outcome(*evidence, elapsed, change) : Trial::DISCARDED;
}

// The standard error is 0.45%.
Trial::Outcome decide_ratio(double ratio, Duration elapsed, bool is_review = false) {
  return decide_trial({{1, make_load(1e5)}}, {{1, make_load(ratio * 1e5)}}, elapsed, is_review);
}

Baseline measure_windows(const std::function<int(int index)>& get_commit_count) {
  constexpr int window_count = 18;
  LoadHistory history;
  TimePoint now;
  for (int index = 0; index < window_count; ++index) {
    proto::WindowCounts counts;
    counts.set_seconds(0.5);
    counts.set_in_flight_seconds(50);
    counts.set_commits(get_commit_count(index));
    history.add_window(now += window_duration, 1, counts);
  }
  return measure_baseline(history, {}, now, {});
}

TEST(TrialScoreTest, OnlyALargeGainIsAcceptedBeforeTheFullDuration) {
  EXPECT_EQ(decide_ratio(1.2, 3s), Trial::ACCEPTED);
  EXPECT_EQ(decide_ratio(1.08, 19s), Trial::RUNNING);
  EXPECT_EQ(decide_ratio(1.08, 20s), Trial::ACCEPTED);
  EXPECT_EQ(decide_ratio(1.01, 20s), Trial::INCONCLUSIVE);
  EXPECT_EQ(decide_ratio(0.98, 3s), Trial::REJECTED);
}

TEST(TrialScoreTest, ReviewPutsTheBurdenOfProofOnTheTable) {
  EXPECT_EQ(decide_ratio(0.8, 3s, true), Trial::REJECTED);
  EXPECT_EQ(decide_ratio(0.95, 19s, true), Trial::RUNNING);
  EXPECT_EQ(decide_ratio(0.95, 20s, true), Trial::REJECTED);
  EXPECT_EQ(decide_ratio(1, 20s, true), Trial::RESTORED);
}

TEST(TrialScoreTest, FewCommitsProveNothing) {
  EXPECT_EQ(decide_trial({{1, make_load(10)}}, {{1, make_load(15)}}, 20s), Trial::INCONCLUSIVE);
  EXPECT_FALSE(compare_loads({{{1, make_load(0)}}}, {{1, make_load(0, 0, 10)}}, {{1}}));
}

TEST(TrialScoreTest, LowerLatencyDoesNotExcuseFewerCommits) {
  const SiteLoads before = {{1, make_load(1e5)}};
  EXPECT_EQ(decide_trial(before, {{1, make_load(1e5, 0, 50)}}, 3s), Trial::ACCEPTED);
  EXPECT_EQ(decide_trial(before, {{1, make_load(0.95e5, 0, 50)}}, 3s), Trial::INCONCLUSIVE);
}

TEST(TrialScoreTest, BalancingMayTakeCommitsFromFasterSitesOnly) {
  const Objective objective{.changed_sites = {1}, .balanced_sites = {1, 2}};
  const auto make_loads = [](double own_count, double other_count) {
    return SiteLoads{{1, make_load(own_count)}, {2, make_load(other_count)}};
  };
  const SiteLoads even = make_loads(9900, 9900);
  EXPECT_EQ(decide_trial(make_loads(8000, 12'000), even, 20s, false, objective), Trial::ACCEPTED);
  EXPECT_EQ(decide_trial(even, make_loads(12'000, 8000), 20s, false, objective), Trial::REJECTED);
}

TEST(BaselineTest, BurstsRaiseTheDispersion) {
  EXPECT_LT(measure_windows([](int) { return 1000; }).dispersion, 1);
  EXPECT_GT(measure_windows([](int index) { return index / 3 % 2 * 400 + 800; }).dispersion, 50);
}

TEST(BaselineTest, ChangeOfLoadIsNotSteady) {
  EXPECT_TRUE(measure_windows([](int index) { return 1000 + index; }).is_steady);
  EXPECT_FALSE(measure_windows([](int index) { return index < 14 ? 1000 : 400; }).is_steady);
}

TEST(DeclineTest, TrendCountsEquallyInBothDirections) {
  const auto measure_rate = [](double first_backlog_count, double second_backlog_count) {
    LoadHistory history;
    TimePoint now;
    for (int index = 0; index < 40; ++index) {
      proto::WindowCounts counts;
      counts.set_seconds(0.5);
      counts.set_in_flight_seconds(50);
      counts.set_backlog_seconds(0.5 * (index < 20 ? first_backlog_count : second_backlog_count));
      history.add_window(now += window_duration, 1, counts);
    }
    return measure_decline_rate(history, {}, now);
  };
  EXPECT_NEAR(measure_rate(20, 60).value(), std::log(2) / 10, 1e-9);
  EXPECT_NEAR(measure_rate(60, 20).value(), -std::log(2) / 10, 1e-9);
  EXPECT_GT(measure_rate(20, 60).value(), 2 * measure_rate(20, 60).noise());
  EXPECT_LT(measure_rate(50, 54).value(), measure_rate(50, 54).noise());
}

TEST(DeclineTest, BacklogThatVanishesIsNoGainOfTheCandidate) {
  Evidence evidence;
  Baseline baseline{{{1, make_load(1000)}}};
  baseline.loads.at(1).backlog_seconds = baseline.loads.at(1).in_flight_seconds / 2;
  baseline.decline_rate.set_value(0.05);
  correct_for_backlog(evidence, baseline, {{1, make_load(1000)}}, 20s);
  EXPECT_EQ(evidence.score_gain.value(), 0);
}

TEST(DisadvantageTest, NeedsBothSlowdownAndMoreTimeouts) {
  const LoadTotals peers = make_load(5000, 5000);
  EXPECT_TRUE(is_disadvantaged(make_load(3000, 9000), peers));
  EXPECT_FALSE(is_disadvantaged(make_load(3000, 2000), peers));
  EXPECT_FALSE(is_disadvantaged(make_load(4800, 15'000), peers));
}

}  // namespace
}  // namespace interlock::tuner
