#pragma once

#include "base/time.h"

// How bulk work yields to clients. journal/background_work.md has the measurements.
namespace interlock::sql {

// From this many commits a second in the cluster, bulk work is paced.
inline constexpr double busy_commit_rate = 500;

// In a busy cluster, a job starts the chunks of one site this far apart for each of their rows.
inline constexpr Duration busy_time_per_row = 3us;

}  // namespace interlock::sql
