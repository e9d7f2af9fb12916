#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "base/id_set.h"
#include "cli/changes/page_fetcher.h"
#include "cli/changes/table_encoder.h"

namespace interlock::cli {

// Passes the rows of `tables` at `timestamp` to `write_lines`, as whole lines of upserts. It reads
// all sites at once, so that function must be thread-safe. The caller keeps the timestamp held.
// Throws Error. One with site::snapshot_too_old has the table_name.
void scan_tables(const FollowerFactory& create_follower, SiteSet sites,
                 std::span<const TableEncoder* const> tables, LogicalTime timestamp,
                 const std::function<void(std::string_view)>& write_lines);

}  // namespace interlock::cli
