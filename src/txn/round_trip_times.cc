#include "txn/round_trip_times.h"

#include <algorithm>

namespace interlock::txn {
namespace {

// A longer sample comes from a pause or a clock jump.
constexpr Duration max_round_trip_time = 1s;
// Queueing only ever adds to a sample, so the estimate falls at once and rises slowly.
constexpr Duration max_increase_per_sample = 1ms;

}  // namespace

void RoundTripTimes::stamp_heartbeat(SiteId destination, TimePoint now,
                                     proto::Heartbeat& heartbeat) const {
  const Site& site = sites_[destination];
  heartbeat.set_send_time_us(now.time_since_epoch().count());
  heartbeat.set_echo_term(site.term);
  heartbeat.set_echo_time_us((now.time_since_epoch() + site.clock_offset).count());
}

void RoundTripTimes::record_heartbeat(SiteId source, TimePoint now,
                                      const proto::SiteMessage& message) {
  const proto::Heartbeat& heartbeat = message.heartbeat();
  Site& site = sites_[source];
  site.term = message.term();
  site.clock_offset = Duration(heartbeat.send_time_us()) - now.time_since_epoch();

  const Duration sample = now.time_since_epoch() - Duration(heartbeat.echo_time_us());
  if (heartbeat.echo_term() != own_term_ || sample < 0us || sample > max_round_trip_time) return;
  site.estimate = std::min(sample, site.estimate.value_or(sample) + max_increase_per_sample);
}

std::optional<Duration> RoundTripTimes::get_mean() const {
  Duration sum{};
  int measured_count = 0;
  for (const Site& site : sites_) {
    sum += site.estimate.value_or(Duration{});
    measured_count += site.estimate.has_value() ? 1 : 0;
  }
  return measured_count == 0 ? std::nullopt : std::optional(sum / measured_count);
}

}  // namespace interlock::txn
