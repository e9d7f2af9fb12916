#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "kv/row_store.h"
#include "proto/raft.pb.h"
#include "raft/applier.h"
#include "raft/node_state.h"
#include "raft/snapshot_receiver.h"

namespace interlock::raft {

// The receiving side of replication: accepts a leader's entries and snapshots, acknowledges them,
// and ends this node's recovery.
class Follower {
 public:
  Follower(NodeState& node, Applier& applier, kv::RowStore& row_store)
      : node_(node), applier_(applier), row_store_(row_store) {}

  bool is_receiving_snapshot() const { return snapshot_.has_value(); }
  // While true, the node must not apply entries, change its log or campaign.
  bool is_installing_snapshot() const;

  // The sequence of the newest leader state in this term, or 0. Older ones are ignored.
  std::uint64_t get_leader_sequence() const { return session_.sequence; }
  LogIndex get_matched_index() const { return session_.matched_index; }
  // Takes those two values from a stopped incarnation in this term.
  void resume_session(std::uint64_t sequence, LogIndex matched_index) {
    session_.sequence = std::max(session_.sequence, sequence);
    session_.matched_index = std::max(session_.matched_index, matched_index);
  }

  // Call it when the term changes. An installation that has started still completes.
  void reset_session();

  // Adopts the leader state of `message`, which lists `incarnations`, unless it is outdated.
  // Returns false if it shows that this node, though not recovering, has been replaced by another
  // incarnation or left out of a forced recovery.
  [[nodiscard]] bool receive_leader_state(NodeId leader, const proto::RaftMessage& message,
                                          const IncarnationTable& incarnations);
  // Takes an append request, a heartbeat or a snapshot chunk, after receive_leader_state().
  void receive_request(proto::RaftMessage& message);

  void advance_snapshot();
  void send_responses();

 private:
  // What this node knows about the leader of the current term.
  struct Session {
    NodeId leader = 0;
    bool is_beyond_branch = false;  // See proto::RaftBranch.
    std::uint64_t sequence = 0;
    Term forced_recovery_term = 0;
    // Of the leader's committed configuration, in its first message.
    std::uint64_t initial_generation = 0;
    LogIndex initial_configuration_index = 0;
    LogIndex initial_commit_index = 0;  // In that message too.
    LogIndex admission_index = 0;
    LogIndex matched_index = 0;
    LogIndex reported_durable_index = 0;
    std::uint64_t transfer_id = 0;
    std::uint64_t rejected_transfer_id = 0;  // It interrupted a backfill.
    std::optional<proto::RaftFollowerResponse::Rejection> rejection;
    bool is_response_due = false;
    TimePoint response_time;
  };

  bool has_missed_voter_change() const;
  bool has_divergent_history() const;
  void receive_entries(proto::RaftAppendRequest& request);
  LogIndex find_hint_index(LogIndex previous_index) const;
  void receive_snapshot_chunk(proto::RaftSnapshotChunk& chunk);
  void reject_snapshot(LogIndex snapshot_index, LogIndex hint_index);
  void finish_install();

  NodeState& node_;
  Applier& applier_;
  kv::RowStore& row_store_;
  Session session_;
  std::optional<SnapshotReceiver> snapshot_;
  Term snapshot_leader_term_ = 0;
  Term snapshot_forced_recovery_term_ = 0;
};

}  // namespace interlock::raft
