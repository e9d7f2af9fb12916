#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace interlock::site {

// Decides when a leader logs the records of cross-site transactions, and when it sends messages to
// other sites. The ticks are the multiples of an interval. Between two of them it proposes one such
// batch, and sends once, as soon as that batch is applied. The first batch and message after an
// idle tick do not wait. It affects only speed. See journal/event_loop.md.
class TickSchedule {
 public:
  // A cross-site round waits for three ticks, on average half an interval for each.
  static Duration choose_interval(Duration max_interval, std::optional<Duration> round_trip_time) {
    constexpr int ticks_per_round_trip = 20;
    // Sites with similar round trips get equal intervals, which also do not follow each sample.
    constexpr Duration granularity = 250us;
    const Duration interval = round_trip_time.value_or(0us) / ticks_per_round_trip;
    return std::min(max_interval, interval - interval % granularity);
  }

  Duration get_interval() const { return interval_; }
  void set_interval(Duration interval) { interval_ = interval; }

  // Returns the earliest time for an entry that has only records of cross-site transactions.
  TimePoint get_proposal_time() const { return next_proposal_time_; }
  // These two are for each entry that has such a record.
  void record_proposal(TimePoint now) {
    next_proposal_time_ = find_next_multiple(now, interval_);
    ++unapplied_entry_count_;
  }
  void record_applied_entry() {
    --unapplied_entry_count_;
    has_applied_entry_ = true;
  }

  // Returns the earliest time for messages. They wait for the votes and decisions of an unapplied
  // entry, but for one further tick at most.
  TimePoint get_send_time() const {
    if (has_applied_entry_) return TimePoint::min();
    return next_send_time_ + (unapplied_entry_count_ > 0 ? interval_ : 0us);
  }
  // Call it in each turn from get_send_time() on.
  void record_send_opportunity(TimePoint now, bool has_sent) {
    has_applied_entry_ = false;
    if (has_sent) next_send_time_ = find_next_multiple(now, interval_);
  }

 private:
  Duration interval_{};
  TimePoint next_proposal_time_;
  TimePoint next_send_time_;
  int unapplied_entry_count_ = 0;
  bool has_applied_entry_ = false;
};

}  // namespace interlock::site
