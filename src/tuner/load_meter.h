#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"
#include "proto/tuner.pb.h"
#include "tuner/timeout_table.h"

namespace interlock::tuner {

enum class AttemptOutcome {
  committed,
  lock_timeout,  // 40P01.
  other_abort,   // Rollback, constraint error, failed validation, unreachable site, deadline.
};

// Counts the outcomes and the in-flight time of one site's transactions.
class LoadMeter {
 public:
  explicit LoadMeter(TimePoint now) : window_start_time_(now), last_time_(now) {}

  // `retry_delay` is the time since the previous attempt aborted, in which the user also waited.
  void record_start(TimePoint now, Duration retry_delay);
  void record_end(TimePoint now, AttemptOutcome outcome, std::uint32_t round_count,
                  std::uint32_t lock_count);

  // Returns the counts since the previous call.
  proto::WindowCounts take_counts(TimePoint now);
  // Returns the highest entry of the table that recent timeouts used often, at least 2.
  std::uint32_t get_last_used_entry() const;

 private:
  void advance_time(TimePoint now);

  proto::WindowCounts counts_;
  Duration in_flight_time_{};
  std::int64_t running_count_ = 0;
  TimePoint window_start_time_;
  TimePoint last_time_;
  // By the highest entry that the attempt can have used. They decay with each window.
  std::array<double, timeout_table_size> timeout_counts_{};
};

}  // namespace interlock::tuner
