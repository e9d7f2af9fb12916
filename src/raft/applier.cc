#include "raft/applier.h"

#include <algorithm>

namespace interlock::raft {
namespace {

constexpr std::uint64_t max_bytes_per_call = std::uint64_t{512} << 10;
// A restart turns the first stored entry into the base, so a copied log starts this much earlier.
constexpr std::uint64_t log_base_margin = 64;

}  // namespace

Applier::Applier(NodeState& node, kv::RowStore& row_store, StateMachine& state_machine,
                 LogIndex applied_index)
    : node_(node),
      row_store_(row_store),
      state_machine_(state_machine),
      cursor_(node.log),
      applied_index_(applied_index),
      checkpoint_index_(applied_index) {}

LogIndex Applier::get_applicable_index() const {
  return std::min(node_.commit_index, node_.log.get_durable_index());
}

bool Applier::has_entries_to_apply() const {
  return applied_index_ < get_applicable_index() && !cursor_.is_reading();
}

void Applier::restore_checkpoint() {
  const kv::Checkpoint checkpoint = row_store_.get_checkpoint();
  applied_index_ = checkpoint_index_ = requested_checkpoint_index_ = checkpoint.index;
  checkpoint_applied_bytes_ = applied_bytes_;
  truncation_candidates_ = {{checkpoint.index, applied_bytes_}};
  state_machine_.restore_state(decode_configuration(checkpoint.state).remainder);
}

void Applier::apply_entries() {
  const LogIndex last_index = get_applicable_index();
  const std::uint64_t byte_limit = applied_bytes_ + max_bytes_per_call;
  while (applied_index_ < last_index && applied_bytes_ < byte_limit && !row_store_.is_saturated()) {
    const LogEntry* entry = cursor_.fetch_entry(applied_index_ + 1);
    if (entry == nullptr) break;
    ++applied_index_;
    applied_bytes_ += get_entry_size(*entry);
    if (!entry->payload->empty()) state_machine_.apply_entry(applied_index_, *entry->payload);
  }
  start_checkpoint_if_due();
}

kv::Checkpoint Applier::create_checkpoint() {
  const Configuration& configuration = node_.log.get_configuration(applied_index_);
  return {.index = applied_index_,
          .term = node_.log.get_term(applied_index_),
          .state_encoder = [configuration, encode_state = state_machine_.capture_state()] {
            if (configuration.index == 0) return encode_state();
            return encode_configuration(configuration) + encode_state();
          }};
}

void Applier::start_checkpoint_if_due() {
  const bool is_due = checkpoint_index_ < requested_checkpoint_index_ ||
                      applied_index_ - checkpoint_index_ >= node_.options.checkpoint_entry_count ||
                      applied_bytes_ - checkpoint_applied_bytes_ >= node_.options.checkpoint_bytes;
  if (!is_due || pending_checkpoint_) return;
  pending_checkpoint_ = {applied_index_, applied_bytes_};
  row_store_.save_checkpoint(create_checkpoint(), lifetime_.bind_callback([this] {
    checkpoint_index_ = pending_checkpoint_->index;
    checkpoint_applied_bytes_ = pending_checkpoint_->applied_bytes;
    truncation_candidates_.push_back(*pending_checkpoint_);
    pending_checkpoint_.reset();
  }));
}

void Applier::compact_log(LogIndex retained_index) {
  while (!truncation_candidates_.empty()) {
    const CheckpointMark& mark = truncation_candidates_.front();
    if (mark.index > node_.log.get_durable_index()) return;  // The log is backfilling.
    const std::uint64_t retained_bytes = mark.index <= retained_index
                                             ? node_.options.retained_log_bytes
                                             : node_.options.max_retained_log_bytes;
    const std::uint64_t later_bytes = applied_bytes_ - mark.applied_bytes;
    if (later_bytes < retained_bytes) return;
    if (later_bytes < node_.options.max_reader_log_bytes &&
        mark.index > state_machine_.get_needed_index()) {
      return;
    }
    node_.log.truncate_prefix(mark.index);
    truncation_candidates_.pop_front();
  }
}

LogPosition Applier::get_snapshot_log_base() const {
  const LogIndex needed_index = state_machine_.get_needed_index();
  const LogIndex index = std::clamp<LogIndex>(
      needed_index > log_base_margin ? needed_index - log_base_margin : LogIndex{},
      node_.log.get_base_index(), applied_index_);
  return {node_.log.get_term(index), index};
}

std::unique_ptr<kv::SnapshotReader> Applier::create_snapshot() {
  return row_store_.create_snapshot(create_checkpoint());
}

}  // namespace interlock::raft
