#include "net/peer_network.h"

#include <spdlog/spdlog.h>

#include "net/certificates.h"
#include "net/framing.h"
#include "net/send_window.h"

namespace interlock::net {
namespace {

constexpr Duration timer_interval = 100ms;
constexpr Duration acknowledgement_interval = 300ms;
constexpr Duration handshake_timeout = 5s;
constexpr Duration rejection_log_interval = 10s;
// Past this count a new connection replaces the oldest, so a flood cannot lock peers out.
constexpr std::size_t max_unauthenticated_count = 256;
constexpr std::size_t inbound_read_buffer_size = std::size_t{128} << 10;

}  // namespace

PeerCounters& PeerCounters::operator+=(const PeerCounters& other) {
  sent_messages += other.sent_messages;
  sent_bytes += other.sent_bytes;
  overflow_messages += other.overflow_messages;
  received_messages += other.received_messages;
  received_bytes += other.received_bytes;
  rejected_connections += other.rejected_connections;
  return *this;
}

class PeerNetwork::InboundConnection final : public StreamHandler {
 public:
  InboundConnection(PeerNetwork& network, const AcceptedSocket& socket)
      : network_(network),
        stream_(network.loop_, socket, {.read_buffer_size = inbound_read_buffer_size}, *this),
        socket_(socket) {}

  const Preamble& get_preamble() const { return preamble_; }
  const std::string& get_remote_host() const { return socket_.remote_host; }
  TimePoint get_accept_time() const { return accept_time_; }

  void send_acknowledgement(TimePoint now) {
    if (now < next_acknowledgement_time_) return;
    if (acknowledged_byte_count_ == received_byte_count_) return;
    if (stream_.get_unsent_byte_count() > 0) return;
    next_acknowledgement_time_ = find_next_multiple(now, acknowledgement_interval);
    acknowledge_bytes();
  }

  void receive_bytes(std::string_view bytes) override {
    if (preamble_size_ < encoded_preamble_.size()) return receive_preamble(bytes);
    received_byte_count_ += bytes.size();
    network_.counters_.received_bytes += bytes.size();
    if (is_paced() &&
        received_byte_count_ - acknowledged_byte_count_ >= SendWindow::acknowledgement_bytes)
      acknowledge_bytes();
    const bool is_valid = reader_.read_frames(bytes, [&](std::string_view payload) {
      ++network_.counters_.received_messages;
      network_.on_message_(preamble_.source, payload);
    });
    if (!is_valid) network_.reject_connection(*this, "it sent an oversized frame");
  }

  void handle_tls_established() override {
    const std::string identity = stream_.get_peer_identity();
    const std::string expected =
        format_node_identity(network_.options_.cluster_id, preamble_.source);
    if (identity == expected) {
      if (is_paced()) acknowledge_bytes();  // A count of 0 lets the sender start to pace.
      if (preamble_.source.site != preamble_.destination.site &&
          network_.options_.batched_streams[preamble_.stream_index])
        stream_.set_read_urgency(Urgency::next_tick);
      return network_.admit_connection(*this);
    }
    network_.reject_connection(
        *this, fmt::format("its certificate names {}, expected {}", identity, expected));
  }

  void handle_closed(std::string_view reason) override {
    if (reason.starts_with(tls_failure_prefix)) return network_.reject_connection(*this, reason);
    network_.remove_connection(*this);
  }

 private:
  bool is_paced() const {
    return preamble_.stream_index >= network_.options_.first_paced_stream_index;
  }

  void acknowledge_bytes() {
    acknowledged_byte_count_ = received_byte_count_;
    append_acknowledgement(stream_.get_output_buffer(), received_byte_count_);
  }

  void receive_preamble(std::string_view bytes) {
    const std::string_view part = bytes.substr(0, encoded_preamble_.size() - preamble_size_);
    std::ranges::copy(part, encoded_preamble_.begin() + preamble_size_);
    preamble_size_ += part.size();
    if (preamble_size_ < encoded_preamble_.size()) return;

    const Result<Preamble> preamble = decode_preamble(encoded_preamble_);
    if (!preamble.has_value()) return network_.reject_connection(*this, preamble.error().message);
    preamble_ = *preamble;
    if (preamble_.destination != network_.options_.address ||
        preamble_.source == preamble_.destination) {
      return network_.reject_connection(
          *this, fmt::format("it connects site {} node {} to site {} node {}",
                             preamble_.source.site, preamble_.source.node,
                             preamble_.destination.site, preamble_.destination.node));
    }
    const auto& find_receiver = network_.options_.find_receiver;
    if (PeerNetwork* receiver = find_receiver ? find_receiver(preamble_) : nullptr) {
      socket_.descriptor = stream_.release_descriptor();
      std::string received(encoded_preamble_.begin(), encoded_preamble_.end());
      received += bytes.substr(part.size());
      receiver->loop_.post([receiver, socket = socket_, received] {
        receiver->accept_connection(socket, received);
      });
      return network_.remove_connection(*this);
    }
    stream_.start_tls(network_.tls_, TlsRole::peer_acceptor, bytes.substr(part.size()));
  }

