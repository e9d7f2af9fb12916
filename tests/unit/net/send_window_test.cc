#include "net/send_window.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstddef>
#include <cstdint>
#include <limits>

#include "base/time.h"

namespace interlock::net {
namespace {

// A sender that always has data, on a link without a bottleneck.
class SendWindowTest : public testing::Test {
 protected:
  // Returns the bytes of the last round trip.
  std::size_t send_for(Duration duration, Duration round_trip_time) {
    std::size_t byte_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      byte_count = window_.take_bytes(std::numeric_limits<std::size_t>::max(), now_);
      now_ += round_trip_time;
      window_.record_acknowledgement(sent_byte_count_ += byte_count, now_);
    }
    return byte_count;
  }

 private:
  SendWindow window_;
  TimePoint now_ = TimePoint{} + 60s;
  std::uint64_t sent_byte_count_ = 0;
};

TEST_F(SendWindowTest, AdoptsALongerRouteWithinTenMinutes) {
  const std::size_t initial_byte_count = send_for(10s, 20ms);
  EXPECT_EQ(send_for(10min, 200ms), initial_byte_count);
}

// Expected to fail, as BUG-292.
TEST_F(SendWindowTest, AdoptsALongerRouteWithinAMinute) {
  const std::size_t initial_byte_count = send_for(10s, 20ms);
  const std::size_t byte_count = send_for(1min, 200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, initial_byte_count), "32768");
}

}  // namespace
}  // namespace interlock::net
