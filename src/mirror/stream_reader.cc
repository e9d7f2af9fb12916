#include "mirror/stream_reader.h"

#include <algorithm>
#include <utility>

#include "mirror/standby_batches.h"

namespace interlock::mirror {
namespace {

constexpr std::uint64_t acknowledgement_bytes = std::uint64_t{1} << 20;
constexpr Duration keepalive_interval = 500ms;
constexpr Duration max_batch_delay = 200ms;
constexpr Duration round_trip_window = 10s;
constexpr Duration max_supported_round_trip = 1s;

}  // namespace

StreamReader::StreamReader(std::uint64_t subscription_id, const proto::StreamPosition& position,
                           const kv::KeySpaceSet& key_spaces, Duration one_way_delay)
    : min_round_trip_time_(one_way_delay != 0us ? 2 * one_way_delay : max_supported_round_trip) {
  subscription_.set_subscription_id(subscription_id);
  subscription_.set_accepts_compression(true);
  *subscription_.mutable_position() = position;
  subscription_.mutable_key_spaces()->Add(key_spaces.begin(), key_spaces.end());
}

StreamReader::Verdict StreamReader::check_batch(const proto::ChangeBatch& batch, TimePoint now) {
  if (batch.subscription_id() != subscription_.subscription_id()) return Verdict::ignored;
  if (batch.kind() == proto::ChangeBatch::UNKNOWN_SUBSCRIPTION) return Verdict::broken;
  if (subscription_.received_count() == 0) stream_id_ = batch.stream_id();
  if (batch.stream_id() != stream_id_) return Verdict::broken;
  if (batch.sequence() <= subscription_.received_count()) return Verdict::ignored;
  const bool is_relayed = batch.source_site() != 0;
  if (batch.sequence() - batch.earlier_count() != subscription_.received_count() + 1)
    return is_relayed != is_relayed_ && subscription_.received_count() != 0 ? Verdict::early
                                                                            : Verdict::broken;

  subscription_.set_received_count(batch.sequence());
  if (batch.has_position()) *subscription_.mutable_position() = batch.position();
  subscription_.clear_key_spaces();
  received_bytes_ += is_relayed ? batch.source_bytes() : batch.entry().size();
  is_relayed_ = is_relayed;
  stall_time_ =
      now + (batch.lacks_versions() ? unversioned_interval : standby_interval) + max_batch_delay;
  if (now >= window_end_time_) {
    window_end_time_ = now + round_trip_window;
    previous_round_trip_time_ = std::exchange(min_round_trip_time_, Duration::max());
  }
  min_round_trip_time_ = std::clamp(now - TimePoint(Duration(batch.echoed_time_us())), Duration(0),
                                    min_round_trip_time_);
  return Verdict::accepted;
}

bool StreamReader::needs_acknowledgement() const {
  return received_bytes_ >= subscription_.consumed_bytes() + acknowledgement_bytes;
}

bool StreamReader::needs_keepalive(TimePoint now) const {
  return subscription_.received_count() == 0 || needs_acknowledgement() ||
         now - TimePoint(Duration(subscription_.reader_time_us())) >= keepalive_interval;
}

proto::StreamMessage StreamReader::make_subscription(TimePoint now, bool has_consumed,
                                                     const Preferences& preferences) {
  subscription_.set_urgency(preferences.urgency);
  subscription_.set_relay_node(preferences.relay_node);
  subscription_.set_is_relay(preferences.is_relay);
  if (has_consumed) subscription_.set_consumed_bytes(received_bytes_);
  subscription_.set_reader_time_us(now.time_since_epoch().count());
  proto::StreamMessage message;
  *message.mutable_subscription() = subscription_;
  return message;
}

// Half of a round trip is no bound on the delay of either direction, so none is added.
TimePoint StreamReader::get_closed_time(const proto::ChangeBatch& batch) {
  return TimePoint(Duration(batch.echoed_time_us())) - Duration(batch.closed_age_us());
}

}  // namespace interlock::mirror
