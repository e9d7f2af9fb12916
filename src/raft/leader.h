#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/raft.pb.h"
#include "raft/applier.h"
#include "raft/campaign.h"
#include "raft/node_state.h"
#include "raft/replicator.h"

namespace interlock::raft {

// One term of leadership: flushes entries in groups, commits them, confirms the leadership, admits
// restarted followers, changes the configuration and hands over.
class Leader {
 public:
  // Appends the first entry of the term. `quorum` elected this node.
  Leader(NodeState& node, Applier& applier, Quorum quorum);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;

  LogIndex get_first_index() const { return first_index_; }
  // Returns the largest requested sequence that a majority has acknowledged.
  std::uint64_t get_confirmed_sequence() const;
  bool has_quorum() const;
  // True if a majority that excludes `member` counts and has answered the last heartbeats.
  bool has_active_majority_without(NodeId member) const;
  // True if the followers have committed entries that this node's own disk is too slow to store.
  bool is_disk_stalled() const;
  // Returns the index after which some follower needs entries.
  LogIndex get_retained_index() const;
  // These three are as in ReplicatedLog.
  std::optional<LogIndex> get_stored_index(NodeSet nodes) const;
  bool awaits_follower() const;
  void raise_generation(std::uint64_t generation);
  TimePoint get_next_deadline() const;

  LogIndex append_entry(std::string payload);
  std::uint64_t request_confirmation();
  // Without `requested_target`, chooses the voter with the longest log, and prefers those that
  // stay.
  bool start_transfer(std::optional<NodeId> requested_target);

  void receive_response(NodeId source, const proto::RaftMessage& message);
  // If the removal of `node` has committed, tells it that its incarnation no longer counts.
  void notify_if_removed(NodeId node) const;
  void advance_commit_index();
  // Takes the next step toward NodeState::target, if one is due.
  void advance_configuration();
  // Starts the log write and the messages for the next flush together.
  void send_messages();

 private:
  struct Transfer {
    NodeId target = 0;
    LogIndex last_index = 0;
    TimePoint deadline;
    TimePoint request_time;
    bool waits_for_apply = true;
  };

  // The flush whose acknowledgement by a majority is being timed.
  struct TimedFlush {
    LogIndex last_index = 0;
    std::uint64_t sequence = 0;
    TimePoint deadline;
  };

  std::unique_ptr<Replicator>& get_replicator(NodeId follower);
  // Returns this node, and the followers whose replicators satisfy `predicate`.
  template <typename Predicate>
  NodeSet select_nodes(Predicate predicate) const;
  // Returns the largest value that a quorum has reached.
  template <typename Value>
  Value get_quorum_value(Value own_value, Value (Replicator::*get_value)() const) const;
  bool has_entries_to_flush() const;
  bool can_start_confirmation() const;
  bool is_timed_flush_acknowledged() const;
  bool is_needed_for_majority(const Replicator& replicator) const;
  void admit_incarnation(NodeId follower, Incarnation incarnation);
  void update_replicators(Admission admission);
  void forget_removed_incarnations();
  void append_configuration(Configuration configuration);
  bool start_transfer_among(NodeSet candidates, bool waits_for_apply);
  void advance_transfer();

  NodeState& node_;
  Applier& applier_;
  LeaderCounters counters_;
  LogIndex first_index_ = 0;
  std::vector<std::unique_ptr<Replicator>> replicators_;
  std::uint64_t requested_sequence_ = 0;
  std::uint64_t required_sequence_ = 0;  // The latest requested sequence that has been started.
  TimePoint start_time_;
  TimePoint next_flush_time_;
  TimedFlush timed_flush_;
  LogIndex observed_durable_index_ = 0;
  TimePoint disk_progress_time_;  // When the disk last advanced, or held every committed entry.
  std::optional<Transfer> transfer_;
  TimePoint next_departure_time_;  // Before it, a leader that is leaving starts no transfer.
};

}  // namespace interlock::raft
