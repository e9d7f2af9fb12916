#include "net/stream.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <optional>
#include <tuple>

#include "base/error.h"
#include "net/byte_queue.h"
#include "net/tcp_statistics.h"

namespace interlock::net {
namespace asio = boost::asio;
using asio::ip::tcp;
using SystemError = boost::system::error_code;

namespace {

// The most bytes that one stream encrypts in one turn, so that a large message delays no other.
constexpr std::size_t max_encrypted_bytes_per_turn = std::size_t{256} << 10;

void set_socket_option(int descriptor, int level, int option, int value) {
  ::setsockopt(descriptor, level, option, &value, sizeof(value));
}

// Buffer sizes are left alone: setting one turns off the kernel's autotuning, whose limit is
// higher.
void configure_socket(int descriptor) {
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  // Retransmits a few small messages at a constant interval, instead of doubling it.
  set_socket_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  // Detects a vanished idle client within a minute.
  set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

void set_congestion_control(int descriptor, const std::string& algorithm) {
  if (::setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(),
                   static_cast<socklen_t>(algorithm.size())) == 0) {
    return;
  }
  static std::once_flag has_warned;
  std::call_once(has_warned, [&] {
    spdlog::warn("TCP congestion control {} is not in net.ipv4.tcp_allowed_congestion_control",
                 algorithm);
  });
}

}  // namespace

// Pending operations share this state, so it can outlive its Stream.
class Stream::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, const StreamOptions& options, StreamHandler& handler)
      : loop_(loop),
        options_(options),
        handler_(&handler),
        socket_(loop.get_context()),
        read_buffer_(new char[options.read_buffer_size]) {}

  void adopt_socket(const AcceptedSocket& accepted) {
    socket_.assign(accepted.is_ipv6 ? tcp::v6() : tcp::v4(), accepted.descriptor);
    handle_connected();
  }

  void connect_to_any(const std::vector<Endpoint>& addresses) {
    std::vector<tcp::endpoint> endpoints;
    endpoints.reserve(addresses.size());
    for (const auto& [host, port] : addresses) {
      endpoints.emplace_back(asio::ip::make_address(host), port);
    }
    connect(endpoints);
  }

  void close() {
    handler_ = nullptr;
    is_connected_ = false;
    close_timer_.reset();
    SystemError ignored;
    std::ignore = socket_.close(ignored);
  }

  std::string& get_output_buffer() {
    schedule_flush();
    return (tls_ ? unencrypted_ : unwritten_).get_tail();
  }

  std::size_t get_unsent_byte_count() const {
    return unencrypted_.get_size() + unwritten_.get_size();
  }

  LinkCounters get_link_counters() {
    return is_connected_ ? read_link_counters(socket_.native_handle()) : LinkCounters();
  }

  void request_drain_notification() {
    is_drain_notification_requested_ = true;
    schedule_flush();
  }

  void set_reading_paused(bool is_paused) {
    is_reading_paused_ = is_paused;
    start_reading();
  }

  void start_tls(const TlsContext& context, TlsRole role, std::string_view received_bytes) {
    tls_.emplace(context, role);
    early_ciphertext_ = received_bytes;
    if (!received_bytes.empty()) {
      loop_.post([self = shared_from_this()] { self->deliver_early_ciphertext(); });
    }
    schedule_flush();
  }

  int release_descriptor() {
    const int descriptor = socket_.release();
    close();
    return descriptor;
  }

  std::string get_peer_identity() const { return tls_->get_peer_identity(); }

  void close_after_sending(Duration write_timeout) {
    if (is_closing_ || handler_ == nullptr) return;
    is_closing_ = true;
    set_reading_paused(false);
    schedule_flush();
    write_timeout_ = write_timeout;
    restart_close_timer();
  }

 private:
  void restart_close_timer() {
    close_timer_.emplace(loop_.get_context(),
                         get_unsent_byte_count() > 0 ? write_timeout_ : close_timeout);
    close_timer_->async_wait([self = shared_from_this()](const SystemError& error) {
      if (!error) self->fail("the other side did not close the connection");
    });
  }

  void connect(const std::vector<tcp::endpoint>& endpoints) {
    asio::async_connect(
        socket_, endpoints,
        [self = shared_from_this()](const SystemError& error, const tcp::endpoint& remote) {
          if (error || self->handler_ == nullptr) return self->fail(error.message());
          const std::string& algorithm = self->options_.congestion_control;
          if (!algorithm.empty() && !remote.address().is_loopback()) {
            set_congestion_control(self->socket_.native_handle(), algorithm);
          }
          self->handle_connected();
        });
  }

  void handle_connected() {
    is_connected_ = true;
    socket_.non_blocking(true);
    configure_socket(socket_.native_handle());
    start_reading();
    schedule_flush();
  }

  void fail(std::string_view reason) {
    StreamHandler* handler = handler_;
    close();
    if (handler != nullptr) handler->handle_closed(reason);
  }

  bool is_delivering_events() const { return handler_ != nullptr && !is_closing_; }

  void start_reading() {
    if (is_reading_ || is_reading_paused_ || !is_connected_) return;
    is_reading_ = true;
    socket_.async_read_some(
        asio::buffer(read_buffer_.get(), options_.read_buffer_size),
        [self = shared_from_this()](const SystemError& error, std::size_t size) {
          if (error) return self->fail(error.message());
          self->deliver_bytes({self->read_buffer_.get(), size});
          self->is_reading_ = false;
          self->start_reading();
        });
  }

  void deliver_early_ciphertext() {
    if (!early_ciphertext_.empty() && is_delivering_events()) {
      deliver_ciphertext(std::exchange(early_ciphertext_, {}));
    }
  }

  void deliver_bytes(std::string_view bytes) {
    deliver_early_ciphertext();
    if (!is_delivering_events()) return;
    if (tls_) return deliver_ciphertext(bytes);
    handler_->receive_bytes(bytes);
  }

  void deliver_ciphertext(std::string_view ciphertext) {
    thread_local std::string plaintext;
    plaintext.clear();
    const bool was_established = tls_->is_established();
    bool is_open = false;
    try {
      is_open = tls_->decrypt(ciphertext, plaintext);
    } catch (const Error& error) {
      tls_->take_output(unwritten_.get_tail());
      std::ignore = write_to_socket();  // The alert tells the other side the cause.
      return fail(error.message);
    }
    // The session may have answered, in the handshake or in a key update.
    tls_->take_output(unwritten_.get_tail());
    if (get_unsent_byte_count() > 0) schedule_flush();
    if (!was_established && tls_->is_established()) handler_->handle_tls_established();
    if (!plaintext.empty() && is_delivering_events()) handler_->receive_bytes(plaintext);
    if (!is_open) fail("the other side closed the TLS session");
  }

  void schedule_flush() {
    if (is_flush_scheduled_ || !is_connected_) return;
    is_flush_scheduled_ = true;
    loop_.defer([self = shared_from_this()] { self->flush_output(); });
  }

  // Runs after the turn handler, so it posts events to the next turn instead of delivering them.
  void flush_output() {
    is_flush_scheduled_ = false;
    if (!is_connected_) return;
    try {
      if (tls_) encrypt_output();
      if (const SystemError error = write_to_socket(); error && error != asio::error::would_block) {
        throw Error(error_code::connection_failure, error.message());
      }
    } catch (const Error& error) {
      is_connected_ = false;
      return loop_.post([self = shared_from_this(), error] { self->fail(error.message); });
    }
    if (unwritten_.get_size() > 0 || can_encrypt()) return wait_until_writable();
    if (get_unsent_byte_count() == 0) handle_output_written();
  }

  bool can_encrypt() const { return unencrypted_.get_size() > 0 && tls_->is_established(); }

  void encrypt_output() {
    if (can_encrypt() && unwritten_.get_size() < max_encrypted_bytes_per_turn) {
      const std::string_view chunk =
          unencrypted_.get_head().substr(0, max_encrypted_bytes_per_turn);
      tls_->encrypt(chunk);
      unencrypted_.consume_bytes(chunk.size());
    }
    if (is_closing_ && unencrypted_.get_size() == 0) tls_->send_close_notification();
    tls_->take_output(unwritten_.get_tail());
  }

  SystemError write_to_socket() {
    SystemError error;
    if (unwritten_.get_size() > 0) {
      unwritten_.consume_bytes(socket_.write_some(asio::buffer(unwritten_.get_head()), error));
      if (is_closing_ && !error) restart_close_timer();
    }
    return error;
  }

  void wait_until_writable() {
    is_flush_scheduled_ = true;
    socket_.async_wait(tcp::socket::wait_write, [self = shared_from_this()](const SystemError&) {
      self->is_flush_scheduled_ = false;
      self->schedule_flush();
    });
  }

  void handle_output_written() {
    if (is_closing_) {
      // Closing with unread input would reset the connection, and could discard the output.
      ::shutdown(socket_.native_handle(), SHUT_WR);
    } else if (std::exchange(is_drain_notification_requested_, false)) {
      loop_.post([self = shared_from_this()] {
        if (!self->is_delivering_events()) return;
        if (self->get_unsent_byte_count() > 0) return self->request_drain_notification();
        self->handler_->handle_output_drained();
      });
    }
  }

  EventLoop& loop_;
  const StreamOptions options_;
  StreamHandler* handler_;  // Null once closed.
  tcp::socket socket_;
  std::optional<asio::steady_timer> close_timer_;
  Duration write_timeout_{};  // Applies while is_closing_.
  std::optional<TlsSession> tls_;
  std::unique_ptr<char[]> read_buffer_;
  std::string early_ciphertext_;
  ByteQueue unencrypted_;
  ByteQueue unwritten_;
  bool is_connected_ = false;
  bool is_reading_ = false;
  bool is_reading_paused_ = false;
  bool is_flush_scheduled_ = false;
  bool is_drain_notification_requested_ = false;
  bool is_closing_ = false;
};

