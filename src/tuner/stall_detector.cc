#include "tuner/stall_detector.h"

#include <algorithm>
#include <utility>

namespace interlock::tuner {
namespace {

constexpr double slowdown_factor = 3;
constexpr double slowdown_margin_ms = 50;
// Healthy disks have shorter slowdowns, which are part of a measurement's noise.
constexpr Duration min_stall_duration = 2s;
constexpr Duration drain_duration = 5s;
constexpr Duration averaging_duration = 300s;

}  // namespace

void StallDetector::record_sample(TimePoint now, Duration sync_duration) {
  const double sync_ms = to_milliseconds(sync_duration);
  if (sync_ms <= slowdown_factor * usual_sync_ms_ + slowdown_margin_ms) {
    slowdown_start_time_.reset();
  } else if (!slowdown_start_time_) {
    slowdown_start_time_ = now;
  } else if (now - *slowdown_start_time_ >= min_stall_duration) {
    stall_end_time_ = now + drain_duration;
  }
  const double weight =
      to_milliseconds(now - std::exchange(sample_time_, now)) / to_milliseconds(averaging_duration);
  usual_sync_ms_ += std::min(weight, 1.0) * (sync_ms - usual_sync_ms_);
}

}  // namespace interlock::tuner
