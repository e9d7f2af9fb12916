#pragma once

#include <string>
#include <vector>

#include "node/monitor/node_report.h"
#include "node/monitor/view_cache.h"

namespace interlock::node {

// Returns the views that format_metrics() reads. Only a leader reports its site's figures, so that
// a sum over all nodes counts each site once.
std::vector<ViewKey> list_metric_views(const NodeReport& report);

// Returns the node's metrics in Prometheus's text format. See docs/monitoring.md.
std::string format_metrics(const NodeReport& report, const ViewCache& views,
                           WallTime certificate_expiry_time);

}  // namespace interlock::node
