#pragma once

#include <cstdint>

#include "base/time.h"

namespace interlock::kv {

// A reading of the monotonic clock of a site's leader, which starts at 0 in each term.
struct LeaderTime {
  // Returns a lower bound of the time since `earlier`, a reading of this or an earlier leader.
  Duration compute_time_since(const LeaderTime& earlier) const {
    return clock_id == earlier.clock_id ? elapsed_time - earlier.elapsed_time : elapsed_time;
  }

  std::uint64_t clock_id = 0;
  Duration elapsed_time{};
};

}  // namespace interlock::kv
