#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/time.h"

namespace interlock::net {

// Limits the unacknowledged bytes of one connection by the queueing delay that they cause. TCP
// fills a bottleneck's queue, in which the heartbeats of other connections then wait. This window
// shrinks while the round trip exceeds its minimum by target_delay. Reads no clock.
class SendWindow {
 public:
  // The receiver acknowledges at once whenever it has this many unacknowledged bytes.
  static constexpr std::size_t acknowledgement_bytes = std::size_t{16} << 10;
  static constexpr Duration target_delay = 60ms;

  // Returns how many of `byte_count` waiting bytes may be sent now, and counts them as sent.
  std::size_t take_bytes(std::size_t byte_count, TimePoint now);
  // Counts bytes that are sent regardless of the window, before any that it lets pass.
  void record_sent_bytes(std::size_t byte_count) {
    unpaced_byte_count_ = sent_byte_count_ += byte_count;
  }
  // `byte_count` is the total that the receiver has.
  void record_acknowledgement(std::uint64_t byte_count, TimePoint now);

 private:
  static constexpr std::size_t min_window_bytes = 2 * acknowledgement_bytes;
  static constexpr std::size_t initial_window_bytes = std::size_t{256} << 10;

  struct Chunk {
    std::uint64_t end_offset;
    TimePoint send_time;
  };

  void finish_round(TimePoint now);
  void detect_longer_route(bool is_stalled, TimePoint now);

  std::size_t window_bytes_ = initial_window_bytes;
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t unpaced_byte_count_ = 0;  // Their send times are not known.
  std::uint64_t acknowledged_byte_count_ = 0;
  std::deque<Chunk> chunks_;  // Unacknowledged.
  TimePoint limited_time_;    // When the window last held bytes back.

  // A round ends when the first byte that was sent after its start is acknowledged.
  std::uint64_t round_end_offset_ = 0;
  TimePoint round_start_time_;
  Duration round_trip_time_ = Duration::max();  // The round's minimum.
  // The minimums of the current and the previous period, so that a longer route is adopted.
  Duration base_time_ = Duration::max();
  Duration previous_base_time_ = Duration::max();
  TimePoint period_end_time_;

  // A stall is a series of rounds that exceed target_delay although the window is at its minimum.
  TimePoint stall_start_time_;
  Duration stall_round_trip_time_ = Duration::max();  // The stall's minimum, or max() without one.
  Duration stall_timeout_{};
  TimePoint backoff_end_time_;  // Two periods after a stall last replaced the minimums.
};

}  // namespace interlock::net
