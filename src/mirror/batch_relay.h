#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "mirror/mirror_service.h"
#include "proto/changes.pb.h"

namespace interlock::mirror {

// Passes one source's batches on to the other nodes of this site that they name, so that a write
// crosses the WAN once; see docs/mirrors.md. Each of those keeps its own subscription, and recovers
// from any loss here as from one in the network. It runs on the mirrors' thread.
class BatchRelay {
 public:
  BatchRelay(SiteId source, const MirrorOptions& options, MirrorEnvironment& environment)
      : source_(source), options_(options), environment_(environment) {}

  // Call it with every batch from the source. It decompresses `batch`, and clears its recipients.
  void relay_batch(proto::ChangeBatch& batch);
  void run_timers();

 private:
  using Recipients = google::protobuf::RepeatedPtrField<proto::ChangeBatch::Recipient>;

  bool continues_held_batches(const Recipients& recipients) const;
  void hold_batch(proto::ChangeBatch& batch, Recipients recipients);
  void send_held_batches();
  void send_batch(proto::ChangeBatch batch, const Recipients& recipients);

  const SiteId source_;
  const MirrorOptions& options_;
  MirrorEnvironment& environment_;

  // The batches that wait for the readers on standby.
  std::uint64_t held_count_ = 0;
  std::string held_entries_;
  std::uint64_t held_log_bytes_ = 0;
  proto::ChangeBatch held_header_;  // Of the last one.
  Recipients held_recipients_;      // Likewise.
  TimePoint sent_time_;
  TimePoint due_time_;
};

}  // namespace interlock::mirror
