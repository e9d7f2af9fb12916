#include "net/listener.h"

#include <poll.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <set>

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

std::set<asio::ip::address> list_listen_addresses(asio::io_context& context,
                                                  const std::string& host) {
  std::set<asio::ip::address> addresses;
  for (const auto& entry : tcp::resolver(context).resolve(host, "0", tcp::resolver::passive)) {
    addresses.insert(entry.endpoint().address());
  }
  // Debian's /etc/hosts gives the machine's own name this address, which hides those at which other
  // machines reach it.
  const std::string own_name_address = "127.0.1.1";
  if (host != own_name_address && addresses.contains(asio::ip::make_address(own_name_address))) {
    std::erase_if(addresses, [](const asio::ip::address& address) { return address.is_v4(); });
    addresses.insert(asio::ip::address_v4::any());
  }
  return addresses;
}

}  // namespace

void close_socket(const AcceptedSocket& socket) { ::close(socket.descriptor); }

class Listener::State : public std::enable_shared_from_this<State> {
 public:
  State(asio::io_context& context, const tcp::endpoint& endpoint,
        std::function<void(const AcceptedSocket&)> on_accepted)
      : acceptor_(context, endpoint), retry_timer_(context), on_accepted_(std::move(on_accepted)) {}

  void accept_connection() {
    if (!acceptor_.is_open()) return;
    acceptor_.async_accept(remote_, [self = shared_from_this()](const auto& error, auto socket) {
      if (!self->acceptor_.is_open()) return;
      if (error) return self->retry_later();
      const asio::ip::address address = self->remote_.address();
      self->on_accepted_({socket.release(), address.is_v6(), is_loopback(address),
                          address.to_string(), self->remote_.port()});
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
                   const std::function<void(const AcceptedSocket&)>& on_accepted) try {
  asio::io_context& context = loop.get_context();
  boost::system::error_code last_error;
  for (const asio::ip::address& address : list_listen_addresses(context, endpoint.host)) {
    try {
      const tcp::endpoint local(address, states_.empty() ? endpoint.port : get_port());
      states_.push_back(std::make_shared<State>(context, local, on_accepted));
    } catch (const boost::system::system_error& error) {
      // A name can also have addresses that are not this machine's, as behind NAT.
      last_error = error.code();
      if (last_error != boost::system::errc::address_not_available &&
          last_error != boost::system::errc::address_family_not_supported) {
        throw;
      }
    }
  }
  if (states_.empty()) throw boost::system::system_error(last_error);
  for (const auto& state : states_) state->accept_connection();
} catch (const boost::system::system_error& error) {
  throw_error(error_code::io_error, "cannot listen on {}:{}: {}", endpoint.host, endpoint.port,
              error.code().message());
}

Listener::~Listener() {
  for (const auto& state : states_) state->close();
}

std::uint16_t Listener::get_port() const { return states_.front()->get_port(); }

}  // namespace interlock::net
