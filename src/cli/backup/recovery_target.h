#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/id_set.h"
#include "base/time.h"

// Translates a time of day into the timestamp to which an archive is replayed. Failures are thrown
// as Error.
namespace interlock::cli {

// The restored cluster has exactly the transactions with a timestamp up to `timestamp`.
struct RecoveryTarget {
  std::filesystem::path archive_directory;
  LogicalTime timestamp;
  WallTime time;  // Those include every transaction that had committed by then.
  std::vector<std::uint32_t> history_ids;  // By site: that of its archive, or 0 if it names none.
  SiteId shortest_site = 0;  // For "latest": the site whose archive ends at `timestamp`.
  // For each site: how far its clock went back across the requested time.
  std::vector<Duration> backward_clock_steps;
};

// `text` has a UTC offset, or is "latest", which gives WallTime::max().
WallTime parse_recovery_time(const std::string& text);
std::string format_recovery_time(WallTime time);

// Returns the last consistent state without a transaction that committed after `time`. Unless that
// is WallTime::max(), the archive of every site must reach it.
RecoveryTarget find_recovery_target(const std::filesystem::path& archive_directory,
                                    SiteSet site_ids, WallTime time);

}  // namespace interlock::cli
