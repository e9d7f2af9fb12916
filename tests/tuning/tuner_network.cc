#include "tuning/tuner_network.h"

#include <cmath>

namespace interlock::tuning {

Duration get_one_way_delay(const Scenario& scenario, int from_site, int to_site) {
  if (from_site == to_site) return 0us;
  const int step = (from_site * to_site * 3 + from_site + to_site) % 9;
  return Duration(static_cast<std::int64_t>(scenario.rtt_scale * (40000 + 2500 * step)));
}

TunerNetwork::TunerNetwork(const Scenario& scenario, EventQueue& events)
    : scenario_(scenario),
      events_(events),
      random_(~scenario.seed),
      sites_(scenario.sites.size()),
      entry_search_(sites_.size(), scenario.entry_search_ms, scenario.seed) {
  poll_tuners();
}

tuner::TimeoutTable TunerNetwork::get_timeouts(int site, std::uint32_t retry_count) const {
  if (scenario_.entry_search_ms > 0) return entry_search_.get_timeouts(site);
  const StaticPolicy& policy = scenario_.sites[site].policy;
  if (policy.timeout_ms == 0) return sites_[site].tuner->get_timeouts(retry_count);
  tuner::TimeoutTable table;
  double timeout_ms =
      policy.timeout_ms * std::pow(1 + policy.ageing, retry_count) / std::pow(policy.growth, 4);
  for (Duration& timeout : table) {
    timeout = from_milliseconds(std::min(timeout_ms, 25000.0));
    timeout_ms *= policy.growth;
  }
  for (std::size_t index = 0; index < std::min(table.size(), policy.entry_factors.size());
       ++index) {
    table[index] = from_milliseconds(to_milliseconds(table[index]) * policy.entry_factors[index]);
  }
  if (policy.first_timeout_ms > 0) table[0] = from_milliseconds(policy.first_timeout_ms);
  return table;
}

Duration TunerNetwork::get_retry_backoff(int site) const {
  const StaticPolicy& policy = scenario_.sites[site].policy;
  if (policy.timeout_ms == 0) return sites_[site].tuner->get_retry_backoff();
  return from_milliseconds(policy.backoff_ms);
}

void TunerNetwork::poll_tuners() {
  const TimePoint now = events_.get_time();
  const int site_count = static_cast<int>(sites_.size());
  for (int index = 0; index < site_count; ++index) {
    const SiteScenario& settings = scenario_.sites[index];
    Site& site = sites_[index];
    if (std::exchange(site.restart_count, settings.restart_count) != settings.restart_count) {
      site.tuner = std::make_unique<tuner::Tuner>(settings.tuner, index + 1, site_count,
                                                  site.logged_state, random_.draw_bits(), now);
      site.tuner->set_round_trip_time(from_milliseconds(100 * scenario_.rtt_scale));
    }
    if (settings.is_paused || now < site.tuner->get_next_deadline()) continue;
    for (int peer = 0; peer < site_count; ++peer) {
      if (peer != index) site.tuner->set_site_reachable(peer + 1, is_connected(index, peer));
    }
    tuner::TunerOutput output = site.tuner->advance_time(now);
    if (output.state) site.logged_state = *output.state;
    if (output.broadcast) broadcast_message(index, std::move(*output.broadcast));
  }
}

bool TunerNetwork::is_connected(int first_site, int second_site) const {
  const SiteScenario& first = scenario_.sites[first_site];
  const SiteScenario& second = scenario_.sites[second_site];
  return first.is_reachable && second.is_reachable && !first.is_paused && !second.is_paused;
}

void TunerNetwork::broadcast_message(int source, proto::TunerMessage message) {
  const int site_count = static_cast<int>(sites_.size());
  if (site_count == 1) return;
  sent_byte_count_ += message.ByteSizeLong() * (site_count - 1);
  const std::uint64_t id = ++broadcast_count_;
  broadcasts_[id] = {std::move(message), site_count - 1};
  for (int target = 0; target < site_count; ++target) {
    if (target == source) continue;
    events_.schedule_callback(get_one_way_delay(scenario_, source, target), [=, this] {
      Broadcast& broadcast = broadcasts_.at(id);
      if (is_connected(source, target) && !random_.draw_chance(scenario_.message_loss)) {
        sites_[target].tuner->receive_message(events_.get_time(), source + 1, broadcast.message);
      }
      if (--broadcast.pending_count == 0) broadcasts_.erase(id);
    });
  }
}

}  // namespace interlock::tuning
