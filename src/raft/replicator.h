#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "proto/raft.pb.h"
#include "raft/applier.h"
#include "raft/log.h"
#include "raft/node_state.h"
#include "raft/snapshot_sender.h"

namespace interlock::raft {

// The part of a leader's state that its replicators read and update.
struct LeaderCounters {
  std::uint64_t sequence = 1;
  std::uint64_t transfer_count = 0;
  // Copying an entry above Options::max_inflight_bytes stalls the leader. A follower gets one only
  // after it has acknowledged this sequence, so heartbeats pass between any two such stalls.
  std::uint64_t stall_sequence = 0;

  void record_stall() { stall_sequence = ++sequence; }
};

// Sets the fields of `state` that are the same for every destination.
void fill_leader_state(const NodeState& node, const LeaderCounters& counters,
                       proto::RaftLeaderState& state);

// How one incarnation of a follower comes to count toward majorities.
struct Admission {
  // An entry appended after the incarnation started, which it must hold.
  LogIndex index = 0;
  // False if the incarnation voted in a unanimous or forced election of this leader.
  bool requires_commit = true;
};

// Replicates the leader's log to one incarnation of one follower. It probes for the point where
// the logs match, then pipelines entries within a window, or streams a snapshot.
class Replicator {
 public:
  // Assumes at first that the follower holds every flushed entry.
  Replicator(NodeState& node, Applier& applier, LeaderCounters& counters, NodeId follower,
             Admission admission);

  NodeId get_follower() const { return follower_; }
  const Admission& get_admission() const { return admission_; }
  // Of the follower's latest process that has responded, if any has.
  std::optional<std::uint64_t> get_start_count() const { return start_count_; }
  void set_start_count(std::uint64_t start_count) { start_count_ = start_count; }
  // Responses with a lower sequence may come from an earlier incarnation.
  std::uint64_t get_first_sequence() const { return first_sequence_; }
  // Both return 0 while the follower is recovering.
  LogIndex get_counted_index() const { return is_recovering_ ? LogIndex{} : durable_index_; }
  std::uint64_t get_counted_sequence() const { return is_recovering_ ? 0 : acknowledged_sequence_; }
  bool is_responsive() const;
  // True if the follower is admitted, and has answered the last heartbeats.
  bool is_active() const;
  // True if it is active, and has stored every entry that is older than the election timeout.
  bool is_caught_up() const;
  // True if the follower is responsive, and counts toward majorities or will once it catches up.
  bool supports_quorum() const;
  // Returns the index after which the follower needs entries.
  LogIndex get_retained_index() const;
  TimePoint get_next_deadline() const;

  void receive_response(const proto::RaftMessage& message);
  // Sends flushed entries, snapshot chunks and a heartbeat, as far as each is due. The follower
  // gets a message if it has not had one with at least `required_sequence`. Unless `is_needed`, a
  // follower that is up to date waits for Options::deferred_flush_interval.
  void send_messages(std::uint64_t required_sequence, bool is_needed);

 private:
  struct InflightMessage {
    LogIndex last_index = 0;
    std::size_t byte_count = 0;
  };

  LogIndex get_confirmed_admission_index() const;
  void receive_rejection(const proto::RaftFollowerResponse::Rejection& rejection);
  void start_snapshot();
  proto::RaftMessage create_probe() const;
  std::string_view get_payload(const LogEntry& entry) const;
  bool send_entries();
  void send_message(proto::RaftMessage message, bool is_bulk);

  NodeState& node_;
  Applier& applier_;
  LeaderCounters& counters_;
  NodeId follower_;
  Admission admission_;
  std::uint64_t first_sequence_;
  LogCursor cursor_;
  std::optional<SnapshotSender> snapshot_;

  std::optional<std::uint64_t> start_count_;
  bool is_recovering_ = true;
  bool has_responded_ = false;
  bool has_readers_ = false;
  bool needs_snapshot_ = false;
  bool is_probing_ = false;  // No entries are sent until the follower confirms `sent_index_`.
  LogIndex sent_index_;
  LogIndex received_index_ = 0;
  LogIndex durable_index_ = 0;
  // Later entries use the bulk stream too, until this one arrives.
  LogIndex last_bulk_index_ = 0;
  LogIndex sent_commit_index_ = 0;
  LogIndex sent_admission_index_ = 0;
  std::uint64_t sent_sequence_ = 0;
  std::uint64_t acknowledged_sequence_ = 0;
  std::deque<InflightMessage> inflight_;  // Sent, and not durable at the follower.
  std::size_t inflight_bytes_ = 0;
  // The follower has stored what was flushed at `caught_up_time_`. When it reaches `round_index_`,
  // the same holds for `round_start_time_`, and the next round starts.
  std::optional<TimePoint> caught_up_time_;
  LogIndex round_index_;
  TimePoint round_start_time_;
  TimePoint response_time_;
  TimePoint heartbeat_deadline_;
  TimePoint probe_deadline_;
  TimePoint deferral_deadline_;  // A deferred_flush_interval after it was sent every entry.
};

}  // namespace interlock::raft
