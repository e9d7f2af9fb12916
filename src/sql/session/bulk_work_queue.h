#pragma once

#include <deque>
#include <functional>

#include "sql/session/timer_queue.h"

namespace interlock::sql {

// Runs the slices of bulk work of a gateway thread in order, one in each turn of its event loop.
// So a short statement waits for one slice, however many connections load rows. Not thread-safe.
class BulkWorkQueue {
 public:
  BulkWorkQueue(TimerQueue& timers, std::function<TimePoint()> get_time)
      : timers_(timers), get_time_(std::move(get_time)) {}

  // `slice` never runs inside this call, and may add further slices.
  void add_slice(std::function<void()> slice) {
    slices_.push_back(std::move(slice));
    if (slices_.size() == 1) schedule_slice();
  }

 private:
  // A timer that is not yet due waits for the next turn.
  void schedule_slice() {
    timer_ = timers_.start_timer(get_time_() + 1us, [this] {
      slices_.front()();
      slices_.pop_front();
      if (!slices_.empty()) schedule_slice();
    });
  }

  TimerQueue& timers_;
  std::function<TimePoint()> get_time_;
  std::deque<std::function<void()>> slices_;  // The first is running or scheduled.
  TimerQueue::Timer timer_;
};

}  // namespace interlock::sql
