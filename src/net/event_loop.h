#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/queue_delay_meter.h"
#include "base/time.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace interlock::net {

TimePoint read_clock();
WallTime read_wall_clock();

// A thread's event loop. It runs in turns: the handlers of all ready events, then one turn handler
// that combines their consequences, then the deferred callbacks that write to sockets. Only post()
// and stop() are thread-safe.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Runs turns until stop(), and completes the last. `finish_turn` returns the time at which it
  // must run again, even if no event arrives.
  void run(const std::function<TimePoint()>& finish_turn);
  void stop();

  // Runs `callback` on the loop's thread, in order. Makes a system call only if that thread is
  // waiting for events.
  void post(std::function<void()> callback);
  // Runs `callback` at the end of this turn. It must not change what the turn handler returned.
  void defer(std::function<void()> callback) { deferred_.push_back(std::move(callback)); }
  // Runs `callback` on each of these signals.
  void handle_signals(std::initializer_list<int> signal_numbers, std::function<void()> callback);

  // Starts turns at least `interval` apart. Events that arrive in between wake no thread and share
  // the next turn's system calls, but wait for up to `interval`.
  void set_turn_interval(Duration interval) { turn_interval_ = interval; }

  // How long events have lately waited for this thread.
  Duration get_queue_delay() const { return delay_meter_.get_delay(read_clock()); }

  boost::asio::io_context& get_context();

 private:
  struct State;

  void run_deferred_callbacks();

  std::unique_ptr<State> state_;
  std::vector<std::function<void()>> deferred_;
  QueueDelayMeter delay_meter_;
  Duration turn_interval_{0};
};

}  // namespace interlock::net
