#pragma once

#include <absl/container/btree_map.h>
#include <google/protobuf/message_lite.h>

#include <bitset>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/ids.h"
#include "net/listener.h"
#include "net/outbound_link.h"
#include "net/tls.h"

namespace interlock::net {

class PeerNetwork;

struct Peer {
  Endpoint endpoint;       // Where this node connects to it.
  bool is_remote = false;  // It is in another region.
};
using PeerMap = absl::btree_map<NodeAddress, Peer>;

struct PeerNetworkOptions {
  std::string cluster_id;
  NodeAddress address;
  std::optional<Endpoint> listen_endpoint;
  // The possible destinations. Any node with a certificate of the cluster may be a source: it may
  // have been added while this one was down.
  PeerMap peers;
  std::string wan_congestion_control;  // For connections to remote peers.
  // Streams from this index on yield to other traffic; see SendWindow. Use send_message() for them.
  std::uint8_t first_paced_stream_index = UINT8_MAX;
  // By stream index: those that are read with Urgency::next_tick if they come from another site.
  std::bitset<UINT8_MAX + 1> batched_streams;
  // If set, it may return a network on another loop, which then takes that inbound connection.
  std::function<PeerNetwork*(const Preamble&)> find_receiver;
};

// Totals since the start.
struct PeerCounters {
  PeerCounters& operator+=(const PeerCounters& other);

  std::uint64_t sent_messages = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t overflow_messages = 0;  // Dropped because a queue was full.
  std::uint64_t received_messages = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t rejected_connections = 0;
};

// Carries messages between nodes over mutually authenticated TLS. Each connection carries one
// stream in one direction. Messages may be lost, and after a reconnection reordered. Belongs to
// the thread of its loop.
class PeerNetwork {
 public:
  // `source` is authenticated. `payload` is valid during the call.
  using MessageHandler = std::function<void(NodeAddress source, std::string_view payload)>;

  // Throws Error if it cannot listen.
  PeerNetwork(EventLoop& loop, TlsContext tls, PeerNetworkOptions options,
              MessageHandler on_message);
  ~PeerNetwork();

  // Sends `message` at the end of the turn. `stream_index` is below stream_count. A message to a
  // node that is not a peer is dropped.
  void send_message(NodeAddress destination, std::uint8_t stream_index,
                    const google::protobuf::MessageLite& message);

  // As send_message(), for a stream of large messages; see OutboundLink::queue_message().
  void queue_message(NodeAddress destination, std::uint8_t stream_index,
                     std::unique_ptr<google::protobuf::MessageLite> message);
  // Both return zeros for a stream that has not been used.
  std::size_t get_backlog_byte_count(NodeAddress destination, std::uint8_t stream_index) const;
  LinkCounters read_link_counters(NodeAddress destination, std::uint8_t stream_index);

  // A peer that has been a destination must not change.
  void set_peers(PeerMap peers) { options_.peers = std::move(peers); }

  // Runs the timers that are due, and returns the next deadline.
  TimePoint run_timers(TimePoint now);

  const PeerCounters& get_counters() const { return counters_; }
  std::uint16_t get_port() const { return listener_->get_port(); }

 private:
  class InboundConnection;

  // Returns null if `destination` is not a peer.
  OutboundLink* open_link(NodeAddress destination, std::uint8_t stream_index);
  void count_sent_frame(std::size_t frame_size);
  // `received_bytes` are those that another network has read from `socket`.
  void accept_connection(const AcceptedSocket& socket, std::string_view received_bytes = {});
  void admit_connection(InboundConnection& connection);
  void reject_connection(InboundConnection& connection, std::string_view reason);
  void remove_connection(InboundConnection& connection);

  EventLoop& loop_;
  const TlsContext tls_;
  PeerNetworkOptions options_;
  const MessageHandler on_message_;
  absl::btree_map<std::pair<NodeAddress, std::uint8_t>, std::unique_ptr<OutboundLink>> links_;
  std::list<InboundConnection> unauthenticated_;  // Oldest first.
  std::list<InboundConnection> authenticated_;
  std::optional<Listener> listener_;
  PeerCounters counters_;
  TimePoint next_timer_time_;
  TimePoint next_rejection_log_time_;
};

}  // namespace interlock::net
