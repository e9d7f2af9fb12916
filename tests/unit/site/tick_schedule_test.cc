#include "site/tick_schedule.h"

#include <gtest/gtest.h>

namespace interlock::site {
namespace {

class TickScheduleTest : public testing::Test {
 protected:
  TickScheduleTest() { schedule.set_interval(4ms); }

  static constexpr TimePoint tick{1h};
  TickSchedule schedule;
};

TEST_F(TickScheduleTest, IntervalFollowsTheRoundTrip) {
  EXPECT_EQ(TickSchedule::choose_interval(4ms, 100ms), 4ms);
  EXPECT_EQ(TickSchedule::choose_interval(4ms, 11ms), 500us);
  EXPECT_EQ(TickSchedule::choose_interval(4ms, 2ms), 0us);
  EXPECT_EQ(TickSchedule::choose_interval(4ms, std::nullopt), 0us);
}

TEST_F(TickScheduleTest, OnlyTheSecondBatchAndMessageOfATickWait) {
  EXPECT_LE(schedule.get_proposal_time(), tick);
  schedule.record_send_opportunity(tick + 1ms, false);
  EXPECT_LE(schedule.get_send_time(), tick);
  schedule.record_send_opportunity(tick + 1ms, true);
  EXPECT_EQ(schedule.get_send_time(), tick + 4ms);
  schedule.record_proposal(tick + 2ms);
  EXPECT_EQ(schedule.get_proposal_time(), tick + 4ms);
}

TEST_F(TickScheduleTest, MessagesWaitOneTickAtMostForAnEntry) {
  schedule.record_send_opportunity(tick - 3ms, true);
  schedule.record_proposal(tick);
  EXPECT_EQ(schedule.get_send_time(), tick + 4ms);
  schedule.record_send_opportunity(tick + 4ms, true);
  schedule.record_applied_entry();
  EXPECT_LE(schedule.get_send_time(), tick + 5ms);
  schedule.record_send_opportunity(tick + 5ms, true);
  EXPECT_EQ(schedule.get_send_time(), tick + 8ms);
}

}  // namespace
}  // namespace interlock::site
