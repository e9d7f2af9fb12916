#include "node/participant_thread.h"

#include <gtest/gtest.h>

namespace interlock::node {
namespace {

using enum site::ParticipantMode;

class LoadedPolicy {
 public:
  explicit LoadedPolicy(int threshold_percent) : policy_(threshold_percent) {}

  // Returns the mode after a window in which the threads use these shares of one core.
  site::ParticipantMode run_window(int replica_percent, int participant_percent) {
    constexpr Duration window = ParticipantModePolicy::window_duration;
    EXPECT_FALSE(policy_.is_update_due(now_));
    EXPECT_TRUE(policy_.is_update_due(now_ += window));
    policy_.update_mode(now_, replica_time_ += window * replica_percent / 100,
                        participant_time_ += window * participant_percent / 100);
    return policy_.get_mode();
  }

 private:
  ParticipantModePolicy policy_;
  TimePoint now_;
  Duration replica_time_{};
  Duration participant_time_{};
};

TEST(ParticipantModePolicyTest, FollowsTheLoadWithHysteresis) {
  LoadedPolicy policy(75);
  EXPECT_EQ(policy.run_window(70, 0), replica_thread);
  EXPECT_EQ(policy.run_window(95, 0), own_thread);
  EXPECT_EQ(policy.run_window(50, 60), own_thread);
  EXPECT_EQ(policy.run_window(60, 80), precomputing);
  EXPECT_EQ(policy.run_window(60, 60), precomputing);
  EXPECT_EQ(policy.run_window(40, 40), own_thread);
  EXPECT_EQ(policy.run_window(35, 35), replica_thread);
}

TEST(ParticipantModePolicyTest, ExtremeThresholdsIgnoreTheLoad) {
  EXPECT_EQ(LoadedPolicy(0).run_window(0, 0), precomputing);
  EXPECT_EQ(LoadedPolicy(100).run_window(101, 0), replica_thread);
}

}  // namespace
}  // namespace interlock::node
