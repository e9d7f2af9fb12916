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

void check_active(const Topology& topology, SiteId site) {
  if (const SiteState state = topology.get_site(site).state; state != SiteState::active)
    throw_error(error_code::invalid_parameter_value, "site {} is {}", site, get_state_name(state));
}

// The next active site in a ring, so that successive removals do not all load one site.
SiteId choose_successor(const Topology& topology, SiteId site) {
  const SiteSet others = topology.get_sites(SiteState::active, SiteState::active) - SiteSet{site};
  if (others.empty())
    throw_error(error_code::invalid_parameter_value, "site {} is the only active site", site);
  const SiteSet later = others - SiteSet::from_count(site);
  return (later.empty() ? others : later).get_min();
}

void remove_all_nodes(Topology::Site& site) {
  for (Topology::Node& node : site.nodes) node.state = NodeState::removed;
}

// For a site that has no data of its own, and whose decisions no other site awaits.
void retire_site(Topology& topology, SiteId id) {
  Topology::Site& site = topology.get_site(id);
  if (site.successor == 0) site.successor = choose_successor(topology, id);
  site.state = SiteState::retired;
  remove_all_nodes(site);
}

// Every running site is a witness of all others, and that set has no joint configuration.
void check_sites_may_change(const Topology& topology) {
  if (topology.survival != Survival::standby) return;
  throw Error(error_code::feature_not_supported,
              "sites cannot be added or removed under survival \"standby\": remove the standby "
              "nodes, set survival to \"none\", change the sites, and then turn \"standby\" on "
              "again. `interlock local set-survival` removes and adds those nodes itself");
}

void restore_active_state(Topology::Site& site) {
  site.state = SiteState::active;
  site.successor = 0;
  site.removal_mode = RemovalMode::require_empty;
}

}  // namespace

Topology add_site(Topology topology, std::span<const NewNode> nodes) {
  check_sites_may_change(topology);
  start_change(topology);
  if (topology.sites.size() == max_site_count) {
    throw_error(error_code::program_limit_exceeded,
                "a cluster can have {} sites, including retired ones", max_site_count);
  }
  Topology::Site& site = topology.sites.emplace_back();
  site.founding_node_count = nodes.size();
  site.state = SiteState::joining;
  site.is_added = true;
  for (const NewNode& node : nodes) {
    site.nodes.push_back(
        {NodeState::active, node.region.value_or(topology.sites.size()), node.endpoints});
  }
  validate_topology(topology);
  return topology;
}

Topology remove_site(Topology topology, SiteId site, std::optional<SiteId> target) {
  topology.get_site(site);
  check_sites_may_change(topology);
  start_change(topology);
  check_active(topology, site);
  if (target == site)
    throw_error(error_code::invalid_parameter_value,
                "the rows of site {} must move to another site", site);
  if (target) check_active(topology, *target);
  Topology::Site& removed = topology.get_site(site);
  removed.successor = target ? *target : choose_successor(topology, site);
  removed.removal_mode = target ? RemovalMode::move_rows : RemovalMode::require_empty;
  removed.state = SiteState::draining;
  return topology;
}

Topology abandon_site(Topology topology, SiteId site) {
  Topology::Site& lost = topology.get_site(site);
  if (!topology.get_sites().contains(site))
    throw_error(error_code::invalid_parameter_value, "site {} was already removed", site);
  if (const SiteId other = topology.find_changing_site();
      other != 0 && topology.get_site(other).is_lost())
    start_change(topology);
  ++topology.epoch;
  if (lost.state != SiteState::active && lost.state != SiteState::draining) {
    retire_site(topology, site);
    return topology;
  }
  if (lost.successor == 0) lost.successor = choose_successor(topology, site);
  lost.state = SiteState::draining;
  lost.removal_mode = RemovalMode::discard_rows;
  remove_all_nodes(lost);
  for (const SiteId id : topology.get_sites(SiteState::draining, SiteState::draining)) {
    Topology::Site& other = topology.get_site(id);
    if (other.successor != site) continue;
    other.successor = lost.successor;
    if (other.removal_mode != RemovalMode::move_keys) restore_active_state(other);
  }
  return topology;
}

Topology change_nodes(Topology topology, SiteId site, std::span<const NewNode> added_nodes,
                      NodeSet removed_nodes) {
  Topology::Site& changed = topology.get_site(site);
  start_change(topology);
  check_active(topology, site);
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
  if (survival != topology.survival && survival != Survival::none &&
      topology.survival != Survival::none) {
    throw_error(error_code::feature_not_supported,
                "survival cannot change from \"{}\" to \"{}\": set it to \"none\" first",
                get_survival_name(topology.survival), get_survival_name(survival));
  }
  if (survival != topology.survival && survival == Survival::standby) check_standby_sites(topology);
  for (const SiteId site : topology.get_sites()) {
    const Topology::Site& changed = topology.get_site(site);
    if (topology.survival != Survival::standby || survival == Survival::standby ||
        get_regions(changed, changed.get_target_voters()).size() == 1)
      continue;
    throw_error(error_code::object_in_use,
                "site {} has standby nodes: remove them before survival \"standby\" ends", site);
  }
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
  if (topology.survival == Survival::standby) moved.move_epoch = topology.epoch;
  return topology;
}

Topology advance_change(Topology topology) {
  const SiteId id = topology.find_changing_site();
  Topology::Site& site = continue_change(topology);
  if (site.state == SiteState::active) {
    set_home_region(site, get_home_region(site));
    replace_node_states(site, NodeState::active, NodeState::removed);
  } else if (site.state == SiteState::closed || site.is_lost()) {
    retire_site(topology, id);
  } else if (site.state == SiteState::draining && site.removal_mode != RemovalMode::move_keys) {
    site.removal_mode = RemovalMode::move_keys;
  } else {
    site.state = static_cast<SiteState>(static_cast<int>(site.state) + 1);
  }
  return topology;
}

Topology cancel_change(Topology topology) {
  const SiteId id = topology.find_changing_site();
  Topology::Site& site = continue_change(topology);
  if (site.state == SiteState::active) {
    replace_node_states(site, NodeState::leaving, NodeState::joining);
  } else if (site.state < SiteState::active) {
    retire_site(topology, id);
  } else if (site.removal_mode < RemovalMode::move_keys) {
    restore_active_state(site);
  } else {
    throw_error(error_code::object_not_in_prerequisite_state,
                "site {} has no rows left, so its removal can no longer be canceled", id);
  }
  return topology;
}

}  // namespace interlock::kv
