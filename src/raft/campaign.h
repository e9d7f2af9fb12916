#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "proto/raft.pb.h"
#include "raft/node_state.h"

namespace interlock::raft {

enum class Quorum {
  // A majority of admitted members that are not recovering.
  majority,
  // Every member, recovering or not, with too few empty disks to have held a commit alone. Each
  // voter must be the incarnation that granted the pre-vote: a member that restarts during the
  // election may have forgotten a vote for a later candidate, which had already voted in this one.
  unanimous,
  // Any majority, by an operator's order.
  forced,
};

// One pre-vote or election of this node: its requests and the tally of the responses.
class Campaign {
 public:
  enum class Phase { pre_vote, election, forced_election };

  // `round` must be unique within this incarnation. `pre_voters` is the result of get_voters() for
  // the pre-vote that led to this election, or empty.
  Campaign(NodeState& node, Phase phase, std::uint64_t round, std::vector<Incarnation> pre_voters);

  bool is_pre_vote() const { return phase_ == Phase::pre_vote; }
  TimePoint get_start_time() const { return start_time_; }

  void send_requests() const;
  void receive_response(NodeId source, const proto::RaftMessage& message);

  // Returns the quorum that has granted its votes, if any.
  std::optional<Quorum> find_quorum() const;
  // True if this node or a voter has Options::force_recovery, a majority has granted its votes,
  // and no member has refused.
  bool can_force_recovery() const;
  // Returns the incarnation of each member that has granted its vote, and 0 for the others.
  std::vector<Incarnation> get_voters() const;
  // Returns the members that have not responded, or whose disks are empty.
  std::vector<NodeId> list_missing_logs() const;

 private:
  struct Vote {
    Incarnation incarnation = 0;  // 0 until the member responds.
    bool is_granted = false;
    bool is_admitted = false;
    bool is_initialized = false;
    bool allows_forced_recovery = false;
  };

  NodeId count_granted_votes(bool Vote::* condition) const;

  NodeState& node_;
  Phase phase_;
  std::uint64_t round_;
  TimePoint start_time_;
  std::vector<Incarnation> pre_voters_;
  std::vector<Vote> votes_;  // At index node - 1.
};

}  // namespace interlock::raft
