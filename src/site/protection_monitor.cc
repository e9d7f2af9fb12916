#include "site/protection_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "kv/survival.h"
#include "kv/text_table.h"
#include "raft/configuration.h"

namespace interlock::site {
namespace {

// A voter that lags by more could not catch up within the time that a takeover may take.
constexpr Duration max_voter_lag = 4s;
// A shorter interruption is the other site's election.
constexpr Duration max_voter_disconnection = 3s;

}  // namespace

void ProtectionMonitor::record_sample(const raft::Status& status, TimePoint now) {
  now_ = now;
  commit_samples_.emplace_back(now, status.commit_index);
  for (; commit_samples_.front().first + max_voter_lag <= now; commit_samples_.pop_front())
    older_commit_index_ = commit_samples_.front().second;
  const std::vector<NodeId> disconnected_nodes = node_monitor_.list_disconnected_nodes();
  for (const NodeId node : status.voters | status.learners) {
    std::optional<TimePoint>& time = disconnection_times_[node];
    time = std::ranges::count(disconnected_nodes, node) != 0 ? std::optional(time.value_or(now))
                                                             : std::nullopt;
  }
}

std::string ProtectionMonitor::find_node_problem(NodeId node, NodeSet voters) const {
  if (node == address_.node) return {};
  const proto::NodeReport* report = node_monitor_.find_report(node);
  if (report == nullptr) return "does not answer";
  if (report->commit_index() == 0 || report->commit_index() < older_commit_index_ ||
      report->lacks_stream_checkpoint())
    return "has not caught up";
  for (const NodeId other : voters - NodeSet::from_mask(report->heard_nodes())) {
    if (node_monitor_.find_report(other) != nullptr)
      return fmt::format("does not hear node {}", other);
  }
  const std::optional<TimePoint>& time = disconnection_times_[node];
  return time && now_ - *time >= max_voter_disconnection ? "cannot reach other sites" : "";
}

std::string ProtectionMonitor::find_takeover_problem(NodeSet nodes) const {
  std::string problem = "it has no running standby";
  for (const NodeId node : nodes) {
    const std::optional<LogIndex> stored_index = raft_log_.get_stored_index({node});
    if (!stored_index) continue;
    if (*stored_index < callbacks_.get_min_standby_index()) {
      problem = "its standby has not caught up";
      continue;
    }
    const std::string node_problem = find_node_problem(node, {});
    if (node_problem.empty()) return {};
    problem = fmt::format("standby node {} {}", node, node_problem);
  }
  return problem;
}

std::string ProtectionMonitor::find_problem(const kv::Topology& topology,
                                            const raft::Status& status) const {
  const kv::Topology::Site& site = topology.get_site(address_.site);
  if (topology.survival == kv::Survival::standby) {
    if (std::string problem = callbacks_.find_standby_problem(); !problem.empty()) return problem;
    return find_takeover_problem((status.learners & site.get_connected_nodes()) -
                                 kv::get_region_nodes(site, topology.find_node(address_)->region));
  }
  const NodeSet voters = status.voters & site.get_connected_nodes();
  if (const kv::RegionId region = kv::find_critical_region(site, voters); region != 0) {
    return fmt::format(fmt::runtime(kv::get_regions(site, voters).size() == 1
                                        ? "all its voters are in region {}"
                                        : "half or more of its voters are in region {}"),
                       region);
  }
  if (voters != status.voters || !status.is_configuration_committed)
    return "its voters are changing";
  NodeSet ready_voters;
  for (const NodeId node : voters) {
    if (find_node_problem(node, voters).empty()) ready_voters.insert(node);
  }
  for (const kv::RegionId region : kv::get_regions(site, voters)) {
    const NodeSet survivors = voters - kv::get_region_nodes(site, region);
    if (raft::has_majority(survivors & ready_voters, voters)) continue;
    const NodeId node = (survivors - ready_voters).get_min();
    return fmt::format("node {} in region {} {}", node, site.nodes[node - 1].region,
                       find_node_problem(node, voters));
  }
  return {};
}

proto::TextTable ProtectionMonitor::get_survival_rows(const kv::Topology& topology,
                                                      const raft::Status& status) const {
  const std::string problem = find_problem(topology, status);
  proto::TextTable table;
  kv::add_text_row(table, address_.site, topology.find_node(address_)->region,
                   problem.empty() ? "t" : "f",
                   kv::get_home_region(topology.get_site(address_.site)),
                   kv::get_survival_name(topology.survival), problem);
  return table;
}

}  // namespace interlock::site
