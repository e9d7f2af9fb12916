#pragma once

#include <algorithm>

#include "base/time.h"

namespace interlock {

// Measures how long events wait for a thread: the mean, over about the last `window`, of the work
// that it had done since its queue was last empty. Idle time counts as no delay. Reads no clock.
class QueueDelayMeter {
 public:
  static constexpr Duration window = 200ms;
  // So that one stall of the thread is soon forgotten.
  static constexpr Duration max_sample = 200ms;

  // The thread has worked from `start_time` to `end_time`. `is_drained` is false if it has left
  // events in its queue.
  void record_turn(TimePoint start_time, TimePoint end_time, bool is_drained) {
    backlog_ = std::min(backlog_ + (end_time - start_time), max_sample);
    mean_ms_ = blend_sample(blend_sample(mean_ms_, {}, start_time - last_end_time_), backlog_,
                            end_time - start_time);
    if (is_drained) backlog_ = {};
    last_end_time_ = end_time;
  }

  Duration get_delay(TimePoint now) const {
    return from_milliseconds(blend_sample(mean_ms_, {}, now - last_end_time_));
  }

 private:
  static double blend_sample(double mean_ms, Duration sample, Duration duration) {
    const double weight = std::clamp(to_milliseconds(duration) / to_milliseconds(window), 0.0, 1.0);
    return mean_ms + weight * (to_milliseconds(sample) - mean_ms);
  }

  Duration backlog_{};
  double mean_ms_ = 0;
  TimePoint last_end_time_;
};

}  // namespace interlock
