#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

// Counts the outcomes and the in-flight time of one site's transactions.
class LoadMeter {
 public:
  // `retry_delay` is the time since the previous attempt aborted, in which the user also waited.
  void record_start(TimePoint now, Duration retry_delay) {
    advance_time(now);
    ++running_count_;
    in_flight_time_ += retry_delay;
  }

  void record_end(TimePoint now) {
    advance_time(now);
    --running_count_;
  }

  // `latency` counts from the first attempt.
  void record_commit(Duration latency, std::uint32_t round_count) {
    const double seconds = to_milliseconds(latency) / 1000;
    counts_.set_commits(counts_.commits() + 1);
    counts_.set_committed_rounds(counts_.committed_rounds() + round_count);
    counts_.set_latency_seconds(counts_.latency_seconds() + seconds);
    counts_.set_squared_latency_seconds(counts_.squared_latency_seconds() + seconds * seconds);
  }

  void record_lock_timeout() { counts_.set_lock_timeouts(counts_.lock_timeouts() + 1); }

  // Returns the counts since the previous call.
  proto::WindowCounts take_counts(TimePoint now) {
    advance_time(now);
    counts_.set_in_flight_seconds(to_milliseconds(std::exchange(in_flight_time_, {})) / 1000);
    return std::exchange(counts_, {});
  }

 private:
  void advance_time(TimePoint now) {
    in_flight_time_ += running_count_ * (now - std::exchange(last_time_, now));
  }

  proto::WindowCounts counts_;
  Duration in_flight_time_{};
  std::int64_t running_count_ = 0;
  TimePoint last_time_;
};

}  // namespace interlock::tuner
