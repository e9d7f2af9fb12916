#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "kv/row_store.h"
#include "proto/raft.pb.h"
#include "raft/log.h"
#include "raft/node_state.h"

namespace interlock::raft {

// Streams one snapshot to one follower, with a bounded window and go-back-N retransmission.
class SnapshotSender {
 public:
  SnapshotSender(const NodeState& node, std::uint64_t transfer_id, LogPosition position,
                 LogPosition log_base, std::unique_ptr<kv::SnapshotReader> reader);
  SnapshotSender(const SnapshotSender&) = delete;
  SnapshotSender& operator=(const SnapshotSender&) = delete;

  LogIndex get_snapshot_index() const { return position_.index; }

  void receive_response(const proto::RaftSnapshotResponse& response);
  // Returns the next chunk that is due, and reads ahead. Call it until it returns nullopt.
  std::optional<proto::RaftSnapshotChunk> poll_chunk();

 private:
  void start_read();

  const NodeState& node_;
  std::uint64_t transfer_id_;
  LogPosition position_;
  LogPosition log_base_;
  std::unique_ptr<kv::SnapshotReader> reader_;
  std::deque<proto::RaftSnapshotChunk> window_;  // Read, and not acknowledged.
  std::uint64_t acknowledged_count_ = 0;
  std::uint64_t sent_count_ = 0;
  bool can_read_ = true;  // False during a read and after the last chunk.
  TimePoint progress_time_;
};

}  // namespace interlock::raft
