#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

// Counts the outcomes and the in-flight time of one site's transactions.
class LoadMeter {
 public:
  // `retry_delay` is the time since the previous attempt aborted, in which the user also waited.
  // It is set only for a retry.
  void record_start(TimePoint now, std::optional<Duration> retry_delay) {
    advance_time(now);
    ++running_count_;
    if (!retry_delay) return;
    ++retrying_count_;
    in_flight_time_ += *retry_delay;
    retry_time_ += *retry_delay;
  }

  void record_end(TimePoint now, bool is_retry) {
    advance_time(now);
    --running_count_;
    retrying_count_ -= is_retry;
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
    counts_.set_retry_seconds(to_milliseconds(std::exchange(retry_time_, {})) / 1000);
    return std::exchange(counts_, {});
  }

 private:
  void advance_time(TimePoint now) {
    const Duration elapsed = now - std::exchange(last_time_, now);
    in_flight_time_ += running_count_ * elapsed;
    retry_time_ += retrying_count_ * elapsed;
  }

  proto::WindowCounts counts_;
  Duration in_flight_time_{};
  Duration retry_time_{};
  std::int64_t running_count_ = 0;
  std::int64_t retrying_count_ = 0;
  TimePoint last_time_;
};

}  // namespace interlock::tuner
