#pragma once

#include <array>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "proto/peer.pb.h"
#include "simulation/context.h"
#include "simulation/scenario.h"
#include "site/replica.h"

namespace interlock::simulation {

// What a fault does to the messages of a link.
struct LinkFault {
  double loss_probability = 0;  // At 1, messages in transit are lost too.
  double repeat_probability = 0;
  double delay_probability = 0;  // A delayed message is overtaken by later ones.
  Duration max_delay = 1ms;
  // Every message waits until this time, in order, as on a TCP connection that stalls.
  TimePoint hold_until{};
  // A segment that TCP has to send again delays its stream for the retransmission timeout.
  double retransmission_probability = 0;
  Duration added_latency{};
};

// One-way links between all nodes. Without a fault, each stream of a link delivers once and in
// order.
class Network {
 public:
  using Link = std::pair<NodeAddress, NodeAddress>;  // Source and destination.
  using DeliverFunction = std::function<void(Link, proto::PeerMessage)>;

  Network(Context& context, const Scenario& scenario, DeliverFunction deliver);

  // Links `address` with every earlier node, and with itself.
  void add_node(NodeAddress address, kv::RegionId region);
  void send_message(Link link, site::StreamKind stream_kind, const proto::PeerMessage& message);

  // Calls `observer` for each message, from within the sender's process.
  void set_send_observer(std::function<void(Link, const proto::PeerMessage&)> observer) {
    send_observer_ = std::move(observer);
  }

  // Applies `fault` to `link` for `duration`, together with its other faults.
  void add_fault(Link link, const LinkFault& fault, Duration duration);
  const LinkCounters& get_counters(Link link) const { return links_.at(link).counters; }
  // Returns the time by which every fault, and every message that one delayed, has ended.
  TimePoint get_quiet_time() const { return quiet_time_; }

 private:
  struct LinkState {
    Duration latency;
    LinkCounters counters;
    std::array<TimePoint, 4> last_arrival_times;          // For each stream.
    std::vector<std::pair<LinkFault, TimePoint>> faults;  // With their end times.
  };

  void schedule_delivery(Link link, TimePoint time, const proto::PeerMessage& message);

  Context& context_;
  DeliverFunction deliver_;
  std::function<void(Link, const proto::PeerMessage&)> send_observer_;
  // The lower region is first.
  std::map<std::pair<kv::RegionId, kv::RegionId>, Duration> latencies_;
  std::map<NodeAddress, kv::RegionId> regions_;
  std::map<Link, LinkState> links_;
  TimePoint quiet_time_;
};

}  // namespace interlock::simulation
