#include "net/listener.h"

#include <poll.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/error.h"

namespace interlock::net {
namespace asio = boost::asio;
using asio::ip::tcp;

namespace {

// After an error such as a full descriptor table, an immediate retry would spin.
constexpr Duration accept_retry_delay = 50ms;

bool is_loopback(const asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return make_address_v4(asio::ip::v4_mapped, address.to_v6()).is_loopback();
  }
  return address.is_loopback();
}

}  // namespace

void close_socket(const AcceptedSocket& socket) { ::close(socket.descriptor); }

class Listener::State : public std::enable_shared_from_this<State> {
 public:
  State(asio::io_context& context, const Endpoint& endpoint,
        std::function<void(const AcceptedSocket&)> on_accepted)
      : acceptor_(context, *tcp::resolver(context)
                                .resolve(endpoint.host, std::to_string(endpoint.port),
                                         tcp::resolver::passive | tcp::resolver::numeric_service)
                                .begin()),
        retry_timer_(context),
        on_accepted_(std::move(on_accepted)) {}

  void accept_connection() {
    if (!acceptor_.is_open()) return;
    acceptor_.async_accept(remote_, [self = shared_from_this()](const auto& error, auto socket) {
      if (!self->acceptor_.is_open()) return;
      if (error) return self->retry_later();
      const asio::ip::address address = self->remote_.address();
      self->on_accepted_(
          {socket.release(), address.is_v6(), is_loopback(address), address.to_string()});
      self->accept_connection();
    });
  }

  void close() { const tcp::acceptor closed = std::move(acceptor_); }
  std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void retry_later() {
    retry_timer_.expires_after(accept_retry_delay);
    retry_timer_.async_wait(
        [self = shared_from_this()](const auto&) { self->accept_connection(); });
  }

  tcp::acceptor acceptor_;
  tcp::endpoint remote_;
  asio::steady_timer retry_timer_;
  std::function<void(const AcceptedSocket&)> on_accepted_;
};

bool is_abandoned(const AcceptedSocket& socket) {
  pollfd request{.fd = socket.descriptor, .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

Listener::Listener(EventLoop& loop, const Endpoint& endpoint,
                   std::function<void(const AcceptedSocket&)> on_accepted) {
  try {
    state_ = std::make_shared<State>(loop.get_context(), endpoint, std::move(on_accepted));
  } catch (const boost::system::system_error& error) {
    throw_error(error_code::io_error, "cannot listen on {}:{}: {}", endpoint.host, endpoint.port,
                error.code().message());
  }
  state_->accept_connection();
}

Listener::~Listener() { state_->close(); }

std::uint16_t Listener::get_port() const { return state_->get_port(); }

}  // namespace interlock::net
