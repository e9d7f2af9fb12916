#pragma once

#include <functional>
#include <string>
#include <vector>

#include "kv/topology_change.h"

namespace interlock::cli {

// A change of the topology that an operator asks for.
struct ChangeRequest {
  // True if `topology` has the result of this change, or will once its running change ends. This
  // is what makes a repeated command follow the change instead of starting another.
  bool is_accepted(kv::Topology topology) const;

  std::string sql;                      // Starts the change. $1 is the expected epoch.
  std::vector<std::string> parameters;  // From $2.
  // Returns the first step, as the cluster will compute it. Throws Error if it is refused.
  std::function<kv::Topology(const kv::Topology&)> compute_first_step;
  std::function<bool(const kv::Topology&)> has_result;
  SiteId site = 0;  // Its nodes may close their connections once the change starts.
  // If set, it replaces is_accepted(), for a change that interrupts another with the same result.
  std::function<bool(const kv::Topology&)> has_started = {};
  bool discards_site = false;  // It may start only while no node of `site` runs.
};

ChangeRequest request_node_change(SiteId site, const std::vector<kv::NewNode>& added_nodes,
                                  NodeSet removed_nodes);
ChangeRequest request_survival(kv::Survival survival);
// A move up to `epoch` does not count under survival standby, since a takeover may have undone it.
ChangeRequest request_site_move(SiteId site, kv::RegionId region, std::uint64_t epoch);
ChangeRequest request_site_addition(const std::vector<kv::NewNode>& nodes);
ChangeRequest request_site_removal(SiteId site, std::optional<SiteId> target);
ChangeRequest request_site_abandonment(SiteId site);
// Throws Error unless a change runs in `current`.
ChangeRequest request_cancellation(const kv::Topology& current);

}  // namespace interlock::cli
