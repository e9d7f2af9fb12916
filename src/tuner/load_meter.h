#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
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

// The backlog is the retries whose first attempt is older than this: the queues of saturated rows.
// It carries the past across the start of a trial, which the settling time does not cover.
inline constexpr Duration min_backlog_age = 2s;

// A larger age counts as this, so that the tail's measure is bounded under every table.
inline constexpr Duration max_counted_age = 4s;

struct WaitingCounts {
  // `age` is the time since the first attempt of a running attempt's transaction.
  void add_attempt(Duration age, bool is_retry) {
    backlog_count += is_retry && age > min_backlog_age ? 1 : 0;
    total_age += std::min(age, max_counted_age);
  }

  std::size_t backlog_count = 0;
  Duration total_age{};
  // The transactions that wait for admission at the gateways. They count as in flight, or a lower
  // limit would look like a gain of the table.
  std::size_t queued_count = 0;
};

// Counts the outcomes and the in-flight time of one site's transactions.
class LoadMeter {
 public:
  explicit LoadMeter(TimePoint now) : window_start_time_(now), last_time_(now) {}

  // `retry_delay` is the time since the previous attempt aborted, in which the user also waited.
  void record_start(TimePoint now, Duration retry_delay);
  void record_end(TimePoint now, AttemptOutcome outcome, std::uint32_t round_count,
                  std::uint32_t lock_count);
  void set_waiting_counts(TimePoint now, WaitingCounts counts);

  // Returns the counts since the previous call.
  proto::WindowCounts take_counts(TimePoint now);
  // Returns the highest entry of the table that recent timeouts used often, at least 2.
  std::uint32_t get_last_used_entry() const;

 private:
  void advance_time(TimePoint now);

  proto::WindowCounts counts_;
  Duration in_flight_time_{};
  Duration backlog_time_{};
  Duration queued_time_{};
  std::int64_t running_count_ = 0;
  WaitingCounts waiting_counts_;
  TimePoint window_start_time_;
  TimePoint last_time_;
  // By the highest entry that the attempt can have used. They decay with each window.
  std::array<double, timeout_table_size> timeout_counts_{};
};

}  // namespace interlock::tuner
