#include "kv/topology_change.h"

#include "base/error.h"
#include "kv/survival.h"
#include "kv/topology_validation.h"

namespace interlock::kv {
namespace {

void start_change(Topology& topology) {
  if (const SiteId site = topology.find_changing_site(); site != 0) {
    throw_error(error_code::object_in_use,
                "a change of site {} is running: wait for its end, or cancel it", site);
  }
  ++topology.epoch;
}

Topology::Site& continue_change(Topology& topology) {
  const SiteId site = topology.find_changing_site();
  if (site == 0) {
    throw Error(error_code::object_not_in_prerequisite_state,
                "no change of the topology is running");
  }
  ++topology.epoch;
  return topology.get_site(site);
}

void replace_node_states(Topology::Site& site, NodeState after_joining, NodeState after_leaving) {
  for (Topology::Node& node : site.nodes) {
    if (node.state == NodeState::joining) {
      node.state = after_joining;
    } else if (node.state == NodeState::leaving) {
      node.state = after_leaving;
    }
  }
}

}  // namespace

Topology change_nodes(Topology topology, SiteId site, std::span<const NewNode> added_nodes,
                      NodeSet removed_nodes) {
  Topology::Site& changed = topology.get_site(site);
  start_change(topology);
  if (added_nodes.empty() && removed_nodes.empty())
    throw Error(error_code::invalid_parameter_value, "the change adds and removes no node");
  if (changed.get_connected_nodes().size() + added_nodes.size() > max_nodes_per_site ||
      changed.nodes.size() + added_nodes.size() > max_node_id) {
    throw_error(error_code::program_limit_exceeded,
                "a site can have {} nodes at one time, and {} in its lifetime", max_nodes_per_site,
                max_node_id);
  }
  const RegionId home_region = get_home_region(changed);
  set_home_region(changed, home_region);
  for (const NodeId node : removed_nodes) {
    if (topology.is_removed({site, node})) {
      throw_error(error_code::invalid_parameter_value, "site {} node {} was already removed", site,
                  node);
    }
    if (!topology.is_connected({site, node}))
      throw_error(error_code::invalid_parameter_value, "site {} has no node {}", site, node);
    changed.nodes[node - 1].state = NodeState::leaving;
  }
  for (auto replaced = removed_nodes.begin(); const NewNode& node : added_nodes) {
    const RegionId region =
        replaced == removed_nodes.end() ? home_region : changed.nodes[*replaced++ - 1].region;
    changed.nodes.push_back({NodeState::joining, node.region.value_or(region), node.endpoints});
  }
  if (changed.get_target_voters().empty())
    throw_error(error_code::invalid_parameter_value, "site {} would have no node left", site);
  validate_topology(topology);
  return topology;
}

Topology change_survival(Topology topology, Survival survival) {
  start_change(topology);
  topology.survival = survival;
  validate_topology(topology);
  return topology;
}

Topology move_site(Topology topology, SiteId site, RegionId region) {
  Topology::Site& moved = topology.get_site(site);
  start_change(topology);
  if (!get_regions(moved, moved.get_target_voters()).contains(region)) {
    throw_error(error_code::invalid_parameter_value,
                "site {} has no node in region {}: change its nodes first", site, region);
  }
  set_home_region(moved, region);
  return topology;
}

Topology advance_change(Topology topology) {
  replace_node_states(continue_change(topology), NodeState::active, NodeState::removed);
  return topology;
}

Topology cancel_change(Topology topology) {
  replace_node_states(continue_change(topology), NodeState::leaving, NodeState::joining);
  return topology;
}

}  // namespace interlock::kv
