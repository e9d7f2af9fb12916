#include "node/turn_pacer.h"

#include <gtest/gtest.h>

namespace interlock::node {
namespace {

class TurnPacerTest : public testing::Test {
 protected:
  // Returns the interval after 100 ms with these events.
  Duration run_window(int tolerant_count, int other_count) {
    for (int index = 0; index < tolerant_count + other_count; ++index) {
      pacer_.record_event(index < tolerant_count);
    }
    now_ += 100ms;
    return pacer_.update_interval(now_);
  }

 private:
  TurnPacer pacer_{500us};
  TimePoint now_;
};

TEST_F(TurnPacerTest, PacesOnlyWhileTolerantEventsCanBatch) {
  EXPECT_EQ(run_window(10, 0), 0us);
  EXPECT_EQ(run_window(1000, 500), 500us);
  EXPECT_EQ(run_window(0, 0), 0us);
}

TEST_F(TurnPacerTest, DoesNotPaceMostlyLocalWork) { EXPECT_EQ(run_window(1000, 5000), 0us); }

}  // namespace
}  // namespace interlock::node
