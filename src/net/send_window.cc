#include "net/send_window.h"

#include <algorithm>
#include <utility>

namespace interlock::net {
namespace {

constexpr std::size_t max_window_bytes = std::size_t{32} << 20;
// A window that has held nothing back for this long says nothing about the network.
constexpr Duration idle_timeout = 5s;
constexpr Duration base_period = 5min;
constexpr Duration min_stall_timeout = 15s;

}  // namespace

std::size_t SendWindow::take_bytes(std::size_t byte_count, TimePoint now) {
  const std::size_t unacknowledged_bytes = sent_byte_count_ - acknowledged_byte_count_;
  if (now - limited_time_ > idle_timeout) {
    window_bytes_ =
        std::max(initial_window_bytes, std::min(window_bytes_, 2 * unacknowledged_bytes));
  }
  const std::size_t taken_count =
      std::min(byte_count, window_bytes_ - std::min(window_bytes_, unacknowledged_bytes));
  if (taken_count < byte_count) limited_time_ = now;
  if (taken_count > 0) chunks_.push_back({sent_byte_count_ += taken_count, now});
  return taken_count;
}

void SendWindow::record_acknowledgement(std::uint64_t byte_count, TimePoint now) {
  if (byte_count <= acknowledged_byte_count_ || byte_count > sent_byte_count_) return;
  // A smaller acknowledgement has waited for the receiver's timer.
  const bool is_prompt =
      byte_count - std::exchange(acknowledged_byte_count_, byte_count) >= acknowledgement_bytes;
  while (!chunks_.empty() && chunks_.front().end_offset < byte_count) chunks_.pop_front();
  if (!is_prompt || byte_count <= unpaced_byte_count_) return;
  round_trip_time_ = std::min(round_trip_time_, now - chunks_.front().send_time);
  if (byte_count > round_end_offset_) finish_round(now);
}

void SendWindow::finish_round(TimePoint now) {
  if (now >= period_end_time_) {
    period_end_time_ = now + base_period;
    previous_base_time_ = std::exchange(base_time_, Duration::max());
  }
  base_time_ = std::min(base_time_, round_trip_time_);
  const Duration base_time = std::min(base_time_, previous_base_time_);
  const Duration delay = round_trip_time_ - base_time;
  detect_longer_route(delay > target_delay && window_bytes_ == min_window_bytes, now);
  if (delay > target_delay) {
    window_bytes_ =
        window_bytes_ * (base_time + target_delay / 2).count() / round_trip_time_.count();
  } else if (limited_time_ >= round_start_time_ && delay < target_delay / 2) {
    // An adopted minimum may include a queue, which doubling would multiply.
    const bool can_double = delay < target_delay / 8 && now >= backoff_end_time_;
    window_bytes_ += can_double ? window_bytes_ : window_bytes_ / 8;
  }
  window_bytes_ = std::clamp(window_bytes_, min_window_bytes, max_window_bytes);
  round_trip_time_ = Duration::max();
  round_end_offset_ = sent_byte_count_;
  round_start_time_ = now;
}

// A delay that the minimum window does not remove is a longer route, or the queue of other
// connections. In the second case the connections would raise each other's minimums in turn, so
// stall_timeout_ grows with each adoption, until two periods pass without one.
void SendWindow::detect_longer_route(bool is_stalled, TimePoint now) {
  if (!is_stalled) {
    stall_round_trip_time_ = Duration::max();
    return;
  }
  if (stall_round_trip_time_ == Duration::max()) stall_start_time_ = now;
  stall_round_trip_time_ = std::min(stall_round_trip_time_, round_trip_time_);
  if (now >= backoff_end_time_) stall_timeout_ = min_stall_timeout;
  if (now - stall_start_time_ < stall_timeout_) return;
  base_time_ = previous_base_time_ = std::exchange(stall_round_trip_time_, Duration::max());
  backoff_end_time_ = now + 2 * base_period;
  stall_timeout_ *= 4;
}

}  // namespace interlock::net
