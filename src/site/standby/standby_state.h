#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "proto/standby.pb.h"

namespace interlock::site {

// These update `site`, except for its tail. A leader also applies them when it proposes a record.
void apply_witness_record(const proto::WitnessRecord& record, proto::WitnessedSite& site);
void apply_promise(const proto::Promise& promise, proto::WitnessedSite& site);
// The witness drops the messages of the leaders of lower epochs.
std::uint64_t get_fence_epoch(const proto::WitnessedSite& site);

// Returns the last epoch at whose start every witness has vouched for the log.
inline std::uint64_t get_complete_epoch(const proto::LogStream& stream) {
  return stream.partial_campaign_id() != 0 ? stream.complete_epoch() : stream.epoch();
}

// The part of a site's replicated state that survival "standby" adds. See docs/standby.md.
class StandbyState {
 public:
  struct WitnessedSite {
    proto::WitnessedSite summary;  // Without the tail.
    // Ascending, but the segments may overlap or leave gaps.
    std::deque<std::shared_ptr<const proto::LogSegment>> tail;
    TimePoint segment_time;  // When this process last applied a segment.
  };

  // `entries` are those of a witness record. They are empty in the log of a standby.
  void apply_record(const proto::StandbyRecord& record, std::string entries, TimePoint now);
  void erase_intent(TransactionId id) { intents_.erase(id); }
  void set_verified_index(LogIndex index) { verified_index_ = index; }
  // The segments that the state may lack were sent before `now`.
  void record_restore(TimePoint now);

  // The result completes a message later, on any thread. It is null if there is nothing to save.
  std::function<void(proto::StandbyState&)> capture_state() const;
  void restore_state(proto::StandbyState& state);

  bool is_streaming() const { return stream_.stream_term() != 0; }
  const proto::LogStream& get_stream() const { return stream_; }
  LogIndex get_verified_index() const { return verified_index_; }
  const WitnessedSite& get_site(SiteId site) const;
  const absl::btree_map<TransactionId, proto::Intent>& get_intents() const { return intents_; }

 private:
  proto::LogStream stream_;
  LogIndex verified_index_ = 0;
  absl::btree_map<SiteId, WitnessedSite> sites_;
  const WitnessedSite unknown_site_{};
  absl::btree_map<TransactionId, proto::Intent> intents_;
};

}  // namespace interlock::site
