#pragma once

#include "base/ids.h"

namespace interlock::raft {

enum class Role { follower, pre_candidate, candidate, leader };

struct Status {
  Role role = Role::follower;
  Term term = 0;
  NodeId leader = 0;  // 0 if unknown.
  LogIndex last_index = 0;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  LogIndex checkpoint_index = 0;
  // True from the start until the node has caught up. It then counts toward no majority.
  bool is_recovering = true;
  Term forced_recovery_term = 0;  // Of the last forced recovery in this node's history.
  bool is_stop_recorded = false;
};

}  // namespace interlock::raft
