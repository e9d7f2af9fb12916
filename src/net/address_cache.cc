#include "net/address_cache.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <mutex>
#include <thread>
#include <utility>

namespace interlock::net {
namespace asio = boost::asio;

namespace {

constexpr Duration lookup_interval = 1s;

}  // namespace

struct AddressCache::State {
  void look_up_host() {
    asio::io_context context;
    boost::system::error_code error;
    std::vector<std::string> addresses;
    for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host, "0", error)) {
      addresses.push_back(entry.endpoint().address().to_string());
    }
    const std::lock_guard lock(mutex);
    if (!error) answer.addresses = std::move(addresses);
    answer.error = error ? error.message() : "";
    is_running = false;
  }

  std::string host;
  std::mutex mutex;
  Answer answer;            // Guarded by mutex.
  bool is_running = false;  // Guarded by mutex.
};

AddressCache::AddressCache(std::string host) : state_(std::make_shared<State>()) {
  boost::system::error_code error;
  asio::ip::make_address(host, error);
  if (!error) {
    state_->answer.addresses = {host};
    next_lookup_time_ = TimePoint::max();
  }
  state_->host = std::move(host);
}

AddressCache::Answer AddressCache::get_addresses(TimePoint now) {
  const std::lock_guard lock(state_->mutex);
  if (now >= next_lookup_time_ && !std::exchange(state_->is_running, true)) {
    next_lookup_time_ = now + lookup_interval;
    // getaddrinfo() cannot be canceled, and a stopping node must not wait for it.
    std::thread(&State::look_up_host, state_).detach();
  }
  return state_->answer;
}

}  // namespace interlock::net
