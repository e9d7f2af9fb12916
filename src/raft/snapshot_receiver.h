#pragma once

#include <cstdint>
#include <memory>

#include "base/lifetime.h"
#include "kv/row_store.h"
#include "proto/raft.pb.h"
#include "raft/log.h"

namespace interlock::raft {

// Writes the chunks of one snapshot to the row store, in order, and then installs it.
class SnapshotReceiver {
 public:
  enum class Phase { receiving, written, installing, installed };

  // `chunk` is any chunk of the snapshot.
  SnapshotReceiver(kv::RowStore& row_store, const proto::RaftSnapshotChunk& chunk);
  SnapshotReceiver(const SnapshotReceiver&) = delete;
  SnapshotReceiver& operator=(const SnapshotReceiver&) = delete;

  LogPosition get_position() const { return position_; }
  LogPosition get_log_base() const { return log_base_; }
  Phase get_phase() const;

  // Ignores `chunk` unless it is the next one.
  void receive_chunk(proto::RaftSnapshotChunk& chunk);
  // Fills `response` and returns true if an acknowledgement is due.
  bool poll_response(proto::RaftSnapshotResponse& response);
  // Requires Phase::written.
  void start_install();

 private:
  std::uint64_t transfer_id_;
  LogPosition position_;
  LogPosition log_base_;
  std::unique_ptr<kv::SnapshotWriter> writer_;
  std::uint64_t received_count_ = 0;
  std::uint64_t written_count_ = 0;
  bool has_received_end_ = false;
  bool is_response_due_ = false;
  Phase phase_ = Phase::receiving;
  Lifetime lifetime_;
};

}  // namespace interlock::raft
