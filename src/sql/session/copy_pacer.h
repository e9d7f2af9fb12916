#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/future.h"
#include "base/task.h"
#include "base/time.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

// Limits the share of a gateway thread's time in which it parses the data of COPY. That also limits
// the work which those rows cause on other threads, in proportion to the machine's speed.
//
// The oldest chunk goes first, so concurrent statements send their chunks one after another instead
// of together. Not thread-safe. Reads no clock.
class CopyPacer {
 public:
  // `timers` must outlive this object.
  explicit CopyPacer(TimerQueue& timers) : timers_(timers) {}

  // True if the chunk that began at `chunk_start_time` must call wait_for_turn().
  bool must_wait(TimePoint chunk_start_time, TimePoint now) const;
  // Ends at `deadline` at the latest. The caller may destroy the task, and this object outlives it.
  Task<> wait_for_turn(TimePoint chunk_start_time, TimePoint deadline);
  void record_work(TimePoint start_time, TimePoint end_time);

 private:
  using Key = std::pair<TimePoint, std::uint64_t>;

  void schedule_turn();

  TimerQueue& timers_;
  TimePoint idle_time_;  // When the recorded work and its pauses end.
  std::map<Key, Future<bool>::Resolver> waiters_;
  std::uint64_t wait_count_ = 0;
  TimerQueue::Timer turn_timer_;
};

}  // namespace interlock::sql
