#pragma once

#include <array>
#include <cstddef>

#include "base/time.h"

namespace interlock::tuner {

inline constexpr std::size_t timeout_table_size = 10;

// Lock-wait timeouts by count of row locks held (version checks do not count). Larger counts share
// the last entry. The lock's site applies the jitter and the transaction's deadline.
using TimeoutTable = std::array<Duration, timeout_table_size>;
using TimeoutsMs = std::array<double, timeout_table_size>;

// Within 1% of the best table for the main job, and a short search from that of heavier contention.
inline constexpr TimeoutsMs default_timeouts_ms = {1000, 150, 150, 170, 200,
                                                   230,  270, 310, 350, 400};

}  // namespace interlock::tuner
