#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "node/config.h"

namespace interlock::cli {

struct NodeHealth {
  NodeAddress address;
  std::string role = "unreachable";  // Otherwise the role that the node reports.
  bool is_serving = false;
  std::string problem;           // The operator's mistake that keeps it from serving, if any.
  std::string state = "active";  // In the topology.
  std::uint64_t epoch = 0;       // Of the newest topology that it knows.

  bool is_changing() const { return state != "active"; }
  bool is_reachable() const { return role != "unreachable"; }
  bool is_leader() const { return role == "leader"; }
};

// Requests GET /health from the nodes at `addresses` in parallel. The result has the same order.
std::vector<NodeHealth> fetch_health(const node::ClusterConfig& config,
                                     const std::vector<NodeAddress>& addresses);
std::uint64_t get_latest_epoch(const std::vector<NodeHealth>& nodes);

nlohmann::ordered_json convert_to_json(const node::ClusterConfig& config, const NodeHealth& health);
void print_health_table(const node::ClusterConfig& config, const std::vector<NodeHealth>& nodes);

}  // namespace interlock::cli
