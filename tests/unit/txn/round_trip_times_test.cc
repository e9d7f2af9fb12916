#include "txn/round_trip_times.h"

#include <gtest/gtest.h>

namespace interlock::txn {
namespace {

class RoundTripTimesTest : public ::testing::Test {
 protected:
  // Sends a heartbeat from site 1 to site 2, whose clock is an hour ahead, and later one back.
  void exchange_heartbeats(Duration one_way_delay) {
    proto::SiteMessage message;
    message.set_term(first_term);
    first.stamp_heartbeat(2, now, *message.mutable_heartbeat());
    now += one_way_delay;
    second.record_heartbeat(1, now + 1h, message);
    now += 170ms;
    message.set_term(9);
    second.stamp_heartbeat(1, now + 1h, *message.mutable_heartbeat());
    now += one_way_delay;
    first.record_heartbeat(2, now, message);
  }

  TimePoint now{5s};
  Term first_term = 3;
  RoundTripTimes first{3};
  RoundTripTimes second{9};
};

TEST_F(RoundTripTimesTest, FallsAtOnceAndRisesSlowly) {
  EXPECT_FALSE(first.get_mean());
  exchange_heartbeats(50ms);
  EXPECT_EQ(first.get_estimate(2), 100ms);
  exchange_heartbeats(400ms);
  EXPECT_EQ(first.get_estimate(2), 101ms);
  exchange_heartbeats(40ms);
  EXPECT_EQ(first.get_mean(), 80ms);
  EXPECT_EQ(first.get_estimate(1), 0ms);
}

TEST_F(RoundTripTimesTest, IgnoresPausesAndEchoesOfAnotherLeader) {
  exchange_heartbeats(3s);
  first_term = 2;
  exchange_heartbeats(50ms);
  EXPECT_FALSE(first.get_mean());
}

}  // namespace
}  // namespace interlock::txn
