#include "net/signal_listener.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <thread>
#include <utility>

namespace interlock::net {

struct SignalListener::State {
  State(EventLoop& destination, std::function<void()> handler)
      : loop(destination), callback(std::move(handler)) {}

  void wait_for_signal() {
    signals.async_wait([this](const boost::system::error_code& error, int) {
      if (error) return;
      loop.post(callback);
      wait_for_signal();
    });
  }

  EventLoop& loop;
  const std::function<void()> callback;
  boost::asio::io_context context{1};
  boost::asio::signal_set signals{context};
  std::jthread thread;
};

SignalListener::SignalListener(EventLoop& loop, const std::vector<int>& signal_numbers,
                               std::function<void()> callback)
    : state_(std::make_unique<State>(loop, std::move(callback))) {
  for (const int signal_number : signal_numbers) state_->signals.add(signal_number);
  state_->wait_for_signal();
  state_->thread = std::jthread([&context = state_->context] { context.run(); });
}

SignalListener::~SignalListener() { state_->context.stop(); }

}  // namespace interlock::net
