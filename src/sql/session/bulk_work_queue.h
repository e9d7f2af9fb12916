#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <functional>
#include <utility>

#include "sql/session/timer_queue.h"

namespace interlock::sql {

// Runs the slices of bulk work of a gateway thread in order, one in each turn of its event loop.
// So a short statement waits for one slice, however many connections load rows. Beside other
// clients, it pauses after a slice for as long as that took. Not thread-safe.
class BulkWorkQueue {
 public:
  BulkWorkQueue(TimerQueue& timers, std::function<TimePoint()> get_time)
      : timers_(timers), get_time_(std::move(get_time)) {}

  // `slice` never runs inside this call, and may add further slices.
  void add_slice(std::function<void()> slice) {
    slices_.push_back(std::move(slice));
    if (slices_.size() == 1) schedule_slice();
  }

  // Call it for every statement of the thread.
  void record_statement() { ++statement_count_; }

 private:
  // A load itself has about one statement for each slice.
  static constexpr std::size_t min_busy_statement_count = 6;
  static constexpr Duration max_pause = 50ms;

  // A timer that is not yet due waits for the next turn.
  void schedule_slice() {
    timer_ =
        timers_.start_timer(std::max(get_time_() + 1us, pause_end_time_), [this] { run_slice(); });
  }

  void run_slice() {
    const bool is_busy = std::exchange(statement_count_, 0) >= min_busy_statement_count;
    const TimePoint start_time = get_time_();
    slices_.front()();
    slices_.pop_front();
    const TimePoint end_time = get_time_();
    if (is_busy) pause_end_time_ = end_time + std::min(end_time - start_time, max_pause);
    if (!slices_.empty()) schedule_slice();
  }

  TimerQueue& timers_;
  std::function<TimePoint()> get_time_;
  std::deque<std::function<void()>> slices_;  // The first is running or scheduled.
  TimerQueue::Timer timer_;
  TimePoint pause_end_time_;
  std::size_t statement_count_ = 0;  // Since the last slice.
};

}  // namespace interlock::sql
