#include "storage/rows/read_load_meter.h"

#include <gtest/gtest.h>

#include "base/time.h"

namespace interlock::storage {
namespace {

struct ReadPattern {
  Duration duration;
  std::size_t key_count = 1;
  int repeat_count = 1;
};

// Repeats `patterns` on one thread for a second, with `pause` after each repetition.
bool is_slow_after(std::initializer_list<ReadPattern> patterns, Duration pause = 0us) {
  ReadLoadMeter meter;
  // In the future, so that the last window stays recent however long the test is delayed.
  const ReadLoadMeter::Clock::time_point start_time = ReadLoadMeter::Clock::now() + 1h;
  for (auto now = start_time; now < start_time + 1s; now += pause) {
    for (const ReadPattern& pattern : patterns) {
      for (int index = 0; index < pattern.repeat_count; ++index, now += pattern.duration)
        meter.record_read(now, now + pattern.duration, pattern.key_count);
    }
  }
  return meter.is_slow();
}

TEST(ReadLoadMeterTest, OneBlockedThreadIsEnoughAtAnyLatency) {
  EXPECT_TRUE(is_slow_after({{300us}}));
  EXPECT_TRUE(is_slow_after({{10ms}}));
  EXPECT_TRUE(is_slow_after({{2ms}, {10us, 1, 4}}, 3ms));
}

TEST(ReadLoadMeterTest, RareDiskReadsAreNotSlow) { EXPECT_FALSE(is_slow_after({{1ms}}, 10ms)); }

TEST(ReadLoadMeterTest, BatchesAndPreemptionsAreNotSlow) {
  EXPECT_FALSE(is_slow_after({{500us, 32}}));
  EXPECT_FALSE(is_slow_after({{6ms}, {15us, 1, 200}}));
}

}  // namespace
}  // namespace interlock::storage
