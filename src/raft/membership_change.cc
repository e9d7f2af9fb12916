#include "raft/membership_change.h"

namespace interlock::raft {
namespace {

// Returns the voters after one promotion or removal, or the current ones if none is due.
NodeSet choose_next_voters(const Configuration& current, NodeSet target_voters,
                           const MemberHealth& health) {
  const NodeSet voters = current.voters;
  if (const NodeSet candidates = current.learners & target_voters; !candidates.empty()) {
    // Waiting for all of them keeps the time with an even number of voters short.
    const bool are_caught_up = (candidates - health.caught_up_nodes).empty();
    return are_caught_up ? voters | NodeSet{candidates.get_min()} : voters;
  }
  const NodeSet leaving_voters = voters - target_voters;
  const NodeSet inactive_voters = leaving_voters - health.active_nodes;
  if (!inactive_voters.empty()) return voters - NodeSet{inactive_voters.get_min()};
  if (leaving_voters.empty() || !has_majority(health.active_nodes, target_voters)) return voters;
  return voters -
         NodeSet{leaving_voters.contains(health.leader) ? health.leader : leaving_voters.get_min()};
}

}  // namespace

std::optional<Configuration> plan_next_configuration(const Configuration& current,
                                                     MembershipTarget target,
                                                     const MemberHealth& health) {
  Configuration next = current;
  if (current.is_transitional()) {
    next.previous_voters = {};
    return next;
  }
  if (target.voters.empty()) return std::nullopt;
  next.learners = (target.voters | target.learners) - current.voters;
  if (next.learners != current.learners) return next;

  next.voters = choose_next_voters(current, target.voters, health);
  next.learners = current.learners - next.voters;
  next.previous_voters = current.voters;
  next.removed_voters = current.removed_voters | (current.voters - next.voters);
  ++next.generation;
  if (next.voters == current.voters || !next.is_quorum(health.active_nodes)) return std::nullopt;
  return next;
}

}  // namespace interlock::raft
