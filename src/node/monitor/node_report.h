#pragma once

#include <string_view>

#include "node/replica_thread.h"
#include "node/sql_server.h"

namespace interlock::node {

// What a node knows about itself, without asking another node.
struct NodeReport {
  NodeAddress address;
  ReplicaReport replica;
  SqlCounters sql;
  bool is_refusing_clients = false;
  WallTime start_time;
  std::shared_ptr<const kv::Topology> topology;

  bool is_serving() const { return replica.status.is_serving && !is_refusing_clients; }

  // Returns the state of its site, or its own if the site is active.
  std::string_view get_state() const {
    const kv::SiteState site_state = topology->get_site(address.site).state;
    if (site_state != kv::SiteState::active) return kv::get_state_name(site_state);
    return kv::get_state_name(topology->find_node(address)->state);
  }

  // Returns "leader", "follower", "candidate" or "recovering".
  std::string_view get_role() const {
    const raft::Status& status = replica.status.raft;
    if (status.role == raft::Role::leader) return "leader";
    if (status.is_recovering) return "recovering";
    return status.role == raft::Role::follower ? "follower" : "candidate";
  }
};

}  // namespace interlock::node
