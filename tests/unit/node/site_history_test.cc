#include "node/monitor/site_history.h"

#include <gtest/gtest.h>

namespace interlock::node {
namespace {

void record_commits(SiteHistory& history, Duration time, int term, int commit_count) {
  proto::TextRow row;
  for (const int value : {1, 1, term, commit_count}) row.add_values(std::to_string(value));
  history.record_counters(row, TimePoint(time), WallTime(time));
}

TEST(SiteHistory, ComputesNoRateAcrossAChangeOfLeader) {
  SiteHistory history;
  record_commits(history, 0s, 1, 1000);
  record_commits(history, 2s, 1, 1100);
  record_commits(history, 4s, 2, 10);
  record_commits(history, 8s, 2, 50);
  ASSERT_EQ(history.get_samples().size(), 2U);
  EXPECT_EQ(history.get_samples()[0].commit_rate, 50);
  EXPECT_EQ(history.get_samples()[1].commit_rate, 10);
}

TEST(SiteHistory, ComputesNoRateAcrossAGap) {
  SiteHistory history;
  record_commits(history, 0s, 1, 1000);
  record_commits(history, 2s, 1, 1100);
  history.record_gap(WallTime(4s));
  history.record_gap(WallTime(6s));
  record_commits(history, 20s, 1, 1200);
  ASSERT_EQ(history.get_samples().size(), 2U);
  EXPECT_TRUE(history.get_samples()[1].is_gap);
}

TEST(SiteHistory, StaysBoundedUnderFrequentRequests) {
  SiteHistory history;
  for (Duration time = 0s; time < 2h; time += 500ms) record_commits(history, time, 1, 0);
  EXPECT_EQ(history.get_samples().size(), 1201U);
}

}  // namespace
}  // namespace interlock::node
