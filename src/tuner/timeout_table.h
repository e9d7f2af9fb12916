#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <iterator>

#include "base/time.h"

namespace interlock::tuner {

inline constexpr std::size_t timeout_table_size = 10;

// Lock-wait timeouts by count of row locks held (version checks do not count). Larger counts share
// the last entry. The lock's site applies the jitter and the transaction's deadline.
using TimeoutTable = std::array<Duration, timeout_table_size>;
using TimeoutsMs = std::array<double, timeout_table_size>;

// Within 1% of the best table for the main job. Its waits usually end in a grant.
inline constexpr TimeoutsMs default_timeouts_ms = {1000, 150, 150, 170, 200,
                                                   230,  270, 310, 350, 400};
// Near the best table under heavy contention, because a blocked transaction soon stops blocking
// others. It is only a candidate, which saves the search several steps.
inline constexpr TimeoutsMs short_timeouts_ms = {1000, 18, 18, 18, 20, 27, 37, 50, 70, 100};

// The last of `timeouts_ms`, which must not be empty, fills the remaining entries.
template <typename Values>
TimeoutsMs make_table(const Values& timeouts_ms) {
  TimeoutsMs table;
  for (int index = 0; index < std::ssize(table); ++index) {
    table[index] = timeouts_ms[std::min<int>(index, std::ssize(timeouts_ms) - 1)];
  }
  return table;
}

}  // namespace interlock::tuner
