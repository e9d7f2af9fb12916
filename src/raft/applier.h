#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "kv/row_store.h"
#include "raft/log.h"
#include "raft/node_state.h"
#include "raft/state_machine.h"

namespace interlock::raft {

// Applies committed entries to the state machine, takes checkpoints and truncates the log.
//
// It applies an entry only when that is also durable here, so the rows never hold writes that a
// crash could remove from this node's log.
class Applier {
 public:
  // `applied_index` is the index of the row store's checkpoint.
  Applier(NodeState& node, kv::RowStore& row_store, StateMachine& state_machine,
          LogIndex applied_index);

  LogIndex get_applied_index() const { return applied_index_; }
  LogIndex get_checkpoint_index() const { return checkpoint_index_; }
  bool is_saving_checkpoint() const { return pending_checkpoint_.has_value(); }
  bool has_entries_to_apply() const;

  // Restores the state machine from the row store's checkpoint.
  void restore_checkpoint();
  // Applies a bounded amount, so that a long replay does not delay heartbeats.
  void apply_entries();
  void request_checkpoint() { requested_checkpoint_index_ = applied_index_; }
  // Keeps the entries after `retained_index` if Options::max_retained_log_bytes allows it.
  void compact_log(LogIndex retained_index);

  // Returns the position from which the log of a snapshot's receiver must continue, so that it has
  // the entries that log readers need.
  LogPosition get_snapshot_log_base() const;
  // Returns a copy of the rows and the state machine at the applied index.
  std::unique_ptr<kv::SnapshotReader> create_snapshot();

 private:
  struct CheckpointMark {
    LogIndex index = 0;
    std::uint64_t applied_bytes = 0;
  };

  LogIndex get_applicable_index() const;
  kv::Checkpoint create_checkpoint();
  void start_checkpoint_if_due();

  NodeState& node_;
  kv::RowStore& row_store_;
  StateMachine& state_machine_;
  LogCursor cursor_;
  LogIndex applied_index_;
  std::uint64_t applied_bytes_ = 0;  // Since the start.
  LogIndex checkpoint_index_;
  std::uint64_t checkpoint_applied_bytes_ = 0;
  LogIndex requested_checkpoint_index_ = 0;
  std::optional<CheckpointMark> pending_checkpoint_;
  std::deque<CheckpointMark> truncation_candidates_;  // Durable checkpoints, oldest first.
  Lifetime lifetime_;
};

}  // namespace interlock::raft
