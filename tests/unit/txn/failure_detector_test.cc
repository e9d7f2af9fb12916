#include "txn/failure_detector.h"

#include <gtest/gtest.h>

namespace interlock::txn {
namespace {

constexpr TimePoint start_time{1h};

class FailureDetectorTest : public testing::Test {
 protected:
  FailureDetectorTest() {
    detector.set_round_trip_time(2, 100ms);
    detector.record_leadership_start(1, start_time);
    receive_message(0ms);
    detector.update_health(start_time);
  }

  // By default it echoes a message of the same time.
  void receive_message(Duration time, std::optional<Duration> echo_time = {}) {
    proto::SiteMessage message;
    message.set_term(1);
    message.mutable_heartbeat()->set_heard_sites(get_site_bit(1));
    message.set_send_time_us(1);
    message.set_echo_term(1);
    message.set_echo_time_us((start_time + echo_time.value_or(time)).time_since_epoch().count());
    detector.record_message({2, 1}, message, start_time + time);
  }

  FailureDetector detector{1, {1, 2, 3}};
};

TEST_F(FailureDetectorTest, SiteThatWasNeverHeardIsUnreachable) {
  EXPECT_EQ(detector.get_sites(SiteHealth::healthy), get_site_bit(1) | get_site_bit(2));
  EXPECT_EQ(detector.get_sites(SiteHealth::unreachable), get_site_bit(3));
}

TEST_F(FailureDetectorTest, SilentSiteWorsensAtEachDeadline) {
  ASSERT_EQ(detector.get_next_deadline(), start_time + 500ms);
  EXPECT_EQ(detector.update_health(start_time + 499ms), 0U);
  EXPECT_EQ(detector.update_health(start_time + 500ms), get_site_bit(2));
  EXPECT_EQ(detector.get_health(2), SiteHealth::suspected);
  ASSERT_EQ(detector.get_next_deadline(), start_time + 2s);
  detector.update_health(start_time + 2s);
  EXPECT_EQ(detector.get_health(2), SiteHealth::unreachable);
  receive_message(3s);
  EXPECT_EQ(detector.get_health(2), SiteHealth::healthy);
}

TEST_F(FailureDetectorTest, SiteThatCannotHearWorsensAsItsEchoAges) {
  receive_message(699ms, 0ms);
  EXPECT_EQ(detector.get_health(2), SiteHealth::healthy);
  detector.update_health(start_time + 700ms);
  EXPECT_EQ(detector.get_health(2), SiteHealth::suspected);
  receive_message(2200ms, 0ms);
  EXPECT_EQ(detector.get_health(2), SiteHealth::unreachable);
  EXPECT_FALSE(detector.is_silent(2, start_time + 2200ms));
}

TEST_F(FailureDetectorTest, NewLeaderIsNotChargedWithItsPredecessorsSilence) {
  receive_message(800ms, 0ms);
  detector.record_leadership_start(2, start_time + 810ms);
  EXPECT_EQ(detector.get_health(2), SiteHealth::healthy);
  receive_message(900ms, 0ms);
  EXPECT_EQ(detector.get_health(2), SiteHealth::healthy);
}

}  // namespace
}  // namespace interlock::txn
