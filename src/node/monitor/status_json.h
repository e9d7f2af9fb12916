#pragma once

#include <span>
#include <string>

#include "node/monitor/node_report.h"
#include "node/monitor/site_history.h"
#include "node/monitor/view_cache.h"

namespace interlock::node {

// The JSON documents of the HTTP port. See docs/monitoring.md.

std::string format_health(const NodeReport& report);

// `histories` has one element for each site. The document holds their samples after `since`.
std::string format_status(const NodeReport& report, const ViewCache& views,
                          std::span<const SiteHistory> histories, WallTime since);

}  // namespace interlock::node
