#pragma once

#include <functional>

#include "base/ids.h"
#include "cli/backup/recovery_target.h"
#include "kv/row_store.h"

// Brings a backup forward to a point in time. Failures are thrown as Error.
namespace interlock::cli {

// Applies the archived log of `site` to `rows`, which has that site's part of a backup. Returns the
// resulting checkpoint. Calls `wait_for_flush` whenever the store is overloaded.
kv::Checkpoint replay_archive(const RecoveryTarget& target, SiteId site, kv::RowStore& rows,
                              const std::function<void()>& wait_for_flush);

}  // namespace interlock::cli
