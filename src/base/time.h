#pragma once

#include <chrono>

namespace interlock {

using Duration = std::chrono::microseconds;
// Monotonic time. Values from different processes are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Calendar time, for now() and for display only. No protocol decision depends on it.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

using namespace std::chrono_literals;

// Returns the first multiple of `interval` after `now`, or `now` if `interval` is 0. Periodic work
// that is due at such times shares its wake-ups and messages with other such work.
constexpr TimePoint find_next_multiple(TimePoint now, Duration interval) {
  return interval == 0us ? now : now - now.time_since_epoch() % interval + interval;
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

constexpr Duration from_milliseconds(double milliseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds));
}

}  // namespace interlock
