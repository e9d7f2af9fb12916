#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "kv/key_space_set.h"
#include "proto/changes.pb.h"

namespace interlock::mirror {

// The reading end of one subscription to a change stream. It accepts batches only in order, and
// measures their age. After any loss, its owner starts another subscription. Not thread-safe.
class StreamReader {
 public:
  // An early batch has come by another route than the last one, and may have passed others.
  enum class Verdict { accepted, ignored, early, broken };

  // As in proto::Subscription. They may change within a stream.
  struct Preferences {
    bool operator==(const Preferences&) const = default;

    proto::Subscription::Urgency urgency = proto::Subscription::ACTIVE;
    NodeId relay_node = 0;
    bool is_relay = false;
  };

  // `one_way_delay` is that of the previous subscription, or 0. The first batches of this one may
  // all have waited for the reader, and so cannot show a longer one.
  StreamReader(std::uint64_t subscription_id, const proto::StreamPosition& position,
               const kv::KeySpaceSet& key_spaces, Duration one_way_delay);

  Verdict check_batch(const proto::ChangeBatch& batch, TimePoint now);
  bool is_relayed() const { return is_relayed_; }  // Of the last accepted batch.
  // True if the next batch is overdue.
  bool is_stalled(TimePoint now) const { return now > stall_time_; }
  // True if the publisher may soon run out of credit.
  bool needs_acknowledgement() const;
  // True if the stream has not started, or the publisher should hear from this reader again.
  bool needs_keepalive(TimePoint now) const;
  // Returns the message that starts the stream or keeps it alive. Unless `has_consumed`, it gives
  // the publisher no new credit.
  proto::StreamMessage make_subscription(TimePoint now, bool has_consumed,
                                         const Preferences& preferences);

  // Valid once a batch is accepted.
  Duration get_one_way_delay() const {
    return std::min(min_round_trip_time_, previous_round_trip_time_) / 2;
  }
  // Returns a time, by this node's clock, before the source closed the timestamp of `batch`. It is
  // early by the delay of the subscription's message.
  static TimePoint get_closed_time(const proto::ChangeBatch& batch);

 private:
  proto::Subscription subscription_;
  std::uint64_t stream_id_ = 0;
  std::uint64_t received_bytes_ = 0;
  bool is_relayed_ = false;
  TimePoint stall_time_ = TimePoint::max();
  // The least of the current window, and of the one before it.
  Duration min_round_trip_time_;
  Duration previous_round_trip_time_ = Duration::max();
  TimePoint window_end_time_;
};

}  // namespace interlock::mirror
