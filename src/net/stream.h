#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/link_counters.h"
#include "base/time.h"
#include "net/endpoint.h"
#include "net/event_loop.h"
#include "net/listener.h"
#include "net/tls.h"

namespace interlock::net {

// The events of a Stream. None is delivered inside a call on the stream, and each may destroy it.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  virtual void receive_bytes(std::string_view bytes) = 0;
  // The last event.
  virtual void handle_closed(std::string_view reason) = 0;
  // Precedes the first decrypted bytes.
  virtual void handle_tls_established() {}
  // Follows Stream::request_drain_notification().
  virtual void handle_output_drained() {}
};

struct StreamOptions {
  std::size_t read_buffer_size = std::size_t{16} << 10;
  // A TCP congestion control algorithm, if not the system's default. Ignored on loopback.
  std::string congestion_control;
};

// A TCP connection that can switch to TLS. What one turn of the loop sends is encrypted and
// written together at its end. Belongs to the thread of its loop. Destroying it closes the socket
// at once.
class Stream {
 public:
  static constexpr Duration close_timeout = 3s;

  Stream(EventLoop& loop, const AcceptedSocket& socket, const StreamOptions& options,
         StreamHandler& handler);
  // Connects to the first of `addresses` that accepts. Their hosts are IP addresses. Bytes sent
  // meanwhile are queued.
  Stream(EventLoop& loop, const std::vector<Endpoint>& addresses, const StreamOptions& options,
         StreamHandler& handler);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  void send_bytes(std::string_view bytes) { get_output_buffer().append(bytes); }
  // Returns the buffer of bytes to send. The caller may append to it until its next call.
  std::string& get_output_buffer();
  std::size_t get_unsent_byte_count() const;
  LinkCounters get_link_counters() const;
  // Asks for one StreamHandler::handle_output_drained(), once all output is written.
  void request_drain_notification();

  void set_reading_paused(bool is_paused);
  void set_read_urgency(Urgency urgency);

  // Encrypts all bytes after those sent so far. Call it from receive_bytes(), with the part of its
  // bytes that belongs to the handshake as `received_bytes`, or likewise before the first event.
  void start_tls(const TlsContext& context, TlsRole role, std::string_view received_bytes = {});
  std::string get_peer_identity() const;

  // Gives up the socket, for a stream on another loop. Call it from receive_bytes(), before
  // anything is sent. No event follows.
  int release_descriptor();

  // Writes the queued bytes, unless the socket takes none for `write_timeout`. Discards all input
  // until the other side closes, for at most close_timeout after the last write. The only further
  // event is handle_closed().
  void close_after_sending(Duration write_timeout = close_timeout);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace interlock::net