  PeerNetwork& network_;
  Stream stream_;
  AcceptedSocket socket_;
  const TimePoint accept_time_ = read_clock();
  EncodedPreamble encoded_preamble_{};
  std::size_t preamble_size_ = 0;
  Preamble preamble_;
  FrameReader reader_;
  TimePoint next_acknowledgement_time_;
  std::uint64_t received_byte_count_ = 0;
  std::uint64_t acknowledged_byte_count_ = 0;
};

PeerNetwork::PeerNetwork(EventLoop& loop, TlsContext tls, PeerNetworkOptions options,
                         MessageHandler on_message)
    : loop_(loop),
      tls_(std::move(tls)),
      options_(std::move(options)),
      on_message_(std::move(on_message)) {
  if (options_.listen_endpoint) {
    listener_.emplace(loop, *options_.listen_endpoint,
                      [this](const AcceptedSocket& socket) { accept_connection(socket); });
  }
}

PeerNetwork::~PeerNetwork() = default;

OutboundLink* PeerNetwork::open_link(NodeAddress destination, std::uint8_t stream_index) {
  auto link = links_.find({destination, stream_index});
  if (link == links_.end()) {
    const auto peer = options_.peers.find(destination);
    if (peer == options_.peers.end()) return nullptr;
    LinkOptions options{.preamble = {options_.address, destination, stream_index},
                        .endpoint = peer->second.endpoint,
                        .expected_identity = format_node_identity(options_.cluster_id, destination),
                        .is_paced = stream_index >= options_.first_paced_stream_index};
    if (peer->second.is_remote) {
      options.stream.congestion_control = options_.wan_congestion_control;
    }
    link = links_
               .try_emplace({destination, stream_index},
                            std::make_unique<OutboundLink>(loop_, tls_, std::move(options)))
               .first;
  }
  return link->second.get();
}

void PeerNetwork::count_sent_frame(std::size_t frame_size) {
  ++(frame_size > 0 ? counters_.sent_messages : counters_.overflow_messages);
  counters_.sent_bytes += frame_size;
}

void PeerNetwork::send_message(NodeAddress destination, std::uint8_t stream_index,
                               const google::protobuf::MessageLite& message) {
  if (OutboundLink* link = open_link(destination, stream_index))
    count_sent_frame(link->send_message(message));
}

void PeerNetwork::queue_message(NodeAddress destination, std::uint8_t stream_index,
                                std::unique_ptr<google::protobuf::MessageLite> message) {
  if (OutboundLink* link = open_link(destination, stream_index))
    count_sent_frame(link->queue_message(std::move(message)));
}

std::size_t PeerNetwork::get_backlog_byte_count(NodeAddress destination,
                                                std::uint8_t stream_index) const {
  const auto link = links_.find({destination, stream_index});
  return link == links_.end() ? 0 : link->second->get_backlog_byte_count();
}

LinkCounters PeerNetwork::read_link_counters(NodeAddress destination, std::uint8_t stream_index) {
  const auto link = links_.find({destination, stream_index});
  return link == links_.end() ? LinkCounters() : link->second->read_counters();
}

TimePoint PeerNetwork::run_timers(TimePoint now) {
  if (links_.empty() && authenticated_.empty() && unauthenticated_.empty()) return TimePoint::max();
  if (now < next_timer_time_) return next_timer_time_;
  next_timer_time_ = find_next_multiple(now, timer_interval);
  for (const auto& [key, link] : links_) link->run_timers(now);
  for (InboundConnection& connection : authenticated_) connection.send_acknowledgement(now);
  while (!unauthenticated_.empty() &&
         now >= unauthenticated_.front().get_accept_time() + handshake_timeout) {
    reject_connection(unauthenticated_.front(), "its handshake timed out");
  }
  return next_timer_time_;
}

void PeerNetwork::accept_connection(const AcceptedSocket& socket, std::string_view received_bytes) {
  // A paused process finds thousands of these, whose handshakes would delay the live attempts.
  if (is_abandoned(socket)) return close_socket(socket);
  if (unauthenticated_.size() == max_unauthenticated_count) {
    reject_connection(unauthenticated_.front(), "too many connections are unauthenticated");
  }
  unauthenticated_.emplace_back(*this, socket).receive_bytes(received_bytes);
}

void PeerNetwork::admit_connection(InboundConnection& connection) {
  // The peer has abandoned its earlier connection for this stream.
  authenticated_.remove_if([&](const InboundConnection& other) {
    return other.get_preamble() == connection.get_preamble();
  });
  const auto position = std::ranges::find_if(
      unauthenticated_, [&](const InboundConnection& other) { return &other == &connection; });
  authenticated_.splice(authenticated_.end(), unauthenticated_, position);
}

void PeerNetwork::reject_connection(InboundConnection& connection, std::string_view reason) {
  ++counters_.rejected_connections;
  if (const TimePoint now = read_clock(); now >= next_rejection_log_time_) {
    next_rejection_log_time_ = now + rejection_log_interval;
    spdlog::warn("rejected a peer connection from {}: {}", connection.get_remote_host(), reason);
  }
  remove_connection(connection);
}

void PeerNetwork::remove_connection(InboundConnection& connection) {
  const auto is_target = [&](const InboundConnection& other) { return &other == &connection; };
  if (unauthenticated_.remove_if(is_target) == 0) authenticated_.remove_if(is_target);
}

}  // namespace interlock::net
