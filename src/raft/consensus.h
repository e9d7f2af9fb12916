#pragma once

#include <cstdint>
#include <optional>

#include "base/random.h"
#include "kv/row_store.h"
#include "proto/raft.pb.h"
#include "raft/applier.h"
#include "raft/campaign.h"
#include "raft/follower.h"
#include "raft/generation_guard.h"
#include "raft/leader.h"
#include "raft/node_state.h"
#include "raft/position_recorder.h"
#include "raft/status.h"
#include "raft/stop_witness.h"

namespace interlock::raft {

// Terms, votes and the transitions between the roles. Dispatches messages to the current role.
class Consensus {
 public:
  Consensus(NodeState& node, Applier& applier, kv::RowStore& row_store, std::uint64_t seed);

  Role get_role() const;
  NodeId get_leader_id() const { return leader_id_; }
  // Returns null unless this node leads.
  Leader* get_leader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* get_leader() const { return leader_ ? &*leader_ : nullptr; }
  bool is_installing_snapshot() const { return follower_.is_installing_snapshot(); }
  TimePoint get_next_deadline() const;

  // If this node leads, the next advance() resigns and campaigns at once, after `min_term`.
  void request_resignation(Term min_term = 0) {
    is_resignation_requested_ = leader_.has_value();
    min_campaign_term_ = min_term;
  }
  // See ReplicatedLog::take_over().
  void take_over(Term term, LogIndex kept_index, std::vector<LogEntry> entries);

  // See ReplicatedLog::record_stop(). It takes effect in the next advance().
  bool request_stop();
  bool is_stop_recorded() const { return stop_ && stop_->is_recorded; }

  PositionRecorder& get_position_recorder() { return position_recorder_; }
  const PositionRecorder& get_position_recorder() const { return position_recorder_; }
  bool is_blocked_by_old_disk() const {
    return node_.lost_position && leader_id_ == 0 && !node_.options.force_recovery &&
           (is_recovery_blocked_ ||
            node_.get_configuration().voters == NodeSet{node_.membership.node});
  }

  void receive_message(NodeId source, proto::RaftMessage& message);
  // Acts on timers and on completed store operations.
  void advance();
  // Starts the log write, and sends the messages that are due.
  void flush();

 private:
  struct PendingVote {
    NodeId candidate = 0;
    proto::RaftMessage response;
  };

  struct Contact {
    NodeId node = 0;
    Incarnation incarnation = 0;
    std::uint64_t start_count = 0;
  };

  struct Stop {
    std::uint64_t id = 0;
    std::uint64_t probe_round = 0;
    TimePoint send_time;
    TimePoint preference_deadline;  // Until then, only contact_node_ can become the witness.
    NodeSet answering_voters;       // Those that are not recovering.
    // It never changes once set: a record that seems lost may have arrived.
    std::optional<Contact> witness;
    bool is_recorded = false;
  };

  void receive_stop_response(NodeId source, const proto::RaftMessage& message);
  void probe_witnesses() const;
  void send_stop_record();
  bool can_admit_without(NodeId member) const;
  bool has_live_leader() const;
  void receive_resumption_offer(NodeId source, const proto::RaftMessage& message);

  void start_incarnation();
  void enter_term(Term term);
  void become_follower();
  void become_leader(Quorum quorum);
  void reset_election_deadline(Duration timeout);
  Duration get_pre_vote_interval() const;
  void start_campaign(Campaign::Phase phase);
  bool can_force_recovery() const;
  void advance_campaign();
  void advance_leader();
  void handle_election_timeout();
  void report_blocked_recovery();

  void reject_leader(NodeId leader) const;
  void receive_leader_message(NodeId source, proto::RaftMessage& message);
  void receive_vote_request(NodeId source, const proto::RaftMessage& message);
  bool should_grant_vote(NodeId source, const proto::RaftMessage& message) const;

  NodeState& node_;
  Applier& applier_;
  Random random_;
  Follower follower_;
  std::optional<Campaign> campaign_;
  std::optional<Leader> leader_;
  PositionRecorder position_recorder_;
  StopWitness witness_;
  GenerationGuard generation_guard_;
  NodeId contact_node_ = 0;   // The latest voter that sent a message and was not recovering.
  std::optional<Stop> stop_;  // Once set, the node takes no further step of the protocol.

  NodeId leader_id_ = 0;
  TimePoint leader_contact_time_;
  TimePoint election_deadline_;
  std::uint64_t campaign_count_ = 0;
  int failed_election_count_ = 0;
  bool is_resignation_requested_ = false;
  Term min_campaign_term_;
  TimePoint next_report_time_;
  bool is_recovery_blocked_ = false;
  bool has_voted_ = true;  // In the current term. The previous incarnation may have.
  // This node voted in a forced election of the current term, with the candidate's history.
  bool has_joined_forced_recovery_ = false;
  std::optional<PendingVote> pending_vote_;  // Waits until the term is durable.
};

}  // namespace interlock::raft
