#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/queue_delay_meter.h"
#include "base/time.h"
#include "net/descriptor.h"

namespace interlock::net {

TimePoint read_clock();
WallTime read_wall_clock();

// How soon an event makes a waiting loop start a turn. Every turn handles all ready events.
enum class Urgency : std::uint8_t {
  immediate,
  // At once while such events are rare. Otherwise at the next tick, so that they share a turn.
  next_tick,
  next_turn,  // It wakes no thread.
};

// A thread's event loop. It runs in turns: the handlers of all ready events, then one turn handler
// that combines their consequences, then the deferred callbacks that write to sockets. Only post()
// and stop() are thread-safe. See journal/event_loop.md.
class EventLoop {
 public:
  // Reports the readiness of a descriptor, in each turn for as long as it lasts. Its handler may
  // destroy it. It must not outlive the loop or the descriptor.
  class Watcher {
   public:
    // After an error or a hangup, both arguments are true. Either may be true spuriously.
    using Handler = std::function<void(bool is_readable, bool is_writable)>;

    Watcher(EventLoop& loop, int descriptor, Handler handler)
        : loop_(loop), descriptor_(descriptor), handler_(std::move(handler)) {}
    Watcher(const Watcher&) = delete;
    Watcher& operator=(const Watcher&) = delete;
    ~Watcher();

    void set_interest(bool reads, bool writes, Urgency urgency = Urgency::immediate);

   private:
    friend class EventLoop;

    EventLoop& loop_;
    const int descriptor_;
    const Handler handler_;
    std::uint32_t events_ = 0;
    Urgency urgency_ = Urgency::immediate;
  };

  // Runs a callback once, unless it is destroyed first. It must not outlive the loop.
  class Timer {
   public:
    Timer(EventLoop& loop, Duration delay, std::function<void()> callback);
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer();

   private:
    friend class EventLoop;

    EventLoop& loop_;
    std::function<void()> callback_;
    std::optional<std::multimap<TimePoint, Timer*>::iterator> entry_;
  };

  // Throws Error.
  EventLoop();
  ~EventLoop();

  // Runs turns until stop(), and completes the last. `finish_turn` returns the time at which it
  // must run again, even if no event arrives.
  void run(const std::function<TimePoint()>& finish_turn);
  void stop();

  // Runs `callback` on the loop's thread, in order. Makes a system call only if that thread is
  // waiting, and `urgency` ends the wait.
  void post(std::function<void()> callback) { post_with(Urgency::immediate, std::move(callback)); }
  void post_with(Urgency urgency, std::function<void()> callback);
  // Runs `callback` at the end of this turn. It must not change what the turn handler returned.
  void defer(std::function<void()> callback) { deferred_.push_back(std::move(callback)); }

  // The ticks are the multiples of `interval`. With 0, Urgency::next_tick is immediate.
  void set_tick_interval(Duration interval) { tick_interval_ = interval; }

  // How long events have lately waited for this thread.
  Duration get_queue_delay() const { return delay_meter_.get_delay(read_clock()); }

 private:
  const Descriptor& get_poll_set(Urgency urgency) const;
  // Blocks until an event or `deadline`, and handles the ready descriptors.
  void wait_for_events(TimePoint deadline);
  void set_alarm(TimePoint deadline, TimePoint now);
  // Returns the number of watchers that were ready.
  int handle_ready_descriptors(Urgency urgency, int timeout_ms);
  void run_posted_callbacks();
  void run_due_timers();
  void run_deferred_callbacks();

  // An epoll instance for each Urgency. The first contains the second, except between two ticks.
  const Descriptor immediate_set_;
  const Descriptor next_tick_set_;
  const Descriptor next_turn_set_;
  const Descriptor wake_event_;  // An eventfd.
  const Descriptor alarm_;       // A timerfd.
  TimePoint alarm_time_;
  std::size_t next_tick_watcher_count_ = 0;
  std::size_t next_turn_watcher_count_ = 0;
  std::span<epoll_event> ready_events_;  // While their handlers run.
  std::multimap<TimePoint, Timer*> timers_;
  std::vector<std::function<void()>> deferred_;
  std::vector<std::function<void()>> running_callbacks_;
  std::atomic<bool> is_stopped_ = false;

  TimePoint turn_start_time_;
  bool has_remaining_events_ = false;  // This turn has reached one of its bounds.
  QueueDelayMeter delay_meter_;
  Duration tick_interval_{0};
  bool has_next_tick_event_ = false;  // In this turn.
  TimePoint last_next_tick_event_time_;
  TimePoint awaited_tick_;  // Until then, no event of Urgency::next_tick ends a wait.
  bool is_next_tick_set_nested_ = false;

  std::mutex mutex_;
  std::vector<std::function<void()>> posted_callbacks_;  // Guarded by mutex_.
  bool has_posted_next_tick_callback_ = false;           // Guarded by mutex_.
  // Set while the thread waits: the least urgency that wakes it. Guarded by mutex_.
  std::optional<Urgency> waking_urgency_;
};

}  // namespace interlock::net
