#include "net/stream_pacer.h"

#include <utility>

namespace interlock::net {
namespace {

// The tolerated queue is the first plus the second divided by the rate in MiB/s.
constexpr Duration min_queue_delay = 10ms;
constexpr Duration scaled_queue_delay = 15ms;
constexpr double decrease_factor = 0.7;
constexpr double increase_factor = 1.08;
constexpr Duration round_trip_window = 30s;
// The decreases of this long drain any queue of the connection's own.
constexpr Duration max_congestion_duration = 3s;

std::uint32_t clamp_rate(double rate) {
  return static_cast<std::uint32_t>(
      std::clamp<double>(rate, StreamPacer::min_rate, StreamPacer::unlimited_rate));
}

}  // namespace

std::uint32_t StreamPacer::update_rate(const TransferSample& sample, bool has_bulk_data,
                                       TimePoint now) {
  record_sample(sample, has_bulk_data, now);
  return has_bulk_data ? rate_ : unlimited_rate;
}

void StreamPacer::record_sample(const TransferSample& sample, bool has_bulk_data, TimePoint now) {
  const Duration elapsed = now - std::exchange(sample_time_, now);
  const std::uint64_t byte_count =
      sample.acknowledged_bytes - std::exchange(acknowledged_bytes_, sample.acknowledged_bytes);
  if (byte_count == 0 || elapsed <= 0s) {  // The round trip is out of date.
    uncongested_time_ += elapsed;
    return;
  }
  if (now >= window_end_time_) {
    window_end_time_ = now + round_trip_window;
    previous_round_trip_ = std::exchange(min_round_trip_, Duration::max());
  }
  min_round_trip_ = std::min(min_round_trip_, sample.round_trip);
  const std::uint32_t sent_rate =
      std::min(rate_, clamp_rate(static_cast<double>(byte_count) * 1e3 / to_milliseconds(elapsed)));
  const Duration max_queue_delay = min_queue_delay + scaled_queue_delay * (1 << 20) / sent_rate;
  if (!has_bulk_data || sample.round_trip - get_base_round_trip() <= max_queue_delay) {
    if (!has_bulk_data || sample.has_unsent_bytes) rate_ = clamp_rate(rate_ * increase_factor);
    uncongested_time_ = now;
    uncongested_rate_ = rate_;
  } else if (now - uncongested_time_ >= max_congestion_duration) {
    // The path has become longer, or other traffic fills the queue.
    min_round_trip_ = previous_round_trip_ = sample.round_trip;
    rate_ = uncongested_rate_;
  } else if (now >= next_decrease_time_) {
    // The effect of a decrease shows only after a round trip.
    next_decrease_time_ = now + sample.round_trip;
    rate_ = clamp_rate(sent_rate * decrease_factor);
  }
}

}  // namespace interlock::net
