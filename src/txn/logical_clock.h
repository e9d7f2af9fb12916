#pragma once

#include "base/time.h"
#include "txn/protocol.h"

namespace interlock::txn {

// Advances with the monotonic clock, and moves past every value that it observes.
class LogicalClock {
 public:
  LogicalTime read_time(TimePoint now) const { return now.time_since_epoch().count() + offset_; }

  void move_past(LogicalTime observed, TimePoint now) {
    if (observed >= read_time(now)) offset_ += observed + 1 - read_time(now);
  }

  // Starts at `time`, whatever the monotonic clock's epoch.
  void start_at(LogicalTime time, TimePoint now) {
    offset_ = time - now.time_since_epoch().count();
  }

 private:
  LogicalTime offset_ = 0;  // Modulo 2^64.
};

}  // namespace interlock::txn
