#include "net/outbound_link.h"

#include <spdlog/spdlog.h>

#include "base/serialization.h"
#include "net/framing.h"
#include "net/send_window.h"

namespace interlock::net {
namespace {

// Further messages are dropped while this much is unsent.
constexpr std::size_t max_queued_bytes = std::size_t{96} << 20;
// The backlog is encoded while less than this is unsent.
constexpr std::size_t backlog_window_bytes = std::size_t{4} << 20;
// Senders apply backpressure well below this; it bounds the memory if a peer reads very slowly.
constexpr std::size_t max_backlog_bytes = std::size_t{4} << 30;
constexpr Duration acknowledgement_timeout = 1500ms;
constexpr Duration connect_timeout = 3s;
constexpr Duration attempt_interval = 400ms;
// The interval if the last attempt has already failed, as when the peer's process is down.
constexpr Duration retry_interval = 50ms;

}  // namespace

class OutboundLink::Connection final : public StreamHandler {
 public:
  Connection(OutboundLink& link, const std::vector<Endpoint>& addresses, TimePoint now)
      : link_(link),
        stream_(link.loop_, addresses, link.options_.stream, *this),
        deadline_(now + connect_timeout),
        waiting_frames_(std::exchange(link.waiting_frames_, {})) {
    const EncodedPreamble preamble = encode_preamble(link.options_.preamble);
    stream_.get_output_buffer().append(preamble.begin(), preamble.end());
    stream_.start_tls(link.tls_, TlsRole::peer_dialer);
  }

  // `append` adds `size` bytes to its argument.
  void send_bytes(std::size_t size, absl::FunctionRef<void(std::string&)> append) {
    if (is_paced_) {
      append(paced_bytes_);
      return send_paced_bytes();
    }
    sent_byte_count_ += size;
    window_.record_sent_bytes(size);
    append(stream_.get_output_buffer());
  }

  std::size_t get_queued_byte_count() const {
    return waiting_frames_.size() + paced_bytes_.size() - paced_offset_ +
           stream_.get_unsent_byte_count();
  }

  Stream& get_stream() { return stream_; }

  std::string take_waiting_frames() { return std::exchange(waiting_frames_, {}); }

  bool check_timeout(TimePoint now) {
    const bool has_progressed = std::exchange(has_new_acknowledgement_, false);
    if (link_.is_established_ && (has_progressed || acknowledged_byte_count_ == sent_byte_count_)) {
      deadline_ = now + acknowledgement_timeout;
    }
    return now >= deadline_;
  }

  void handle_tls_established() override {
    const std::string identity = stream_.get_peer_identity();
    if (identity != link_.options_.expected_identity) {
      return handle_closed(fmt::format("its certificate names {}", identity));
    }
    has_new_acknowledgement_ = true;
    // Only run_timers() needs these acknowledgements.
    if (!link_.options_.is_paced) stream_.set_read_urgency(Urgency::next_turn);
    link_.adopt_connection(*this);
  }

  void receive_bytes(std::string_view bytes) override {
    const bool is_valid = reader_.read_frames(bytes, [&](std::string_view payload) {
      acknowledged_byte_count_ = decode_acknowledgement(payload);
      has_new_acknowledgement_ = true;
      // Only a receiver that acknowledges promptly sends 0.
      if (acknowledged_byte_count_ == 0) is_paced_ = link_.options_.is_paced;
    });
    if (!is_valid) return handle_closed("it sent an oversized frame");
    if (is_paced_) {
      window_.record_acknowledgement(acknowledged_byte_count_, read_clock());
      send_paced_bytes();
    }
    if (std::exchange(link_.is_failure_logged_, false)) {
      spdlog::info("reconnected to {}", link_.options_.expected_identity);
    }
  }

  void handle_output_drained() override { link_.send_backlog(); }

  void handle_closed(std::string_view reason) override { link_.remove_connection(*this, reason); }

 private:
  void send_paced_bytes() {
    const std::size_t byte_count =
        window_.take_bytes(paced_bytes_.size() - paced_offset_, read_clock());
    if (byte_count == 0) return;
    stream_.send_bytes(std::string_view(paced_bytes_).substr(paced_offset_, byte_count));
    sent_byte_count_ += byte_count;
    paced_offset_ += byte_count;
    if (2 * paced_offset_ >= paced_bytes_.size())
      paced_bytes_.substr(std::exchange(paced_offset_, 0)).swap(paced_bytes_);
  }

