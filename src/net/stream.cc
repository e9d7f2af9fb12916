#include "net/stream.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <cerrno>
#include <mutex>
#include <optional>
#include <system_error>
#include <tuple>

#include "base/error.h"
#include "net/byte_queue.h"
#include "net/tcp_statistics.h"

namespace interlock::net {
namespace asio = boost::asio;
using asio::ip::tcp;

namespace {

// The most bytes that one stream encrypts in one turn, so that a large message delays no other.
constexpr std::size_t max_encrypted_bytes_per_turn = std::size_t{256} << 10;
constexpr int max_reads_per_turn = 16;

std::string describe_system_error(int number) { return std::system_category().message(number); }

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

// Pending callbacks share this state, so it can outlive its Stream.
class Stream::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, const StreamOptions& options, StreamHandler& handler)
      : loop_(loop), options_(options), handler_(&handler) {}

  void adopt_socket(const AcceptedSocket& accepted) {
    watch_socket(Descriptor(accepted.descriptor));
    handle_connected();
  }

  void connect_to_any(const std::vector<Endpoint>& addresses) {
    for (const auto& [host, port] : addresses) {
      endpoints_.emplace_back(asio::ip::make_address(host), port);
    }
    connect_to_next(EDESTADDRREQ);
  }

  void close() {
    handler_ = nullptr;
    is_connected_ = false;
    close_timer_.reset();
    watcher_.reset();
    socket_ = Descriptor();
  }

  std::string& get_output_buffer() {
    schedule_flush();
    return (tls_ ? unencrypted_ : unwritten_).get_tail();
  }

  std::size_t get_unsent_byte_count() const {
    return unencrypted_.get_size() + unwritten_.get_size();
  }

  LinkCounters get_link_counters() {
    return is_connected_ ? read_link_counters(socket_.get()) : LinkCounters();
  }

  void request_drain_notification() {
    is_drain_notification_requested_ = true;
    schedule_flush();
  }

  void set_reading_paused(bool is_paused) {
    is_reading_paused_ = is_paused;
    update_interest();
  }

  void set_read_urgency(Urgency urgency) {
    read_urgency_ = urgency;
    update_interest();
  }

  void start_tls(const TlsContext& context, TlsRole role, std::string_view received_bytes) {
    tls_.emplace(context, role, unwritten_.get_tail());
    early_ciphertext_ = received_bytes;
    if (!received_bytes.empty()) {
      loop_.post([self = shared_from_this()] { self->deliver_early_ciphertext(); });
    }
    schedule_flush();
  }

  int release_descriptor() {
    watcher_.reset();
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
    close_timer_.emplace(
        loop_, get_unsent_byte_count() > 0 ? write_timeout_ : close_timeout,
        [this] { shared_from_this()->fail("the other side did not close the connection"); });
  }

  void watch_socket(Descriptor socket) {
    watcher_.reset();
    socket_ = std::move(socket);
    watcher_.emplace(loop_, socket_.get(), [this](bool is_readable, bool is_writable) {
      shared_from_this()->handle_readiness(is_readable, is_writable);
    });
  }

  void update_interest() {
    if (!is_connected_) return;
    watcher_->set_interest(!is_reading_paused_, is_waiting_for_space_,
                           is_waiting_for_space_ ? Urgency::immediate : read_urgency_);
  }

  // `error_number` is that of the previous attempt.
  void connect_to_next(int error_number) {
    while (next_endpoint_index_ < endpoints_.size()) {
      const tcp::endpoint& endpoint = endpoints_[next_endpoint_index_++];
      Descriptor socket(
          ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
      if (socket.is_open() && (::connect(socket.get(), endpoint.data(), endpoint.size()) == 0 ||
                               errno == EINPROGRESS)) {
        watch_socket(std::move(socket));
        return watcher_->set_interest(false, true);
      }
      error_number = errno;
    }
    post_failure(describe_system_error(error_number));
  }

  void finish_connecting() {
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    ::getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) return connect_to_next(error_number);
    if (!options_.congestion_control.empty() &&
        !endpoints_[next_endpoint_index_ - 1].address().is_loopback()) {
      set_congestion_control(socket_.get(), options_.congestion_control);
    }
    handle_connected();
  }

  void handle_connected() {
    is_connected_ = true;
    configure_socket(socket_.get());
    update_interest();
    schedule_flush();
  }

  void handle_readiness(bool is_readable, bool is_writable) {
    if (!is_connected_) return finish_connecting();
    if (is_writable && std::exchange(is_waiting_for_space_, false)) schedule_flush();
    if (is_readable) read_from_socket();
  }

  void post_failure(std::string reason) {
    is_connected_ = false;
    watcher_.reset();
    loop_.post([self = shared_from_this(), reason = std::move(reason)] { self->fail(reason); });
  }

