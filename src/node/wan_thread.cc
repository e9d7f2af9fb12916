#include "node/wan_thread.h"

#include "site/replica.h"

namespace interlock::node {
namespace {

constexpr auto wan_control_stream = static_cast<std::uint8_t>(site::StreamKind::control);

}  // namespace

WanThread::WanThread(const net::TlsContext& tls, net::PeerNetworkOptions options,
                     net::EventLoop& replica_loop, std::function<void(Envelope)> receive)
    : replica_loop_(replica_loop),
      thread_(tls, std::move(options),
              [this](NodeAddress source, std::string_view payload) {
                if (auto message = parse_peer_message(source, payload)) {
                  inbound_.push_message({source, std::move(*message)}, net::Urgency::next_tick);
                }
              }),
      outbound_(thread_.get_loop(),
                [this](const Envelope& envelope) {
                  thread_.get_network().send_message(envelope.first, wan_control_stream,
                                                     envelope.second);
                }),
      inbound_(replica_loop, std::move(receive)) {}

void WanThread::start() {
  thread_.start("wan", [this](TimePoint) { inbound_.flush_messages(); });
}

void WanThread::finish_turn(Duration tick_interval) {
  outbound_.flush_messages();
  if (std::exchange(tick_interval_, tick_interval) == tick_interval) return;
  // A message that this thread reads at the replica thread's tick misses that tick.
  thread_.get_loop().post(
      [this, tick_interval] { thread_.get_loop().set_tick_interval(tick_interval / 4); });
}

LinkCounters WanThread::read_link_counters(NodeAddress destination) {
  thread_.get_loop().post_with(net::Urgency::next_turn, [this, destination] {
    const LinkCounters counters =
        thread_.get_network().read_link_counters(destination, wan_control_stream);
    replica_loop_.post_with(net::Urgency::next_turn, [this, destination, counters] {
      link_counters_[destination] = counters;
    });
  });
  return link_counters_[destination];
}

}  // namespace interlock::node
