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
  bool is_stopping = false;
  WallTime start_time;

  bool is_serving() const {
    return replica.status.is_serving && replica.status.recovery.empty() && !is_stopping;
  }

  // Returns "leader", "follower", "candidate" or "recovering".
  std::string_view get_role() const {
    const raft::Status& status = replica.status.raft;
    if (status.role == raft::Role::leader) return "leader";
    if (replica.status.is_standby && status.is_caught_up) return "standby";
    if (status.is_recovering) return "recovering";
    return status.role == raft::Role::follower ? "follower" : "candidate";
  }
};

}  // namespace interlock::node
