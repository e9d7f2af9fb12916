#pragma once

#include <algorithm>
#include <cstddef>
#include <string>
#include <string_view>

#include "base/time.h"

// A reader on standby gets fewer and cheaper batches, from its source or from a relay.
namespace interlock::mirror {

inline constexpr Duration standby_interval = 100ms;      // Below MirrorStatus::max_extra_lag.
inline constexpr Duration unversioned_interval = 500ms;  // After a batch without versions.
inline constexpr std::size_t max_batch_bytes = std::size_t{2}
                                               << 20;  // A larger entry travels alone.

// True if the batch for `log_bytes` of log, which follows the last one after `elapsed`, should have
// no versions.
inline bool should_omit_versions(std::size_t log_bytes, Duration elapsed,
                                 std::size_t min_bytes_per_second) {
  return log_bytes >
         min_bytes_per_second * std::clamp(elapsed, standby_interval, unversioned_interval) / 1s;
}

// Returns `entry` with its commits, and the prepares that it also decides, replaced by a few commit
// records that have only their writes. Applying those is much cheaper, and leaves the same rows.
std::string merge_transactions(std::string_view entry);

}  // namespace interlock::mirror
