#include "net/stream_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace interlock::net {
namespace {

constexpr double mebibyte = 1 << 20;

// A sender that offers `offered_rate` to a link with an unbounded queue. Rates are bytes a second.
struct SimulatedLink {
  // Returns the mean rate of the acknowledged bytes.
  double transfer_bytes(std::chrono::seconds duration) {
    const double initial_bytes = acknowledged_bytes;
    max_queue_delay = {};
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 100ms;
      queued_bytes += std::min(offered_rate, max_rate) / 10;
      const double byte_count = std::min(queued_bytes, link_rate / 10);
      queued_bytes -= byte_count;
      acknowledged_bytes += byte_count;
      const Duration queue_delay(static_cast<std::int64_t>(queued_bytes / link_rate * 1e6));
      max_queue_delay = std::max(max_queue_delay, queue_delay);
      max_rate = pacer.update_rate(
          {base_round_trip + queue_delay, static_cast<std::uint64_t>(acknowledged_bytes),
           offered_rate > max_rate},
          has_bulk_data, now);
    }
    return (acknowledged_bytes - initial_bytes) / static_cast<double>(duration.count());
  }

  double offered_rate;
  bool has_bulk_data = true;
  double link_rate = 10 * mebibyte;
  Duration base_round_trip = 100ms;
  StreamPacer pacer;
  TimePoint now;
  double max_rate = StreamPacer::unlimited_rate;
  double queued_bytes = 0;
  double acknowledged_bytes = 0;
  Duration max_queue_delay{};  // During the last transfer_bytes().
};

TEST(StreamPacerTest, DoesNotLimitAStreamThatFitsTheLink) {
  SimulatedLink link{.offered_rate = 9 * mebibyte};
  link.transfer_bytes(60s);
  EXPECT_EQ(link.max_rate, StreamPacer::unlimited_rate);
}

TEST(StreamPacerTest, KeepsTheQueueShortAndUsesMostOfTheLink) {
  SimulatedLink link{.offered_rate = 20 * mebibyte};
  link.transfer_bytes(5s);
  EXPECT_GT(link.transfer_bytes(120s), 0.7 * link.link_rate);
  EXPECT_LT(link.max_queue_delay, 50ms);
}

TEST(StreamPacerTest, NeverLimitsSmallBatches) {
  SimulatedLink link{.offered_rate = 2 * mebibyte, .has_bulk_data = false};
  link.transfer_bytes(5s);
  link.base_round_trip = 200ms;
  EXPECT_NEAR(link.transfer_bytes(2s), link.offered_rate, 1);
}

TEST(StreamPacerTest, RecoversAfterThePathBecomesLonger) {
  SimulatedLink link{.offered_rate = 5 * mebibyte};
  link.transfer_bytes(5s);
  link.base_round_trip = 200ms;
  link.transfer_bytes(4s);
  EXPECT_DOUBLE_EQ(link.transfer_bytes(5s), link.offered_rate);
}

}  // namespace
}  // namespace interlock::net
