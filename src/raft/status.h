#pragma once

#include <cstdint>

#include "base/id_set.h"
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
  // True from the start until the node has caught up, and while it is not a voter. It then counts
  // toward no majority, unless it has resumed by its position record.
  bool is_recovering = true;
  bool is_caught_up = false;      // Unlike `!is_recovering`, it can also hold for a learner.
  Term forced_recovery_term = 0;  // Of the last forced recovery in this node's history.
  // Of the last election that no majority of admitted voters has won. Old disks may have lost
  // committed entries in it, but in no later one. Meaningful only if `is_caught_up`.
  Term restart_term = 0;
  bool is_stop_recorded = false;
  bool is_position_recorded = false;  // See ReplicatedLog::set_position_recorded().
  // Its disk lacks entries that it had stored, and no other node has made up for that.
  bool is_blocked_by_old_disk = false;
  // The latest configuration in this node's log. It takes effect before it commits.
  NodeSet voters;
  NodeSet learners;
  std::uint64_t generation = 0;
  bool is_configuration_committed = true;  // False while it is transitional, too.
};

}  // namespace interlock::raft
