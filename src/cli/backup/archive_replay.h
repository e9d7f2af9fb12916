#pragma once

#include <filesystem>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "kv/row_store.h"

// Brings a backup forward to a point in time. Failures are thrown as Error.
namespace interlock::cli {

// The restored cluster has exactly the transactions with a timestamp up to `timestamp`.
struct RecoveryTarget {
  std::filesystem::path archive_directory;
  LogicalTime timestamp;
  WallTime time;  // When the archive learned that the slowest site had closed `timestamp`.
};

// `time` has a UTC offset, or is "latest". No transaction that began after it is included.
RecoveryTarget find_recovery_target(const std::filesystem::path& archive_directory,
                                    SiteId site_count, const std::string& time);

// Applies the archived log of `site` to `rows`, which has that site's part of a backup. Returns the
// resulting checkpoint. Calls `wait_for_flush` whenever the store is overloaded.
kv::Checkpoint replay_archive(const RecoveryTarget& target, SiteId site, kv::RowStore& rows,
                              const std::function<void()>& wait_for_flush);

}  // namespace interlock::cli
