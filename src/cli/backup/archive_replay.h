#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <functional>

#include "base/ids.h"
#include "cli/backup/recovery_target.h"
#include "kv/row_store.h"
#include "proto/log_export.pb.h"

// Brings a backup forward to a point in time. Failures are thrown as Error.
namespace interlock::cli {

// Applies the archived log of `site` to `rows`, which has that site's part of a backup. Returns the
// resulting checkpoint. Calls `wait_for_flush` whenever the store is overloaded.
kv::Checkpoint replay_archive(const RecoveryTarget& target, SiteId site, kv::RowStore& rows,
                              const std::function<void()>& wait_for_flush);

// Visits the archived entries of `site` that follow `backup`, its checkpoint in a backup, and have
// a payload, until `visitor` returns false. Fails unless the archive continues that backup without
// a gap. Returns the site's Unix time at the end of the last page that it read whole, or 0.
std::int64_t visit_entries_after_backup(
    const std::filesystem::path& archive_directory, SiteId site, const kv::Checkpoint& backup,
    absl::FunctionRef<bool(const proto::LogPosition&, proto::EntryPayload&)> visitor);

// As replay_archive(), for a site that is restored alone. It applies every record through the entry
// at `last_index`.
kv::Checkpoint replay_site_log(const std::filesystem::path& archive_directory, SiteId site,
                               LogIndex last_index, kv::RowStore& rows,
                               const std::function<void()>& wait_for_flush);

}  // namespace interlock::cli
