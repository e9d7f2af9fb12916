#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/random.h"
#include "base/time.h"

namespace interlock::support {

// Runs a task after a delay in virtual time. Tasks with equal times run in the order of the calls.
using ScheduleFunction = std::function<void(Duration delay, std::function<void()> task)>;

// Virtual time, which starts at TimePoint() and advances from one task to the next.
class EventLoop {
 public:
  TimePoint get_time() const { return now_; }
  void schedule_task(Duration delay, std::function<void()> task);

  // Runs tasks until `is_done` returns true. Returns false if `timeout` passes first.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);

 private:
  struct Event {
    TimePoint time;
    std::uint64_t sequence_number;
    std::function<void()> task;
  };

  TimePoint now_;
  std::uint64_t next_sequence_number_ = 0;
  std::vector<Event> heap_;
};

// Returns a value in [low, high] whose logarithm is uniform, so that every magnitude occurs.
Duration draw_duration(Random& random, Duration low, Duration high);

}  // namespace interlock::support