  OutboundLink& link_;
  Stream stream_;
  FrameReader reader_;
  TimePoint deadline_;
  std::string waiting_frames_;
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t acknowledged_byte_count_ = 0;
  bool has_new_acknowledgement_ = false;
  bool is_paced_ = false;
  SendWindow window_;
  std::string paced_bytes_;  // Those from paced_offset_ wait for the window.
  std::size_t paced_offset_ = 0;
};

OutboundLink::OutboundLink(EventLoop& loop, const TlsContext& tls, LinkOptions options)
    : loop_(loop),
      tls_(tls),
      options_(std::move(options)),
      address_cache_(options_.endpoint.host) {}

OutboundLink::~OutboundLink() = default;

std::size_t OutboundLink::send_message(const google::protobuf::MessageLite& message) {
  const std::size_t payload_size = message.ByteSizeLong();
  const std::size_t frame_size = frame_header_size + payload_size;
  if (payload_size > max_payload_size || get_queued_byte_count() >= max_queued_bytes) return 0;

  const auto append_frame = [&](std::string& buffer) {
    append_frame_header(buffer, payload_size);
    append_measured_message(message, payload_size, buffer);
  };
  if (is_established_) {
    connections_.front().send_bytes(frame_size, append_frame);
  } else {
    append_frame(waiting_frames_);
    last_waiting_frame_time_ = read_clock();
    if (last_waiting_frame_time_ >= next_attempt_time_) start_attempt(last_waiting_frame_time_);
  }
  return frame_size;
}

std::size_t OutboundLink::queue_message(std::unique_ptr<google::protobuf::MessageLite> message) {
  const std::size_t payload_size = message->ByteSizeLong();
  if (payload_size > max_payload_size || backlog_byte_count_ >= max_backlog_bytes) return 0;
  backlog_byte_count_ += payload_size;
  backlog_.push_back(std::move(message));
  send_backlog();
  return frame_header_size + payload_size;
}

void OutboundLink::send_backlog() {
  while (!backlog_.empty() && get_queued_byte_count() < backlog_window_bytes) {
    backlog_byte_count_ -= send_message(*backlog_.front()) - frame_header_size;
    backlog_.pop_front();
  }
  if (!backlog_.empty() && is_established_)
    connections_.front().get_stream().request_drain_notification();
}

LinkCounters OutboundLink::read_counters() {
  if (!is_established_) return last_counters_;
  const LinkCounters counters =
      earlier_counters_ + connections_.front().get_stream().get_link_counters();
  if (counters.sent_segment_count > last_counters_.sent_segment_count) last_counters_ = counters;
  return last_counters_;
}

void OutboundLink::run_timers(TimePoint now) {
  while (!connections_.empty() && connections_.front().check_timeout(now)) {
    remove_connection(connections_.front(), "it does not answer");
  }
  const bool is_in_use = now < last_waiting_frame_time_ + connect_timeout;
  if (!is_established_ && is_in_use && now >= next_attempt_time_) start_attempt(now);
}

std::size_t OutboundLink::get_queued_byte_count() const {
  std::size_t byte_count = waiting_frames_.size();
  for (const Connection& connection : connections_)
    byte_count += connection.get_queued_byte_count();
  return byte_count;
}

void OutboundLink::start_attempt(TimePoint now) {
  const AddressCache::Answer answer = address_cache_.get_addresses(now);
  if (answer.addresses.empty()) {
    if (!lookup_deadline_) lookup_deadline_ = now + connect_timeout;
    if (answer.error.empty() && now < *lookup_deadline_) return;
    report_failure(answer.error.empty() ? "the lookup of its name takes too long" : answer.error);
    lookup_deadline_.reset();
    waiting_frames_.clear();
    backlog_.clear();
    backlog_byte_count_ = 0;
    next_attempt_time_ = now + retry_interval;
    return;
  }
  std::vector<Endpoint> addresses;
  addresses.reserve(answer.addresses.size());
  for (const std::string& address : answer.addresses) {
    addresses.push_back({address, options_.endpoint.port});
  }
  connections_.emplace_back(*this, addresses, now);
  next_attempt_time_ = now + attempt_interval;
}

void OutboundLink::adopt_connection(Connection& connection) {
  const auto send_frames = [&](const std::string& frames) {
    connection.send_bytes(frames.size(), [&](std::string& buffer) { buffer.append(frames); });
  };
  for (Connection& attempt : connections_) send_frames(attempt.take_waiting_frames());
  send_frames(std::exchange(waiting_frames_, {}));
  connections_.remove_if([&](const Connection& other) { return &other != &connection; });
  is_established_ = true;
  earlier_counters_ = last_counters_;
  send_backlog();
}

void OutboundLink::report_failure(std::string_view reason) {
  if (std::exchange(is_failure_logged_, true)) return;
  spdlog::warn("no connection to {} at {}:{}: {}", options_.expected_identity,
               options_.endpoint.host, options_.endpoint.port, reason);
}

void OutboundLink::remove_connection(Connection& connection, std::string_view reason) {
  report_failure(reason);
  connections_.remove_if([&](const Connection& other) { return &other == &connection; });
  is_established_ = false;
  backlog_.clear();
  backlog_byte_count_ = 0;
  if (connections_.empty()) next_attempt_time_ = read_clock() + retry_interval;
}

}  // namespace interlock::net