  void fail(std::string_view reason) {
    StreamHandler* handler = handler_;
    close();
    if (handler != nullptr) handler->handle_closed(reason);
  }

  bool is_delivering_events() const { return handler_ != nullptr && !is_closing_; }

  void read_from_socket() {
    thread_local std::vector<char> buffer;
    const std::size_t max_size = options_.read_buffer_size;
    buffer.resize(std::max(buffer.size(), max_size));
    for (int count = 0; count < max_reads_per_turn && is_connected_ && !is_reading_paused_;
         ++count) {
      const ssize_t size = ::recv(socket_.get(), buffer.data(), max_size, 0);
      if (size < 0 && errno == EAGAIN) return;
      if (size <= 0) return fail(size == 0 ? "End of file" : describe_system_error(errno));
      deliver_bytes({buffer.data(), static_cast<std::size_t>(size)});
      if (std::cmp_less(size, max_size)) return;  // The socket is empty.
    }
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
      std::ignore = write_to_socket();  // The alert tells the other side the cause.
      return fail(error.message);
    }
    // The session may have answered in the handshake.
    if (get_unsent_byte_count() > 0) schedule_flush();
    if (!was_established && tls_->is_established()) handler_->handle_tls_established();
    if (!plaintext.empty() && is_delivering_events()) handler_->receive_bytes(plaintext);
    if (is_open) return;
    // With unencrypted output left, a notification would make the truncated stream look complete.
    if (is_connected_ && unencrypted_.get_size() == 0) {
      tls_->send_close_notification();
      std::ignore = write_to_socket();
    }
    fail("the other side closed the TLS session");
  }

  void schedule_flush() {
    if (is_flush_scheduled_ || is_waiting_for_space_ || !is_connected_) return;
    is_flush_scheduled_ = true;
    loop_.defer([self = shared_from_this()] { self->flush_output(); });
  }

  // Runs after the turn handler, so it posts events to the next turn instead of delivering them.
  void flush_output() {
    is_flush_scheduled_ = false;
    if (!is_connected_) return;
    try {
      if (tls_) encrypt_output();
    } catch (const Error& error) {
      return post_failure(error.message);
    }
    if (const int error_number = write_to_socket())
      return post_failure(describe_system_error(error_number));
    is_waiting_for_space_ = unwritten_.get_size() > 0 || can_encrypt();
    update_interest();
    if (get_unsent_byte_count() == 0) handle_output_written();
  }

  bool can_encrypt() const { return unencrypted_.get_size() > 0 && tls_->is_established(); }

  void encrypt_output() {
    if (can_encrypt() && unwritten_.get_size() < max_encrypted_bytes_per_turn) {
      const std::string_view chunk =
          unencrypted_.get_head().substr(0, max_encrypted_bytes_per_turn);
      unwritten_.get_tail();  // Takes a spare buffer, to which `tls_` appends.
      tls_->encrypt(chunk);
      unencrypted_.consume_bytes(chunk.size());
    }
    if (is_closing_ && unencrypted_.get_size() == 0) tls_->send_close_notification();
  }

  // Returns an error number, or 0.
  int write_to_socket() {
    if (unwritten_.get_size() == 0) return 0;
    const std::string_view bytes = unwritten_.get_head();
    const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN ? 0 : errno;
    unwritten_.consume_bytes(size);
    if (is_closing_) restart_close_timer();
    return 0;
  }

  void handle_output_written() {
    if (is_closing_) {
      // Closing with unread input would reset the connection, and could discard the output.
      ::shutdown(socket_.get(), SHUT_WR);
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
  StreamHandler* handler_;                // Null once closed.
  std::vector<tcp::endpoint> endpoints_;  // To connect to.
  std::size_t next_endpoint_index_ = 0;
  Descriptor socket_;
  std::optional<EventLoop::Watcher> watcher_;
  Urgency read_urgency_ = Urgency::immediate;
  std::optional<EventLoop::Timer> close_timer_;
  Duration write_timeout_{};  // Applies while is_closing_.
  std::string early_ciphertext_;
  ByteQueue unencrypted_;
  ByteQueue unwritten_;
  std::optional<TlsSession> tls_;
  bool is_connected_ = false;
  bool is_waiting_for_space_ = false;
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
void Stream::set_read_urgency(Urgency urgency) { state_->set_read_urgency(urgency); }
std::string Stream::get_peer_identity() const { return state_->get_peer_identity(); }
int Stream::release_descriptor() { return state_->release_descriptor(); }
void Stream::close_after_sending(Duration write_timeout) {
  state_->close_after_sending(write_timeout);
}

void Stream::start_tls(const TlsContext& context, TlsRole role, std::string_view received_bytes) {
  state_->start_tls(context, role, received_bytes);
}

}  // namespace interlock::net
