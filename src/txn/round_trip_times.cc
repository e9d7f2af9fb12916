#include "txn/round_trip_times.h"

#include <algorithm>

namespace interlock::txn {
namespace {

constexpr Duration max_round_trip_time = 1s;
// Queueing only ever adds to a sample, so the estimate falls at once and rises slowly.
constexpr Duration max_increase_per_sample = 1ms;
// It follows a rise of this size at once, if every sample has shown it for this long. After a pause
// or a stalled connection, the high samples arrive together.
constexpr Duration min_lasting_rise = 50ms;
constexpr Duration lasting_rise_duration = 1500ms;
constexpr int lasting_rise_sample_count = 5;

}  // namespace

void RoundTripTimes::stamp_heartbeat(SiteId destination, TimePoint now,
                                     proto::Heartbeat& heartbeat) const {
  const Site& site = sites_[destination];
  heartbeat.set_send_time_us(now.time_since_epoch().count());
  heartbeat.set_echo_term(site.term);
  heartbeat.set_echo_time_us((now.time_since_epoch() + site.clock_offset).count());
}

void RoundTripTimes::record_heartbeat(SiteId source, TimePoint now,
                                      const proto::SiteMessage& message, Duration own_queue_delay) {
  const proto::Heartbeat& heartbeat = message.heartbeat();
  Site& site = sites_[source];
  site.term = message.term();
  site.clock_offset = Duration(heartbeat.send_time_us()) - now.time_since_epoch();

  const Duration sample = now.time_since_epoch() - Duration(heartbeat.echo_time_us());
  if (heartbeat.echo_term() != own_term_ || sample < 0us) return;
  follow_rise(site, sample - own_queue_delay - Duration(message.queue_delay_us()), now);
  if (sample > max_round_trip_time) return;
  site.is_too_slow = false;
  site.estimate = std::min(sample, site.estimate.value_or(sample) + max_increase_per_sample);
}

// `sample` excludes the time in the queues of both leaders.
void RoundTripTimes::follow_rise(Site& site, Duration sample, TimePoint now) {
  if (sample < site.estimate.value_or(max_round_trip_time) + min_lasting_rise) {
    site.high_sample_count = 0;
    return;
  }
  if (site.high_sample_count++ == 0) {
    site.first_high_sample_time = now;
    site.least_high_sample = sample;
  }
  site.least_high_sample = std::min(site.least_high_sample, sample);
  if (site.high_sample_count < lasting_rise_sample_count ||
      now - site.first_high_sample_time < lasting_rise_duration) {
    return;
  }
  site.high_sample_count = 0;
  site.is_too_slow = site.least_high_sample > max_round_trip_time;
  site.estimate = std::min(site.least_high_sample, max_round_trip_time);
}

std::optional<Duration> RoundTripTimes::get_mean() const {
  Duration sum{};
  int measured_count = 0;
  for (const Site& site : sites_) {
    if (site.is_too_slow) continue;
    sum += site.estimate.value_or(Duration{});
    measured_count += site.estimate.has_value() ? 1 : 0;
  }
  return measured_count == 0 ? std::nullopt : std::optional(sum / measured_count);
}

}  // namespace interlock::txn
