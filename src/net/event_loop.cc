#include "net/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <optional>
#include <thread>

namespace interlock::net {
namespace asio = boost::asio;

namespace {

// Bounds a turn, so that a stream of events cannot starve timers and writes.
constexpr int max_events_per_turn = 256;
constexpr Duration max_wait = 1s;
// A plain wait is rounded up to milliseconds. A timer is exact, but costs two system calls.
constexpr Duration max_precise_wait = 2ms;

void wait_for_signals(asio::signal_set& signals, std::function<void()> callback) {
  signals.async_wait(
      [&signals, callback = std::move(callback)](const boost::system::error_code& error, int) {
        if (error) return;
        wait_for_signals(signals, callback);
        callback();
      });
}

}  // namespace

TimePoint read_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

WallTime read_wall_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

struct EventLoop::State {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  std::list<asio::signal_set> signal_sets;
  asio::steady_timer precise_timer{context};

  void wait_for_event(TimePoint deadline) {
    const TimePoint now = read_clock();
    if (deadline <= now) return;
    deadline = std::min(deadline, now + max_wait);  // TimePoint::max() overflows in nanoseconds.
    const bool is_timer_earlier =
        precise_timer.expiry() > now && precise_timer.expiry() <= deadline;
    if (deadline < now + max_precise_wait && !is_timer_earlier) {
      precise_timer.expires_at(deadline);
      precise_timer.async_wait([](const boost::system::error_code&) {});
    }
    context.run_one_until(deadline);
  }
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

// Deferred callbacks own sockets, which must not outlive the context.
EventLoop::~EventLoop() { deferred_.clear(); }

void EventLoop::run(const std::function<TimePoint()>& finish_turn) {
  asio::io_context& context = state_->context;
  while (true) {
    const TimePoint turn_start = read_clock();
    int event_count = 0;
    while (event_count < max_events_per_turn && context.poll_one() > 0) ++event_count;
    const TimePoint deadline = finish_turn();
    run_deferred_callbacks();
    delay_meter_.record_turn(turn_start, read_clock(), event_count < max_events_per_turn);
    if (context.stopped()) break;
    if (event_count == max_events_per_turn) continue;
    if (turn_interval_ > 0us) std::this_thread::sleep_until(turn_start + turn_interval_);
    state_->wait_for_event(deadline);
  }
  context.restart();
}

void EventLoop::run_deferred_callbacks() {
  // A callback may defer another, which invalidates iterators.
  for (std::size_t index = 0; index < deferred_.size(); ++index) {
    const std::function<void()> callback = std::move(deferred_[index]);
    callback();
  }
  deferred_.clear();
}

void EventLoop::stop() { state_->context.stop(); }

void EventLoop::post(std::function<void()> callback) {
  asio::post(state_->context, std::move(callback));
}

void EventLoop::handle_signals(std::initializer_list<int> signal_numbers,
                               std::function<void()> callback) {
  asio::signal_set& signals = state_->signal_sets.emplace_back(state_->context);
  for (const int signal_number : signal_numbers) signals.add(signal_number);
  wait_for_signals(signals, std::move(callback));
}

asio::io_context& EventLoop::get_context() { return state_->context; }

}  // namespace interlock::net
