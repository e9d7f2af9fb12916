#pragma once

#include <cstdint>

#include "proto/raft.pb.h"
#include "raft/campaign.h"
#include "raft/node_state.h"

namespace interlock::raft {

// Detects logs that lack a committed change of the voters.
//
// The quorums are safe unless all voters of an earlier configuration return with disks from its
// time. But that takes just one old disk if the site once had one node. Such nodes cannot tell by
// themselves, so this class collects outside evidence: the known voters, and the generations in the
// messages of other nodes.
class GenerationGuard {
 public:
  explicit GenerationGuard(const NodeState& node) : node_(node) {}

  void record_message(const proto::RaftMessage& message);
  // True if `message` is from a leader that lacks a change which this node knows to be committed.
  bool is_from_outdated_leader(const proto::RaftMessage& message) const;

  // True if another node has reported a committed change that this node's log lacks.
  bool has_heard_later_generation() const;
  // True if such a node is still running, so that a forced recovery has a better log to use.
  bool is_later_generation_running() const;
  bool is_log_outdated() const {
    return has_heard_later_generation() || !node_.get_unlogged_voters().empty();
  }
  // True if an election by `quorum` may make this node the leader.
  bool allows_election(Quorum quorum) const;
  // True if this node has won an election that it would not win with today's evidence.
  bool must_resign() const;

 private:
  const NodeState& node_;
  // The latest report. Generations are comparable only between the same forced recoveries.
  Term forced_recovery_term_ = 0;
  std::uint64_t committed_generation_ = 0;
  TimePoint report_time_;
};

}  // namespace interlock::raft
