#include "raft/snapshot_receiver.h"

#include <utility>

#include "base/check.h"

namespace interlock::raft {

SnapshotReceiver::SnapshotReceiver(kv::RowStore& row_store, const proto::RaftSnapshotChunk& chunk)
    : transfer_id_(chunk.transfer_id()),
      position_{chunk.snapshot_term(), chunk.snapshot_index()},
      log_base_(chunk.log_base_index() != 0
                    ? LogPosition{chunk.log_base_term(), chunk.log_base_index()}
                    : position_),
      writer_(row_store.receive_snapshot()) {}

SnapshotReceiver::Phase SnapshotReceiver::get_phase() const {
  const bool is_written = has_received_end_ && written_count_ == received_count_;
  return phase_ == Phase::receiving && is_written ? Phase::written : phase_;
}

void SnapshotReceiver::receive_chunk(proto::RaftSnapshotChunk& chunk) {
  if (chunk.transfer_id() != transfer_id_) return;
  if (chunk.chunk_index() != received_count_) {
    is_response_due_ = true;  // The previous response may be lost.
  } else if (chunk.is_end()) {
    has_received_end_ = true;
  } else {
    ++received_count_;
    writer_->write_chunk(std::move(*chunk.mutable_data()), [this] {
      ++written_count_;
      is_response_due_ = true;
    });
  }
}

bool SnapshotReceiver::poll_response(proto::RaftSnapshotResponse& response) {
  response.set_transfer_id(transfer_id_);
  response.set_written_chunk_count(written_count_);
  return std::exchange(is_response_due_, false);
}

void SnapshotReceiver::start_install() {
  CHECK(get_phase() == Phase::written);
  phase_ = Phase::installing;
  writer_->install(lifetime_.bind_callback([this] { phase_ = Phase::installed; }));
}

}  // namespace interlock::raft
