#include "kv/topology_change.h"

#include "base/error.h"

namespace interlock::kv {
namespace {

void start_change(Topology& topology) {
  if (const SiteId site = topology.find_changing_site(); site != 0) {
    throw_error(error_code::object_in_use,
                "a change of site {} is running: wait for its end, or cancel it", site);
  }
  ++topology.epoch;
}

SiteId continue_change(Topology& topology) {
  const SiteId site = topology.find_changing_site();
  if (site == 0) {
    throw Error(error_code::object_not_in_prerequisite_state,
                "no change of the topology is running");
  }
  ++topology.epoch;
  return site;
}

Topology::Site& get_active_site(Topology& topology, SiteId id) {
  Topology::Site& site = topology.get_site(id);
  if (site.state != SiteState::active) {
    throw_error(error_code::invalid_parameter_value, "site {} is {}", id,
                get_state_name(site.state));
  }
  return site;
}

void append_nodes(Topology::Site& site, std::span<const NodeEndpoints> nodes, NodeState state) {
  if (site.get_connected_nodes().size() + nodes.size() > max_nodes_per_site ||
      site.nodes.size() + nodes.size() > max_node_id) {
    throw_error(error_code::program_limit_exceeded,
                "a site can have {} nodes at one time, and {} in its lifetime", max_nodes_per_site,
                max_node_id);
  }
  for (const NodeEndpoints& endpoints : nodes) site.nodes.push_back({state, endpoints});
}

// The next active site in a ring, so that successive retirements do not all load one site.
SiteId choose_successor(const Topology& topology, SiteId site) {
  const SiteSet others = topology.get_active_sites() - SiteSet{site};
  const SiteSet later = others - SiteSet::from_count(site);
  return (later.empty() ? others : later).get_min();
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

Topology add_site(Topology topology, std::span<const NodeEndpoints> nodes) {
  start_change(topology);
  if (nodes.empty()) throw Error(error_code::invalid_parameter_value, "a site needs a node");
  if (topology.sites.size() == max_site_count) {
    throw_error(error_code::program_limit_exceeded,
                "a cluster can have {} sites, including retired ones", max_site_count);
  }
  topology.sites.push_back({.state = SiteState::joining, .founding_node_count = nodes.size()});
  append_nodes(topology.sites.back(), nodes, NodeState::active);
  return topology;
}

Topology remove_site(Topology topology, SiteId site) {
  start_change(topology);
  Topology::Site& removed = get_active_site(topology, site);
  removed.successor = choose_successor(topology, site);
  if (removed.successor == 0) {
    throw_error(error_code::invalid_parameter_value, "site {} is the cluster's only site", site);
  }
  removed.state = SiteState::draining;
  return topology;
}

Topology change_nodes(Topology topology, SiteId site, std::span<const NodeEndpoints> added_nodes,
                      NodeSet removed_nodes) {
  start_change(topology);
  Topology::Site& changed = get_active_site(topology, site);
  if (added_nodes.empty() && removed_nodes.empty())
    throw Error(error_code::invalid_parameter_value, "the change adds and removes no node");
  for (const NodeId node : removed_nodes) {
    if (!topology.is_connected({site, node}))
      throw_error(error_code::invalid_parameter_value, "site {} has no node {}", site, node);
    changed.nodes[node - 1].state = NodeState::leaving;
  }
  append_nodes(changed, added_nodes, NodeState::joining);
  if (changed.get_target_voters().empty()) {
    throw_error(error_code::invalid_parameter_value,
                "site {} would have no node left: retire the site instead", site);
  }
  return topology;
}

Topology advance_change(Topology topology) {
  Topology::Site& site = topology.get_site(continue_change(topology));
  if (site.state == SiteState::active) {
    replace_node_states(site, NodeState::active, NodeState::removed);
  } else {
    site.state = static_cast<SiteState>(static_cast<int>(site.state) + 1);
  }
  return topology;
}

Topology abandon_site(Topology topology, SiteId site) {
  if (const SiteState state = topology.get_site(site).state; state != SiteState::closed) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "site {} is {}, and only a closed site can be retired by force", site,
                get_state_name(state));
  }
  return advance_change(std::move(topology));
}

Topology cancel_change(Topology topology) {
  const SiteId id = continue_change(topology);
  Topology::Site& site = topology.get_site(id);
  if (site.state < SiteState::active) {
    // It has never coordinated a transaction or held the only copy of anything.
    site.state = SiteState::retired;
    site.successor = choose_successor(topology, id);
  } else if (site.state == SiteState::active) {
    replace_node_states(site, NodeState::leaving, NodeState::joining);
  } else if (site.state == SiteState::draining) {
    site.state = SiteState::active;
    site.successor = 0;
  } else {
    throw_error(error_code::object_not_in_prerequisite_state,
                "site {} is closed, so its retirement can no longer be canceled", id);
  }
  return topology;
}

}  // namespace interlock::kv
