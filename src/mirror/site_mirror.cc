#include "mirror/site_mirror.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "base/serialization.h"
#include "kv/compression.h"
#include "proto/records.pb.h"

namespace interlock::mirror {
namespace {

// A mirror with format_version=1 may differ from its source.
constexpr std::uint32_t state_format_version = 2;
// Copied rows count less toward a checkpoint, because the source keeps them for ever.
constexpr std::uint64_t copied_bytes_divisor = 8;
constexpr Duration relay_retry_delay = 10s;

void decode_message(std::string_view encoded, google::protobuf::MessageLite& message) {
  if (!parse_message(encoded, message))
    throw_error(error_code::data_corrupted, "an encoded {} is malformed", message.GetTypeName());
}

}  // namespace

void SiteMirror::configure_mirror(const MirrorConfiguration& configuration) {
  const kv::KeySpaceSet& key_spaces = configuration.key_spaces;
  const NodeId source_node = configuration.source_nodes.at(source_);
  CHECK(!key_spaces.empty());
  relay_.run_timers();
  if (rows_ == nullptr) {
    rows_ = environment_.open_store(source_, source_node != 0);
    if (rows_ == nullptr) return;
    if (!restore_checkpoint()) {
      environment_.log_event(
          fmt::format("rebuilding the mirror of site {}, which another release wrote", source_));
      rows_.reset();
      return environment_.discard_store(source_);
    }
  }
  const bool is_changed = key_spaces != key_spaces_ || source_node != source_node_;
  if (source_node != source_node_) copier_->cancel_request();
  // The stream writes rows of a key space before its start point, when it has no copy yet.
  const bool has_removed_key_spaces = !std::ranges::includes(key_spaces, key_spaces_);
  key_spaces_ = key_spaces;
  source_node_ = source_node;
  if (copier_->retain_key_spaces(key_spaces_) || has_removed_key_spaces) {
    has_dropped_key_spaces_ = true;
    update_ready_key_spaces();
    schedule_erasure();
  }
  follow_source(configuration, is_changed);
  continue_copy();
  publish_status();
}

void SiteMirror::follow_source(const MirrorConfiguration& configuration, bool is_changed) {
  const TimePoint now = environment_.get_time();
  const bool is_relayed = reader_ && reader_->is_relayed();
  const bool is_stalled = reader_ && reader_->is_stalled(now);
  if (is_stalled && preferences_.relay_node != 0) relay_retry_time_ = now + relay_retry_delay;
  const StreamReader::Preferences previous =
      std::exchange(preferences_, {configuration.urgency,
                                   now < relay_retry_time_ ? NodeId{} : configuration.relay_node,
                                   configuration.is_relay});
  // The previous relay may have failed with batches that it held.
  const bool has_left_relay = is_relayed && preferences_.relay_node != previous.relay_node;
  if (source_node_ == 0) {
    reader_.reset();
    early_batches_.clear();
  } else if (is_changed || has_left_relay || (is_stalled && !early_batches_.empty())) {
    start_subscription();
  } else if (preferences_ != previous || reader_->needs_keepalive(now)) {
    send_subscription();
  }
}

bool SiteMirror::restore_checkpoint() {
  const kv::Checkpoint checkpoint = rows_->get_checkpoint();
  proto::MirrorState state;
  const bool has_state = !checkpoint.state.empty();
  if (has_state &&
      (!parse_message(checkpoint.state, state) || state.format_version() != state_format_version)) {
    return false;
  }
  versions_.emplace(*rows_, options_.versions, rows_);
  copier_.emplace(*rows_, options_.max_copy_bytes, [this] { follow_progress(); });
  if (has_state) {
    position_.set_term(checkpoint.term);
    position_.set_index(checkpoint.index);
    checkpoint_index_ = checkpoint.index;
    copier_->restore_state(state);
    for (const std::string& encoded : state.prepares()) {
      proto::PrepareRecord prepare;
      decode_message(encoded, prepare);
      add_prepare({RecordView::Kind::prepare, TransactionId{prepare.transaction_id()},
                   prepare.vote_time(), prepare.writes(), prepare.locks()});
    }
    versions_->finish_entry(0, {}, environment_.get_time());
  }
  // A page may have survived a crash without the writes that were above it.
  copier_->erase_uncopied_rows(position_.index());
  return true;
}

void SiteMirror::start_subscription() {
  reader_.emplace(random_.draw_bits(), position_, key_spaces_, status_.one_way_delay);
  listed_prepares_.clear();
  early_batches_.clear();
  send_subscription();
}

void SiteMirror::send_subscription() {
  proto::StreamMessage message =
      reader_->make_subscription(environment_.get_time(), !rows_->is_overloaded(), preferences_);
  message.mutable_subscription()->set_checkpoint_index(checkpoint_index_);
  environment_.send_stream_message({source_, source_node_}, std::move(message));
}

void SiteMirror::receive_message(proto::StreamMessage& message) {
  if (!reader_) return;
  if (message.has_batch()) {
    proto::ChangeBatch& batch = *message.mutable_batch();
    relay_.relay_batch(batch);
    receive_batch(batch);
  } else {
    kv::decompress_bytes(*message.mutable_copy_reply()->mutable_rows(),
                         message.copy_reply().uncompressed_bytes());
    unsaved_bytes_ += message.copy_reply().rows().size() / copied_bytes_divisor;
    copier_->receive_reply(*message.mutable_copy_reply(), environment_.get_time());
  }
  follow_progress();
}

void SiteMirror::follow_progress() {
  if (!is_complete()) {
    update_ready_key_spaces();
    continue_copy();
  }
  save_checkpoint_if_due();
  publish_status();
}

void SiteMirror::receive_batch(proto::ChangeBatch& batch) {
  const StreamReader::Verdict verdict = reader_->check_batch(batch, environment_.get_time());
  if (verdict == StreamReader::Verdict::broken) start_subscription();
  if (verdict == StreamReader::Verdict::early) return early_batches_.push_back(std::move(batch));
  if (verdict != StreamReader::Verdict::accepted) return;

  if (batch.kind() != proto::ChangeBatch::CHANGES) {
    listed_prepares_ += batch.entry();
    if (batch.kind() == proto::ChangeBatch::LAST_PREPARES) apply_start_point(batch);
  } else if (batch.has_position()) {
    apply_changes(batch);
  }
  if (reader_->needs_acknowledgement()) send_subscription();
  for (proto::ChangeBatch& early_batch : std::exchange(early_batches_, {}))
    receive_batch(early_batch);
}

void SiteMirror::apply_changes(const proto::ChangeBatch& batch) {
  if (batch.lacks_versions()) versions_->discard_history(batch.max_timestamp());
  EntryTimestamps timestamps;
  absl::InlinedVector<RecordView, 128> records;
  absl::InlinedVector<TransactionId, 64> decided_ids;
  visit_records(batch.entry(), timestamps, [&](const RecordView& record) {
    records.push_back(record);
    if (record.kind == RecordView::Kind::decision) decided_ids.push_back(record.id);
  });
  versions_->prefetch_prepares(decided_ids);
  for (const RecordView& record : records) {
    if (batch.lacks_versions() && record.kind == RecordView::Kind::commit) {
      copier_->record_writes(record.writes, batch.position().index());
      versions_->apply_unversioned_writes(std::string(record.writes));
    } else {
      apply_record(record, batch);
    }
  }
  const TimePoint now = environment_.get_time();
  if (timestamps.closed_timestamp > versions_->get_closed_timestamp()) {
    // The source may overstate the age, but it closed the previous timestamp earlier.
    const TimePoint closed_time = std::min(now, StreamReader::get_closed_time(batch));
    min_closed_time_ = versions_->get_closed_timestamp() == 0
                           ? closed_time
                           : std::max(min_closed_time_, closed_time);
    versions_->set_clock_sample({timestamps.closed_timestamp, min_closed_time_});
    status_.one_way_delay = reader_->get_one_way_delay();
    status_.closed_time = std::min(now, min_closed_time_ + status_.one_way_delay);
  }
  versions_->set_log_index(batch.position().index());
  versions_->finish_entry(timestamps.closed_timestamp, timestamps.held_timestamps, now);
  versions_->take_garbage();
  position_ = batch.position();
  unsaved_bytes_ += batch.log_bytes();
}

void SiteMirror::apply_record(const RecordView& record, const proto::ChangeBatch& batch) {
  // A commit of cluster version 1 logged no timestamp.
  const auto resolve_timestamp = [&]() -> LogicalTime {
    if (record.time != 0) return record.time;
    versions_->discard_history(batch.max_timestamp());
    return batch.max_timestamp();
  };
  if (record.kind == RecordView::Kind::prepare) return add_prepare(record);
  if (record.kind == RecordView::Kind::commit) {
    copier_->record_writes(record.writes, batch.position().index());
    return versions_->commit_writes(record.id, resolve_timestamp(), std::string(record.writes));
  }
  const auto prepare = versions_->get_prepares().find(record.id);
  if (prepare == versions_->get_prepares().end()) return;  // It writes no mirrored row.
  if (!record.is_committed) return versions_->abort_prepared(record.id);
  copier_->record_writes(prepare->second->sealed.writes, batch.position().index());
  versions_->commit_prepared(record.id, resolve_timestamp(), record.writes);
}

void SiteMirror::add_prepare(const RecordView& prepare) {
  if (versions_->get_prepares().contains(prepare.id)) {
    throw_error(error_code::data_corrupted, "transaction_id={} is prepared twice",
                to_integer(prepare.id));
  }
  versions_->add_prepare(prepare.id, prepare.time,
                         {std::string(prepare.writes), std::string(prepare.locks)});
}

// The prepares of earlier subscriptions lack the writes to key spaces that were added since.
void SiteMirror::apply_start_point(const proto::ChangeBatch& batch) {
  const bool has_lost_copies = batch.has_gap() && copier_->retain_key_spaces({});
  if (has_lost_copies) {
    environment_.log_event(
        fmt::format("rebuilding the mirror of site {}, whose log no longer continues from index {}",
                    source_, position_.index()));
    update_ready_key_spaces();
  }
  if (batch.has_gap()) versions_->reset(0);
  while (!versions_->get_prepares().empty()) {
    versions_->abort_prepared(versions_->get_prepares().begin()->first);
  }
  EntryTimestamps timestamps;
  visit_records(std::exchange(listed_prepares_, {}), timestamps,
                [this](const RecordView& prepare) { add_prepare(prepare); });
  versions_->set_log_index(batch.position().index());
  versions_->finish_entry(0, {}, environment_.get_time());
  position_ = batch.position();
  start_timestamp_ = batch.max_timestamp();
  has_passed_start_point_ = true;
  const bool has_dropped_key_spaces = std::exchange(has_dropped_key_spaces_, false);
  if (copier_->add_key_spaces(key_spaces_) || has_dropped_key_spaces) schedule_erasure();
}

void SiteMirror::schedule_erasure() {
  ++generation_;
  copier_->cancel_request();
  save_checkpoint_if_due();
}

void SiteMirror::continue_copy() {
  if (!reader_ || !has_passed_start_point_ || erased_generation_ != generation_ ||
      rows_->is_overloaded()) {
    return;
  }
  if (auto request = copier_->start_request(environment_.get_time(), random_)) {
    proto::StreamMessage message;
    *message.mutable_copy_request() = std::move(*request);
    environment_.send_stream_message({source_, source_node_}, std::move(message));
  }
}

void SiteMirror::save_checkpoint_if_due() {
  if (is_saving_checkpoint_ ||
      (erased_generation_ == generation_ && unsaved_bytes_ < options_.checkpoint_log_bytes)) {
    return;
  }
  proto::MirrorState state;
  state.set_format_version(state_format_version);
  copier_->save_state(state);
  for (const auto& [id, writes] : versions_->get_prepares()) {
    proto::PrepareRecord prepare;
    prepare.set_transaction_id(to_integer(id));
    prepare.set_vote_time(writes->vote);
    prepare.set_writes(writes->sealed.writes);
    prepare.set_locks(writes->sealed.locks);
    state.add_prepares(serialize_message(prepare));
  }
  is_saving_checkpoint_ = true;
  unsaved_bytes_ = 0;
  rows_->save_checkpoint(
      {position_.index(), position_.term(), serialize_message(state)},
      lifetime_.bind_callback([this, generation = generation_, index = position_.index()] {
        checkpoint_index_ = index;
        is_saving_checkpoint_ = false;
        if (generation == generation_ && erased_generation_ != generation) {
          erased_generation_ = generation;
          copier_->erase_uncopied_rows(position_.index());
          continue_copy();
        }
        save_checkpoint_if_due();
      }));
}

void SiteMirror::update_ready_key_spaces() {
  static const kv::KeySpaceSet no_key_spaces;
  if (!has_passed_start_point_) return;
  kv::KeySpaceSet complete = copier_->list_complete_key_spaces(position_.index());
  const kv::KeySpaceSet& ready = ready_key_spaces_ ? *ready_key_spaces_ : no_key_spaces;
  if (complete == ready) return;
  if (!std::ranges::includes(ready, complete)) {
    // The history's bases lack the copied rows, and those have no versions.
    versions_->discard_history(start_timestamp_);
    versions_->start_history(environment_.get_time());
    if (complete.size() == key_spaces_.size()) unsaved_bytes_ = options_.checkpoint_log_bytes;
  }
  ready_key_spaces_ =
      complete.empty() ? nullptr : std::make_shared<const kv::KeySpaceSet>(std::move(complete));
}

void SiteMirror::publish_status() {
  status_.ready_key_spaces = ready_key_spaces_;
  status_.oldest_timestamp = versions_->get_oldest_timestamp();
  status_.closed_timestamp = versions_->get_closed_timestamp();
  status_.resolved_timestamp = versions_->get_resolved_timestamp();
  status_.copied_bytes = copier_->get_copied_bytes();
  views_.publish_view(source_, {status_, ready_key_spaces_ ? versions_->get_view() : nullptr});
}

}  // namespace interlock::mirror
