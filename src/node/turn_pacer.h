#pragma once

#include <cstdint>

#include "base/time.h"

namespace interlock::node {

// Decides when an event loop should space out its turns (net::EventLoop::set_turn_interval()).
//
// Pacing saves wake-ups and system calls but delays each event. That is negligible for work that
// takes a WAN round trip anyway, and would cripple a client that waits only for its own site. So a
// loop paces only while delay-tolerant events are frequent enough to share turns, and are a large
// share of all events. Not thread-safe. See journal/event_loop.md.
class TurnPacer {
 public:
  explicit TurnPacer(Duration turn_interval) : turn_interval_(turn_interval) {}

  void record_event(bool is_delay_tolerant) {
    ++event_count_;
    tolerant_event_count_ += is_delay_tolerant ? 1 : 0;
  }

  // Returns the turn interval that the last complete window calls for.
  Duration update_interval(TimePoint now) {
    if (const Duration elapsed = now - window_start_; elapsed >= window_duration) {
      is_pacing_ = 2 * tolerant_event_count_ * turn_interval_ >= elapsed &&
                   3 * tolerant_event_count_ >= event_count_;
      window_start_ = now;
      event_count_ = 0;
      tolerant_event_count_ = 0;
    }
    return is_pacing_ ? turn_interval_ : 0us;
  }

 private:
  static constexpr Duration window_duration = 100ms;

  Duration turn_interval_;
  TimePoint window_start_;
  std::int64_t event_count_ = 0;
  std::int64_t tolerant_event_count_ = 0;
  bool is_pacing_ = false;
};

}  // namespace interlock::node
