#include "simulation/network.h"

#include <algorithm>

#include "simulation/message_format.h"

namespace interlock::simulation {
namespace {

constexpr Duration site_latency = 100us;
constexpr Duration min_retransmission_timeout = 200ms;

}  // namespace

Network::Network(Context& context, const Scenario& scenario, DeliverFunction deliver)
    : context_(context), deliver_(std::move(deliver)) {
  const auto region_count =
      std::max<kv::RegionId>(scenario.get_site_count().get_value(), scenario.region_count);
  for (kv::RegionId first = 1; first <= region_count; ++first) {
    for (kv::RegionId second = first; second <= region_count; ++second) {
      latencies_[{first, second}] =
          first == second
              ? site_latency
              : context.draw_duration(scenario.min_round_trip, scenario.max_round_trip) / 2;
    }
  }
}

void Network::add_node(NodeAddress address, kv::RegionId region) {
  regions_[address] = region;
  for (const auto& [other, other_region] : regions_) {
    const Duration latency = latencies_.at(std::minmax(region, other_region));
    links_[{address, other}].latency = links_[{other, address}].latency = latency;
  }
}

void Network::send_message(Link link, site::StreamKind stream_kind,
                           const proto::PeerMessage& message) {
  if (send_observer_) send_observer_(link, message);
  LinkState& state = links_.at(link);
  const TimePoint now = context_.get_time();
  Random& random = context_.random;
  std::erase_if(state.faults, [&](const auto& entry) { return entry.second <= now; });

  const Duration latency = state.latency + Duration(random.draw_below(site_latency.count()));
  TimePoint arrival_time = now + latency;
  ++state.counters.sent_segment_count;
  for (const auto& [fault, end_time] : state.faults) {
    arrival_time += fault.added_latency;
    if (fault.retransmission_probability > 0 &&
        random.draw_chance(fault.retransmission_probability)) {
      state.counters = state.counters + LinkCounters{1, 1};
      arrival_time += min_retransmission_timeout + 2 * state.latency;
    }
    if (random.draw_chance(fault.loss_probability)) return;
    const TimePoint late_time = now + latency + context_.draw_duration(1ms, fault.max_delay);
    if (random.draw_chance(fault.repeat_probability)) schedule_delivery(link, late_time, message);
    if (random.draw_chance(fault.delay_probability)) {
      schedule_delivery(link, late_time, message);
      return;
    }
    arrival_time = std::max(arrival_time, fault.hold_until + latency);
  }
  TimePoint& last_arrival_time = state.last_arrival_times.at(static_cast<std::size_t>(stream_kind));
  last_arrival_time = std::max(last_arrival_time, arrival_time);
  schedule_delivery(link, last_arrival_time, message);
}

void Network::add_fault(Link link, const LinkFault& fault, Duration duration) {
  LinkState& state = links_.at(link);
  const TimePoint end_time = context_.get_time() + duration;
  state.faults.emplace_back(fault, end_time);
  quiet_time_ =
      std::max(quiet_time_, end_time + fault.max_delay + fault.added_latency + 2 * state.latency);
}

void Network::schedule_delivery(Link link, TimePoint time, const proto::PeerMessage& message) {
  context_.loop.schedule_task(time - context_.get_time(), [this, link, copy = message]() mutable {
    const auto is_cut = [&](const auto& entry) {
      return entry.first.loss_probability == 1 && entry.second > context_.get_time();
    };
    if (std::ranges::any_of(links_.at(link).faults, is_cut)) return;
    if (context_.trace_level == TraceLevel::messages) {
      context_.trace_event("{} -> {}: {}", link.first, link.second, format_message(copy));
    }
    deliver_(link, std::move(copy));
  });
}

}  // namespace interlock::simulation
