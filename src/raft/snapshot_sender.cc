#include "raft/snapshot_sender.h"

#include <algorithm>
#include <string>
#include <utility>

namespace interlock::raft {
namespace {

constexpr std::size_t max_window_chunk_count = 8;

}  // namespace

SnapshotSender::SnapshotSender(const NodeState& node, std::uint64_t transfer_id,
                               LogPosition position, LogPosition log_base,
                               std::unique_ptr<kv::SnapshotReader> reader)
    : node_(node),
      transfer_id_(transfer_id),
      position_(position),
      log_base_(log_base),
      reader_(std::move(reader)),
      progress_time_(node.now) {}

void SnapshotSender::receive_response(const proto::RaftSnapshotResponse& response) {
  if (response.transfer_id() != transfer_id_) return;
  while (acknowledged_count_ < response.written_chunk_count() && !window_.empty()) {
    window_.pop_front();
    ++acknowledged_count_;
    progress_time_ = node_.now;
  }
  sent_count_ = std::max(sent_count_, acknowledged_count_);
}

void SnapshotSender::start_read() {
  can_read_ = false;
  reader_->read_chunk([this](std::optional<std::string> data) {
    proto::RaftSnapshotChunk chunk;
    chunk.set_transfer_id(transfer_id_);
    chunk.set_chunk_index(acknowledged_count_ + window_.size());
    chunk.set_snapshot_index(position_.index);
    chunk.set_snapshot_term(position_.term);
    chunk.set_log_base_index(log_base_.index);
    chunk.set_log_base_term(log_base_.term);
    chunk.set_is_end(!data);
    can_read_ = data.has_value();
    if (data) chunk.set_data(std::move(*data));
    window_.push_back(std::move(chunk));
  });
}

std::optional<proto::RaftSnapshotChunk> SnapshotSender::poll_chunk() {
  if (can_read_ && window_.size() < max_window_chunk_count) start_read();
  if (node_.now - progress_time_ >= node_.options.snapshot_retransmission_timeout) {
    sent_count_ = acknowledged_count_;
  }
  if (sent_count_ == acknowledged_count_) progress_time_ = node_.now;
  if (sent_count_ - acknowledged_count_ == window_.size()) return std::nullopt;
  return window_[sent_count_++ - acknowledged_count_];
}

}  // namespace interlock::raft
