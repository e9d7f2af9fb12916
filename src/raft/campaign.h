#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>

#include "proto/raft.pb.h"
#include "raft/node_state.h"

namespace interlock::raft {

enum class Quorum {
  // A quorum of admitted voters that are not recovering.
  majority,
  // Every voter, recovering or not, with too few empty disks to have held a commit alone. Each
  // voter must be the incarnation that granted the pre-vote: a member that restarts during the
  // election may have forgotten a vote for a later candidate, which had already voted in this one.
  unanimous,
  // Any quorum, by an operator's order.
  forced,
};

// One pre-vote or election of this node: its requests and the tally of the responses.
class Campaign {
 public:
  enum class Phase { pre_vote, election, forced_election };

  // `round` must be unique within this incarnation. `pre_voters` is the result of get_voters() for
  // the pre-vote that led to this election, or empty.
  Campaign(NodeState& node, Phase phase, std::uint64_t round, const IncarnationTable& pre_voters);

  bool is_pre_vote() const { return phase_ == Phase::pre_vote; }
  TimePoint get_start_time() const { return start_time_; }

  void send_requests() const;
  void receive_response(NodeId source, const proto::RaftMessage& message);

  // Returns the quorum that has granted its votes, if any.
  std::optional<Quorum> find_quorum() const;
  // True if this node or a voter has Options::force_recovery, a majority has granted its votes,
  // and no voter has refused.
  bool can_force_recovery() const;
  // Returns the incarnation of each voter that has granted its vote.
  IncarnationTable get_voters() const;
  // Returns the voters that have not responded, or whose disks are empty.
  NodeSet list_missing_logs() const;

 private:
  struct Vote {
    Incarnation incarnation = 0;
    bool is_granted = false;
    bool is_admitted = false;
    bool is_recovering = false;
    bool is_initialized = false;
    bool allows_forced_recovery = false;
  };

  NodeSet select_granted_votes(bool Vote::* condition) const;
  bool is_unanimous() const;

  NodeState& node_;
  const Configuration configuration_;
  Phase phase_;
  std::uint64_t round_;
  TimePoint start_time_;
  IncarnationTable pre_voters_;
  absl::btree_map<NodeId, Vote> votes_;  // Of the voters that have responded.
  NodeSet silent_learners_;
  // When a quorum of voters that are not recovering had granted their votes to this recovering
  // node.
  std::optional<TimePoint> current_quorum_time_;
};

}  // namespace interlock::raft
