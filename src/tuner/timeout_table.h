#pragma once

#include <array>
#include <cstddef>

#include "base/time.h"

namespace interlock::tuner {

inline constexpr std::size_t timeout_table_size = 10;

// Lock-wait timeouts by count of row locks held (version checks do not count). Larger counts share
// the last entry. The lock's site applies the jitter and the transaction's deadline.
using TimeoutTable = std::array<Duration, timeout_table_size>;

}  // namespace interlock::tuner
