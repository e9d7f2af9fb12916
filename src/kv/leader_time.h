#pragma once

#include <cstdint>

#include "base/time.h"

namespace interlock::kv {

// Of a lease that is stored in a row, and measured with LeaderTime.
inline constexpr Duration max_lease_duration = 60s;

// A reading of the monotonic clock of a site's leader, which starts at 0 in each term.
struct LeaderTime {
  // Returns a lower bound of the time since `earlier`, a reading of this or an earlier leader.
  Duration compute_time_since(const LeaderTime& earlier) const {
    return clock_id == earlier.clock_id ? elapsed_time - earlier.elapsed_time : elapsed_time;
  }

  std::uint64_t clock_id = 0;
  Duration elapsed_time{};
  // The site has lost log entries so recently that a lease which they granted may still be in use.
  bool may_have_lost_leases = false;
};

}  // namespace interlock::kv
