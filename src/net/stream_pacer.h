#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "net/tcp_statistics.h"

namespace interlock::net {

// Limits the rate of a background connection while it fills a queue in the network, which would
// delay every other connection on that path. As in LEDBAT (RFC 6817), the signal is the rise of the
// round trip. A slower connection tolerates a longer queue, so the fastest transfer yields
// first. Not thread-safe. Performs no I/O. See journal/mirrors_on_every_node.md.
class StreamPacer {
 public:
  static constexpr std::uint32_t unlimited_rate = UINT32_MAX;
  static constexpr std::uint32_t min_rate = 256 << 10;

  // Call it about every 100 ms. Returns the limit, in bytes per second. There is none
  // without `has_bulk_data`: a mirror that lags costs its clients a round trip for each statement.
  std::uint32_t update_rate(const TransferSample& sample, bool has_bulk_data, TimePoint now);

 private:
  void record_sample(const TransferSample& sample, bool has_bulk_data, TimePoint now);
  Duration get_base_round_trip() const { return std::min(min_round_trip_, previous_round_trip_); }

  std::uint32_t rate_ = unlimited_rate;
  TimePoint sample_time_;
  std::uint64_t acknowledged_bytes_ = 0;
  // The least of the current window, and of the one before it.
  Duration min_round_trip_ = Duration::max();
  Duration previous_round_trip_ = Duration::max();
  TimePoint window_end_time_;
  TimePoint next_decrease_time_;
  // As of the last sample without a queue.
  TimePoint uncongested_time_;
  std::uint32_t uncongested_rate_ = unlimited_rate;
};

}  // namespace interlock::net
