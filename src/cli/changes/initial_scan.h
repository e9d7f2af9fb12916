#pragma once

#include <functional>
#include <string_view>

#include "cli/changes/change_encoder.h"
#include "cli/changes/page_fetcher.h"

namespace interlock::cli {

// Passes the rows of `tables` at `timestamp` to `write_lines`, as whole lines of upserts. It reads
// all sites at once, so that function must be thread-safe. The caller keeps the timestamp held.
// Throws Error.
void scan_tables(const FollowerFactory& create_follower, SiteId site_count,
                 const ChangeEncoder::TablesById& tables, LogicalTime timestamp,
                 const std::function<void(std::string_view)>& write_lines);

}  // namespace interlock::cli
