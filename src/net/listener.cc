#include "net/listener.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cerrno>
#include <optional>
#include <set>

#include "base/error.h"

namespace interlock::net {
namespace asio = boost::asio;
using asio::ip::tcp;

namespace {

// After an error such as a full descriptor table, an immediate retry would spin.
constexpr Duration accept_retry_delay = 50ms;
constexpr int max_accepts_per_turn = 256;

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

class Listener::State {
 public:
  State(EventLoop& loop, tcp::acceptor acceptor,
        std::function<void(const AcceptedSocket&)> on_accepted)
      : loop_(loop),
        port_(acceptor.local_endpoint().port()),
        descriptor_(acceptor.release()),
        watcher_(loop, descriptor_.get(), [this](bool, bool) { accept_connections(); }),
        on_accepted_(std::move(on_accepted)) {
    watcher_.set_interest(true, false);
  }

  std::uint16_t get_port() const { return port_; }

 private:
  void accept_connections() {
    for (int count = 0; count < max_accepts_per_turn; ++count) {
      tcp::endpoint remote;
      auto size = static_cast<socklen_t>(remote.capacity());
      const int descriptor =
          ::accept4(descriptor_.get(), remote.data(), &size, SOCK_CLOEXEC | SOCK_NONBLOCK);
      if (descriptor < 0) {
        if (errno != EAGAIN && errno != ECONNABORTED) retry_later();
        return;
      }
      const asio::ip::address address = remote.address();
      on_accepted_({descriptor, is_loopback(address), address.to_string(), remote.port()});
    }
  }

  void retry_later() {
    watcher_.set_interest(false, false);
    retry_timer_.emplace(loop_, accept_retry_delay, [this] { watcher_.set_interest(true, false); });
  }

  EventLoop& loop_;
  const std::uint16_t port_;
  const Descriptor descriptor_;
  EventLoop::Watcher watcher_;
  std::optional<EventLoop::Timer> retry_timer_;
  std::function<void(const AcceptedSocket&)> on_accepted_;
};

bool is_abandoned(const AcceptedSocket& socket) {
  pollfd request{.fd = socket.descriptor, .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

Listener::Listener(EventLoop& loop, const Endpoint& endpoint,
                   const std::function<void(const AcceptedSocket&)>& on_accepted) try {
  asio::io_context context;  // Only to resolve and bind.
  boost::system::error_code last_error;
  for (const asio::ip::address& address : list_listen_addresses(context, endpoint.host)) {
    try {
      const tcp::endpoint local(address, states_.empty() ? endpoint.port : get_port());
      tcp::acceptor acceptor(context, local);
      acceptor.non_blocking(true);
      states_.push_back(std::make_unique<State>(loop, std::move(acceptor), on_accepted));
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
} catch (const boost::system::system_error& error) {
  throw_error(error_code::io_error, "cannot listen on {}:{}: {}", endpoint.host, endpoint.port,
              error.code().message());
}

Listener::~Listener() = default;

std::uint16_t Listener::get_port() const { return states_.front()->get_port(); }

}  // namespace interlock::net
