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
  std::string state = "active";  // A kv::NodeState, as the node knows it.
  std::uint64_t epoch = 0;
  std::string problem;   // The operator's mistake that keeps it from serving, if any.
  std::string recovery;  // What the recovery job of its site does or waits for, if there is one.
  bool is_protected = false;  // It leads, and its site would survive the loss of any region.

  bool is_reachable() const { return role != "unreachable"; }
  bool is_leader() const { return role == "leader"; }
};

// Requests GET /health from the nodes at `addresses` in parallel. The result has the same order.
std::vector<NodeHealth> fetch_health(const node::ClusterConfig& config,
                                     const std::vector<NodeAddress>& addresses);

// Returns the newest epoch of the topology that any of `nodes` knows.
std::uint64_t get_latest_epoch(const std::vector<NodeHealth>& nodes);

// Returns a sentence that states what `survival` means for the operator.
std::string_view describe_survival(kv::Survival survival);

nlohmann::ordered_json convert_to_json(const node::ClusterConfig& config, const NodeHealth& health);
void print_health_table(const node::ClusterConfig& config, const std::vector<NodeHealth>& nodes);

}  // namespace interlock::cli
