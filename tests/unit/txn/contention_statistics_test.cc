#include "txn/participant/contention_statistics.h"

#include <gtest/gtest.h>

#include "txn/coordinator/latency_window.h"

namespace interlock::txn {
namespace {

kv::KeyDescription describe_key(std::string_view key) { return {"table", std::string(key)}; }

TEST(ContentionStatistics, CountsOnlyTheRequestedTimeRange) {
  ContentionStatistics statistics(1);
  const auto record_timeouts = [&](const std::string& key, SiteId holder, Duration time,
                                   int count) {
    for (; count > 0; --count) {
      statistics.record_wait(key, TimePoint(time));
      statistics.record_timeout({TimePoint(time), make_transaction_id(1, 1, 1),
                                 make_transaction_id(holder, 1, 1), key, 1, 1ms});
    }
  };
  for (int index = 0; index < 30; ++index) record_timeouts("old" + std::to_string(index), 2, 0s, 9);
  record_timeouts("new", 3, 60s, 2);

  const proto::TextTable rows =
      statistics.get_hot_row_rows(TimePoint(1h), TimePoint(30s), describe_key);
  ASSERT_EQ(rows.rows_size(), 1);
  EXPECT_EQ(rows.rows(0).values(2), "new");
  EXPECT_EQ(rows.rows(0).values(3), "2");
  EXPECT_EQ(statistics.get_hot_row_rows(TimePoint(1h), {}, describe_key).rows(0).values(2), "old0");
  const proto::TextTable causes = statistics.get_abort_cause_rows(TimePoint(30s));
  ASSERT_EQ(causes.rows_size(), 1);
  EXPECT_EQ(causes.rows(0).values(1), "3");
  EXPECT_EQ(statistics.get_abort_cause_rows({}).rows(0).values(3), "270");
}

TEST(ContentionStatistics, ListsANewHotRowBehindManyOldOnes) {
  ContentionStatistics statistics(1);
  for (int index = 0; index < 300; ++index)
    statistics.record_wait(std::to_string(index % 30), TimePoint(0s));
  statistics.record_wait("new", TimePoint(60s));
  const proto::TextTable rows = statistics.get_hot_row_rows(
      TimePoint(61s), {},
      [](std::string_view key) { return kv::KeyDescription{"table", std::string(key)}; });
  ASSERT_EQ(rows.rows_size(), 21);
  EXPECT_EQ(rows.rows(0).values(5), "0");
  EXPECT_EQ(rows.rows(20).values(2), "new");
  EXPECT_EQ(rows.rows(20).values(5), "1");
  EXPECT_EQ(rows.rows(20).values(6), "1000");
}

TEST(LatencyWindow, ForgetsOldSamples) {
  LatencyWindow window;
  window.add_sample(TimePoint(0s), 900ms);
  window.add_sample(TimePoint(1s), 900ms);
  window.add_sample(TimePoint(8s), 100ms);
  EXPECT_EQ(window.compute_percentile(TimePoint(9s), 50), 900ms);
  EXPECT_EQ(window.compute_percentile(TimePoint(12s), 99), 100ms);
  EXPECT_EQ(window.compute_percentile(TimePoint(19s), 50), std::nullopt);
}

}  // namespace
}  // namespace interlock::txn
