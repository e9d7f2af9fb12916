#include "raft/generation_guard.h"

#include <utility>

namespace interlock::raft {

void GenerationGuard::record_message(const proto::RaftMessage& message) {
  const proto::RaftGeneration& generation = message.generation();
  if (std::pair(Term{generation.forced_recovery_term()}, generation.committed()) <
      std::pair(forced_recovery_term_, committed_generation_)) {
    return;
  }
  forced_recovery_term_ = generation.forced_recovery_term();
  committed_generation_ = generation.committed();
  report_time_ = node_.now;
}

bool GenerationGuard::is_from_outdated_leader(const proto::RaftMessage& message) const {
  return message.has_leader_state() &&
         message.leader_state().forced_recovery_term() <=
             node_.log.get_hard_state().forced_recovery_term &&
         message.generation().latest() < node_.get_committed_configuration().generation;
}

bool GenerationGuard::has_heard_later_generation() const {
  return forced_recovery_term_ >= node_.log.get_hard_state().forced_recovery_term &&
         committed_generation_ > node_.get_configuration().generation;
}

bool GenerationGuard::is_later_generation_running() const {
  return has_heard_later_generation() &&
         node_.now - report_time_ < node_.options.forced_recovery_delay;
}

// Old disks that have elected a leader admit each other, so they could form a majority too.
bool GenerationGuard::allows_election(Quorum quorum) const {
  if (quorum == Quorum::majority) return node_.get_unlogged_voters().empty();
  return quorum == Quorum::forced || !is_log_outdated();
}

bool GenerationGuard::must_resign() const {
  return has_heard_later_generation() ||
         (!node_.get_unlogged_voters().empty() && !node_.is_term_forced());
}

}  // namespace interlock::raft
