#pragma once

#include <optional>

#include "base/id_set.h"
#include "raft/configuration.h"

namespace interlock::raft {

// The configuration that a leader works toward. The two sets are disjoint.
struct MembershipTarget {
  NodeSet voters;    // Empty if there is no target.
  NodeSet learners;  // They stay learners, and no step waits for them.
};

// What a leader knows of the members.
struct MemberHealth {
  NodeId leader = 0;
  NodeSet active_nodes;     // They are admitted and answer heartbeats. Includes `leader`.
  NodeSet caught_up_nodes;  // The active nodes whose logs are nearly complete.
};

// Returns the configuration that follows the committed `current` on the way to `target`,
// without its index. Returns nullopt if there is no target, it is reached, or the step must wait.
// If the result omits the leader, that must transfer its leadership instead of appending it.
std::optional<Configuration> plan_next_configuration(const Configuration& current,
                                                     MembershipTarget target,
                                                     const MemberHealth& health);

}  // namespace interlock::raft
