#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "base/random.h"
#include "mirror/batch_relay.h"
#include "mirror/entry_format.h"
#include "mirror/mirror_service.h"
#include "mirror/row_copier.h"
#include "mirror/stream_reader.h"

namespace interlock::mirror {

// One node's mirror of one other site; see docs/mirrors.md. It runs on the mirrors' thread.
class SiteMirror {
 public:
  SiteMirror(SiteId source, const MirrorOptions& options, MirrorSet& views,
             MirrorEnvironment& environment, Random& random)
      : source_(source),
        options_(options),
        views_(views),
        environment_(environment),
        random_(random) {}

  // `configuration` has key spaces.
  void configure_mirror(const MirrorConfiguration& configuration);
  void receive_message(proto::StreamMessage& message);

 private:
  bool is_complete() const {
    return ready_key_spaces_ && ready_key_spaces_->size() == key_spaces_.size();
  }
  // Returns false, and changes nothing, if the store's state has another format version.
  bool restore_checkpoint();
  void follow_source(const MirrorConfiguration& configuration, bool is_changed);
  void start_subscription();
  void send_subscription();
  // Call it after each batch and each page.
  void follow_progress();
  void receive_batch(proto::ChangeBatch& batch);
  void apply_changes(const proto::ChangeBatch& batch);
  void apply_record(const RecordView& record, const proto::ChangeBatch& batch);
  void apply_start_point(const proto::ChangeBatch& batch);
  void add_prepare(const RecordView& prepare);
  // Stops copying until a checkpoint has the current copies, and all other rows are erased.
  void schedule_erasure();
  void continue_copy();
  void save_checkpoint_if_due();
  void update_ready_key_spaces();
  void publish_status();

  const SiteId source_;
  const MirrorOptions& options_;
  MirrorSet& views_;
  MirrorEnvironment& environment_;
  Random& random_;
  const Lifetime lifetime_;
  BatchRelay relay_{source_, options_, environment_};

  kv::KeySpaceSet key_spaces_;
  NodeId source_node_ = 0;
  StreamReader::Preferences preferences_;
  TimePoint relay_retry_time_;  // After a relay has stalled, batches come directly until then.
  std::optional<StreamReader> reader_;
  // The bound on MirrorStatus::closed_time, which is an estimate. Stale reads use only this one.
  TimePoint min_closed_time_;
  std::vector<proto::ChangeBatch> early_batches_;
  std::string listed_prepares_;  // An entry with those of the subscription's start point.

  std::shared_ptr<kv::MirrorStore> rows_;  // Null until a table is mirrored.
  std::optional<RowCopier> copier_;
  proto::StreamPosition position_;
  // After a crash the rows may be ahead of the position, but not of a later start point.
  bool has_passed_start_point_ = false;
  LogicalTime start_timestamp_ = 0;  // No commit before the last start point has a later one.

  // Each schedule_erasure() starts a generation.
  std::uint64_t generation_ = 0;
  std::uint64_t erased_generation_ = 0;
  // Until the next start point, earlier prepares may still write to dropped key spaces.
  bool has_dropped_key_spaces_ = true;
  LogIndex checkpoint_index_ = 0;  // Of the last durable checkpoint.
  bool is_saving_checkpoint_ = false;
  std::uint64_t unsaved_bytes_ = 0;
  MirrorStatus status_;

  std::optional<mvcc::VersionStore> versions_;
  std::shared_ptr<const kv::KeySpaceSet> ready_key_spaces_;
};

}  // namespace interlock::mirror
