#pragma once

#include <span>
#include <string>

#include "node/monitor/node_report.h"
#include "node/monitor/site_history.h"
#include "node/monitor/view_cache.h"

namespace interlock::node {

// Returns the key under which /status reads `view`.
ViewKey make_status_view_key(SiteId site, std::string_view view, std::uint32_t range_seconds);

// The JSON documents of the HTTP port. See docs/monitoring.md.

std::string format_health(const NodeReport& report);

// `histories` has one element for each site. The document holds their samples after `since`.
std::string format_status(const NodeReport& report, const ViewCache& views,
                          const proto::SessionReport& sessions,
                          std::span<const SiteHistory> histories, WallTime since,
                          std::uint32_t range_seconds);

}  // namespace interlock::node
