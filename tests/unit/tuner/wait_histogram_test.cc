#include "tuner/wait_histogram.h"

#include <gtest/gtest.h>

namespace interlock::tuner {
namespace {

TimeoutsMs make_flat_table(double timeout_ms) { return make_table(std::array{timeout_ms}); }

// Half of the waits time out at 128 ms.
WaitHistogram make_histogram(Duration grant_time) {
  WaitHistogram histogram;
  for (int index = 0; index < 5000; ++index) {
    histogram.record_wait(3, grant_time, /*is_granted=*/true);
    histogram.record_wait(3, 128ms, /*is_granted=*/false);
  }
  return histogram;
}

double estimate_share(Duration grant_time, const TimeoutsMs& candidate) {
  return make_histogram(grant_time)
      .estimate_affected_share(make_flat_table(128), candidate)
      .value_or(-1);
}

TEST(WaitHistogramTest, ShorterTimeoutAffectsTheWaitsThatOutlastIt) {
  EXPECT_NEAR(estimate_share(8ms, make_flat_table(50)), 0.5, 0.01);
  EXPECT_NEAR(estimate_share(90ms, make_flat_table(50)), 1, 0.01);
}

TEST(WaitHistogramTest, LongerTimeoutMattersOnlyIfLongWaitsEndInGrants) {
  EXPECT_EQ(estimate_share(8ms, make_flat_table(250)), 0);
  EXPECT_GT(estimate_share(90ms, make_flat_table(250)), 0.3);
}

TEST(WaitHistogramTest, UnusedEntryAffectsNothing) {
  EXPECT_EQ(estimate_share(90ms, make_table(std::array{1.0, 128.0})), 0);
}

TEST(WaitHistogramTest, SiteWithoutTimeoutsGivesNoEstimate) {
  WaitHistogram histogram = make_histogram(8ms);
  for (int index = 0; index < 20'000; ++index) histogram.record_wait(3, 8ms, /*is_granted=*/true);
  EXPECT_FALSE(histogram.estimate_affected_share(make_flat_table(128), make_flat_table(1)));
}

}  // namespace
}  // namespace interlock::tuner
