#pragma once

#include "base/time.h"

// The durations on which a primary, its witnesses and its candidates agree.
namespace interlock::site {

// A leader's region lease ends this long after it sent a segment that a witness has logged.
inline constexpr Duration region_lease_duration = 1500ms;
// A witness reports its tail only this long after the last segment. Current reads rely on the
// difference to the lease, which allows for unequal clock rates.
inline constexpr Duration lease_expiry_wait = 2s;
// A witness logs a segment without entries only this long after the previous one.
inline constexpr Duration lease_renewal_interval = 400ms;
// A leader that has committed nothing for this long, as with stalled disks, renews no region lease
// and answers no candidate.
inline constexpr Duration commit_stall_timeout = 4s;
// A candidate then withdraws.
inline constexpr Duration campaign_timeout = 4s;

}  // namespace interlock::site
