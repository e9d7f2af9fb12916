#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <utility>

#include "node/message_channel.h"
#include "node/network_thread.h"
#include "proto/peer.pb.h"

namespace interlock::node {

// Carries the control streams to and from other regions for the replica thread: their sockets, TLS
// and encoding. Its methods belong to the replica thread.
class WanThread {
 public:
  using Envelope = std::pair<NodeAddress, proto::PeerMessage>;

  // `receive` runs on `replica_loop`.
  WanThread(const net::TlsContext& tls, net::PeerNetworkOptions options,
            net::EventLoop& replica_loop, std::function<void(Envelope)> receive);
  ~WanThread() { thread_.stop(); }

  NetworkThread& get_thread() { return thread_; }
  void start();

  void send_message(NodeAddress destination, proto::PeerMessage message) {
    outbound_.push_message({destination, std::move(message)});
  }
  // Call it at the end of each turn, with the replica thread's own interval.
  void finish_turn(Duration tick_interval);
  // Returns the counters as of the previous call.
  LinkCounters read_link_counters(NodeAddress destination);

 private:
  net::EventLoop& replica_loop_;
  NetworkThread thread_;
  MessageChannel<Envelope> outbound_;
  MessageChannel<Envelope> inbound_;  // Belongs to thread_.
  Duration tick_interval_{};
  absl::btree_map<NodeAddress, LinkCounters> link_counters_;
};

}  // namespace interlock::node
