#pragma once

#include <cstdint>
#include <optional>

#include "proto/raft.pb.h"
#include "raft/follower.h"
#include "raft/node_state.h"

namespace interlock::raft {

// Maintains the *position record*: what this node's disk must hold, kept outside that disk.
//
// A restart and a rollback present the same bytes, so only the record separates them. A process
// whose disk meets the record of its predecessor continues that incarnation, as after a pause. One
// whose disk does not meet it knows which entries it has lost.
//
// Invariant: a saved position is durable, and is no lower than any entry that the node has
// acknowledged and still holds. So save_record() must precede each message that depends on a
// completed write, and each write that may replace entries or hold an admission.
class PositionRecorder {
 public:
  PositionRecorder(NodeState& node, Follower& follower) : node_(node), follower_(follower) {}

  // Compares the disk with the record of the previous process, if there is one. Sets
  // NodeState::lost_position, or resumes the recorded incarnation. Call it once, at the start.
  void load_record();

  // True while the disk is known to hold everything that this node has acknowledged.
  bool is_enabled() const { return is_enabled_; }
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  // True if the next process would continue this incarnation.
  bool is_resumable() const;
  // A witness may pass this incarnation on, so no record must.
  void forbid_resumption() { is_resumption_forbidden_ = true; }

  void save_record();

 private:
  struct Record {
    bool operator==(const Record&) const = default;

    Term durable_term = 0;
    Term forced_recovery_term = 0;
    LogPosition position;
    Incarnation incarnation = 0;  // 0 unless it may be continued.
    std::uint64_t start_count = 0;
    Term table_term = 0;
  };

  bool has_position() const;
  bool has_stored_entry(LogPosition position) const;
  void resume_incarnation(const proto::RaftPositionRecord& record);

  NodeState& node_;
  Follower& follower_;
  bool is_enabled_ = false;
  bool is_resumption_forbidden_ = false;
  bool has_stored_record_ = false;
  std::optional<Record> saved_record_;
  IncarnationTable saved_incarnations_;
  Term durable_term_ = 0;
};

}  // namespace interlock::raft
