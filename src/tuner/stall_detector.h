#pragma once

#include <optional>

#include "base/time.h"

namespace interlock::tuner {

// Recognizes a period in which a site's log syncs are far slower than usual. A lasting slowdown
// becomes the usual duration within minutes, so it does not stop learning for good.
class StallDetector {
 public:
  explicit StallDetector(TimePoint now) : sample_time_(now) {}

  void record_sample(TimePoint now, Duration sync_duration);
  // Also true while the queues that a stall left are drained.
  bool is_stalled(TimePoint now) const { return now < stall_end_time_; }

 private:
  TimePoint sample_time_;
  double usual_sync_ms_ = 0;
  std::optional<TimePoint> slowdown_start_time_;
  TimePoint stall_end_time_;
};

}  // namespace interlock::tuner
