#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "proto/raft.pb.h"
#include "raft/node_state.h"

namespace interlock::raft {

// Holds the records that other members left when they stopped gracefully.
//
// A restarted node cannot tell whether its disk is old, so it normally needs a majority of the
// others to admit it. A stop record is a second way: it says which term and log the disk must have.
// A process that meets it may continue the stopped incarnation, which then merely seems to have
// been paused. That is safe only if at most one process ever does. So a node leaves its record with
// one process of one witness, which keeps it in memory and offers it to one process.
class StopWitness {
 public:
  explicit StopWitness(const NodeState& node) : node_(node) {}

  void receive_record(NodeId source, const proto::RaftMessage& message);
  void receive_refusal(NodeId source, const proto::RaftMessage& message);

  // Answers `message` with an offer if it is from the successor of a stopped incarnation. Then it
  // returns true, and the message must be dropped: admitting its sender would fence that
  // incarnation. No first offer is made if `has_other_majority`, which can admit the sender.
  // Requires has_record(source).
  bool offer_resumption(NodeId source, const proto::RaftMessage& message, bool has_other_majority);
  bool has_record(NodeId source) const { return stops_.contains(source); }

 private:
  struct Stop {
    proto::RaftStopRecord record;
    Incarnation successor = 0;  // The only one to which it is offered.
  };

  const NodeState& node_;
  absl::flat_hash_map<NodeId, Stop> stops_;
  absl::flat_hash_set<std::uint64_t> stop_ids_;  // A repeated message must not renew a record.
};

}  // namespace interlock::raft
