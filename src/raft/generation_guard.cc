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

bool GenerationGuard::lacks_known_voter() const {
  const Configuration& configuration = node_.get_configuration();
  return !(node_.membership.known_voters - configuration.voters - configuration.removed_voters)
              .empty();
}

}  // namespace interlock::raft
