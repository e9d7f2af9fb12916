#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string_view>
#include <thread>
#include <utility>

#include "net/peer_network.h"
#include "proto/peer.pb.h"

namespace interlock::node {

// Logs and returns nullopt if `payload` is malformed.
std::optional<proto::PeerMessage> parse_peer_message(NodeAddress source, std::string_view payload);

// A thread with an event loop and peer connections of its own.
class NetworkThread {
 public:
  NetworkThread(const net::TlsContext& tls, net::PeerNetworkOptions options,
                net::PeerNetwork::MessageHandler on_message)
      : network_(loop_, tls, std::move(options), std::move(on_message)) {}
  ~NetworkThread() { stop(); }

  net::EventLoop& get_loop() { return loop_; }
  net::PeerNetwork& get_network() { return network_; }
  // Thread-safe. It takes effect before any work that the caller posts later.
  void set_peers(const net::PeerMap& peers) {
    loop_.post([this, peers] { network_.set_peers(peers); });
  }
  // Thread-safe. They are as of the last turn.
  net::PeerCounters get_counters() const;

  // `finish_turn` runs at least every 100 ms.
  void start(const char* name, std::function<void(TimePoint now)> finish_turn = nullptr);
  // Ends the thread and waits for it.
  void stop();

 private:
  net::EventLoop loop_;
  net::PeerNetwork network_;
  mutable std::mutex counters_mutex_;
  net::PeerCounters counters_;  // Guarded by counters_mutex_.
  std::jthread thread_;
};

}  // namespace interlock::node
