#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "net/peer_network.h"

namespace interlock::node {

// A thread with an event loop and peer connections of its own.
class NetworkThread {
 public:
  NetworkThread(const net::TlsContext& tls, net::PeerNetworkOptions options,
                net::PeerNetwork::MessageHandler on_message)
      : network_(loop_, tls, std::move(options), std::move(on_message)) {}
  ~NetworkThread() { stop(); }

  net::EventLoop& get_loop() { return loop_; }
  net::PeerNetwork& get_network() { return network_; }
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
