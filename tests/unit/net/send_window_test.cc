#include "net/send_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <limits>
#include <vector>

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

  // The acknowledgement of unpaced bytes arrives `delay` after the first paced ones have left.
  void start_unpaced(Duration delay, Duration round_trip_time) {
    window_.record_sent_bytes(100'000);
    const std::size_t paced_byte_count = window_.take_bytes(50'000, now_);
    window_.record_acknowledgement(sent_byte_count_ += 100'000, now_ + delay);
    window_.record_acknowledgement(sent_byte_count_ += paced_byte_count, now_ += round_trip_time);
  }

 private:
  SendWindow window_;
  TimePoint now_ = TimePoint{} + 60s;
  std::uint64_t sent_byte_count_ = 0;
};

TEST_F(SendWindowTest, UnpacedBytesGiveNoRoundTripTime) {
  start_unpaced(55ms, 100ms);
  EXPECT_GE(send_for(2s, 100ms), std::size_t{16} << 20);
}

TEST_F(SendWindowTest, AdoptsALongerRouteWithinTenMinutes) {
  const std::size_t initial_byte_count = send_for(10s, 20ms);
  EXPECT_EQ(send_for(10min, 200ms), initial_byte_count);
}

TEST_F(SendWindowTest, AdoptsALongerRouteWithinAMinute) {
  const std::size_t initial_byte_count = send_for(10s, 20ms);
  EXPECT_EQ(send_for(1min, 200ms), initial_byte_count);
}

TEST_F(SendWindowTest, AdoptsFurtherLongerRoutes) {
  const std::size_t initial_byte_count = send_for(10s, 20ms);
  send_for(30s, 120ms);
  EXPECT_EQ(send_for(90s, 220ms), initial_byte_count);
  send_for(11min, 20ms);
  EXPECT_EQ(send_for(1min, 200ms), initial_byte_count);
}

// Returns the highest queueing delay within `duration`. The senders start
// `start_interval` apart, always have data, and share a queue of 4 MiB/s.
Duration simulate_bottleneck(std::size_t sender_count, Duration start_interval, Duration duration) {
  struct Packet {
    std::size_t sender_index;
    std::uint64_t end_offset;
    TimePoint acknowledgement_time;
  };
  constexpr std::size_t packet_bytes = SendWindow::acknowledgement_bytes;
  constexpr Duration packet_time = Duration(1s) / 256;
  const TimePoint start_time = TimePoint{} + 60s;
  std::vector<SendWindow> windows(sender_count);
  std::vector<std::uint64_t> taken_byte_counts(sender_count);
  std::vector<std::uint64_t> queued_byte_counts(sender_count);
  std::deque<Packet> packets;
  TimePoint queue_end_time;
  Duration max_delay{};
  for (TimePoint now = start_time; now < start_time + duration; now += 4ms) {
    for (; !packets.empty() && packets.front().acknowledgement_time <= now; packets.pop_front())
      windows[packets.front().sender_index].record_acknowledgement(packets.front().end_offset, now);
    TimePoint sender_start_time = start_time;
    for (std::size_t index = 0; index < sender_count && sender_start_time <= now; ++index) {
      sender_start_time += start_interval;
      taken_byte_counts[index] +=
          windows[index].take_bytes(std::numeric_limits<std::size_t>::max(), now);
      while (queued_byte_counts[index] + packet_bytes <= taken_byte_counts[index]) {
        queue_end_time = std::max(queue_end_time, now) + packet_time;
        packets.push_back(
            {index, queued_byte_counts[index] += packet_bytes, queue_end_time + 100ms});
      }
    }
    max_delay = std::max(max_delay, queue_end_time - now);
  }
  return max_delay;
}

// The second sender's start alone causes a delay of 462 ms, and stalls the first sender.
TEST(SendWindowSharing, AdoptingAnotherSendersQueueAddsNoDelay) {
  EXPECT_LT(simulate_bottleneck(2, 20s, 4min), 500ms);
}

}  // namespace
}  // namespace interlock::net