Stream::Stream(EventLoop& loop, const AcceptedSocket& socket, const StreamOptions& options,
               StreamHandler& handler)
    : state_(std::make_shared<State>(loop, options, handler)) {
  state_->adopt_socket(socket);
}

Stream::Stream(EventLoop& loop, const std::vector<Endpoint>& addresses,
               const StreamOptions& options, StreamHandler& handler)
    : state_(std::make_shared<State>(loop, options, handler)) {
  state_->connect_to_any(addresses);
}

Stream::~Stream() { state_->close(); }

std::string& Stream::get_output_buffer() { return state_->get_output_buffer(); }
std::size_t Stream::get_unsent_byte_count() const { return state_->get_unsent_byte_count(); }
LinkCounters Stream::get_link_counters() const { return state_->get_link_counters(); }
void Stream::request_drain_notification() { state_->request_drain_notification(); }
void Stream::set_reading_paused(bool is_paused) { state_->set_reading_paused(is_paused); }
std::string Stream::get_peer_identity() const { return state_->get_peer_identity(); }
int Stream::release_descriptor() { return state_->release_descriptor(); }
void Stream::close_after_sending(Duration write_timeout) {
  state_->close_after_sending(write_timeout);
}

void Stream::start_tls(const TlsContext& context, TlsRole role, std::string_view received_bytes) {
  state_->start_tls(context, role, received_bytes);
}

}  // namespace interlock::net
