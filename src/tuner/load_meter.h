#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"
#include "proto/tuner.pb.h"

namespace interlock::tuner {

// Counts the outcomes and the in-flight time of one site's attempts.
class LoadMeter {
 public:
  // `backoff` is the time that the attempt's client was delayed before it.
  void record_start(TimePoint now, Duration backoff) {
    advance_time(now);
    ++running_count_;
    in_flight_time_ += backoff;
  }

  void record_end(TimePoint now) {
    advance_time(now);
    --running_count_;
  }

  void record_commit(std::uint32_t round_count) {
    counts_.set_commits(counts_.commits() + 1);
    counts_.set_committed_rounds(counts_.committed_rounds() + round_count);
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
